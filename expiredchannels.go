package shardline

import (
	"context"
	"encoding/binary"
	"iter"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// ExpiredChannels yields the head, without Ends, of each channel whose messages have all expired. No tail shows those.
// It needs the right to tail. An error is yielded last, and means that some are missing.
func (p *Peer) ExpiredChannels(ctx context.Context) iter.Seq2[Head, error] {
	return listed(ctx, p, StateFilter{}, &wire.Listing{ExpiredChannels: true}, func(channel string, record chain.Record) Head {
		var posts [8]byte
		copy(posts[:], record.Payload())
		return Head{Channel: channel, Seq: record.ID().Seq(), ID: record.ID(), Posts: binary.BigEndian.Uint64(posts[:])}
	})
}
