package shardline

import (
	"context"
	"iter"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// UsedKey is a send key that the network still holds, though no message or current entry has it.
type UsedKey struct {
	// ID is that of the write or post which used it.
	ID ID
	// Held is a hash of the channel, user and key, if a force has lost that write or post. The other fields are then empty.
	// After an import, it can also stand for an earlier ID of a message that such a key may name.
	Held string

	Channel, By string
	About       ID
	Shared      bool
	// Name and Key are hashes of the entry's name and of the send key.
	Name, Key string
}

// UsedKeys yields what another network needs, besides the messages and [Peer.Entries], to turn away every repeat that this one would.
// It needs the right to tail. A key can come more than once. An error is yielded last, and means that some are missing.
func (p *Peer) UsedKeys(ctx context.Context) iter.Seq2[UsedKey, error] {
	return listed(ctx, p, StateFilter{}, &wire.Listing{UsedKeys: true}, usedKeyOf)
}

func usedKeyOf(log string, record chain.Record) UsedKey {
	if log == "" {
		return UsedKey{ID: record.ID(), Held: string(record.Key())}
	}
	slot, _ := keyed.SlotOfRecord(record)
	return UsedKey{
		ID: record.ID(), Channel: wire.ChannelOf(log), By: string(record.User()),
		About: slot.About, Shared: keyed.IsShared(record), Name: slot.NameHash, Key: keyed.KeyHash(record),
	}
}
