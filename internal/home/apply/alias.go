package apply

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// An alias leads from the ID that a stranded post had to the one under which it was saved again, so that either deletes it.
// It has to outlast elections, refills and forces as a tombstone does, so it lies in the same set. Its form is that of
// a trace which matches no message, and so every release keeps it and passes it on.

// maxAliases bounds a walk from alias to alias. Each force can add one.
const maxAliases = 16

// NewAlias returns one. If only the post's sender vouches for the former ID, claimant is that user, and
// no other's deletion follows the alias. It is empty for a bridge's word.
func NewAlias(channel, claimant string, former, now chain.ID) Tombstone {
	fields := chain.Fields{ID: chain.NewID(now.Stamp(), now.Shard(), now.Epoch(), 0), User: nobody, Key: aliasKey(channel, claimant, former)}
	copy(fields.Sender[:], now[:])
	return NewTombstone("", chain.AppendRecord(nil, fields), nil)
}

// NewAliasReceipt notes that a message has an alias from an epoch. No deletion follows it, since it is nobody's.
func NewAliasReceipt(channel string, formerEpoch uint32, now chain.ID) Tombstone {
	return NewAlias(channel, nobody, inEpoch(now, formerEpoch), now)
}

// aliasKey is longer than any fingerprint.
func aliasKey(channel, claimant string, former chain.ID) string {
	sum := sha256.Sum256(slices.Concat(former[:], []byte{byte(len(channel))}, []byte(channel), []byte(claimant)))
	return "=" + base64.RawURLEncoding.EncodeToString(sum[:16])
}

// FollowAliases has a deletion name the ID under which its message was last saved again. Only the leader asks, before the log.
func (j Judge) FollowAliases(deletion *wire.Content, ends []*savepb.End) error {
	for range maxAliases {
		named := chain.IDFromBytes(deletion.Payload)
		if named.Epoch() >= j.Epoch {
			return nil
		}
		next, err := j.aliasOf(deletion, named, j.renamed(named, ends))
		if next.IsZero() && err == nil {
			next, err = j.postponedID(named, ends)
		}
		if next.IsZero() || err != nil {
			return err
		}
		// A restore can bring the message back under an ID that it had before.
		here := &wire.Content{Channel: deletion.Channel, Payload: named[:]}
		if message, err := j.Retarget(here, ends); message != nil || err != nil {
			return err
		}
		deletion.Payload = next[:]
	}
	return nil
}

// postponedID returns the ID that a force gave a message which it saved later than it was logged, or zero.
func (j Judge) postponedID(id chain.ID, ends []*savepb.End) (chain.ID, error) {
	end, next := j.forceOver(id, ends)
	if end == nil || uint64(id.Stamp()) <= end.Stamp {
		return chain.ID{}, nil
	}
	stamp, err := j.PostponedTo(id.Stamp(), end)
	if stamp == 0 || err != nil {
		return chain.ID{}, err
	}
	return chain.NewID(stamp, id.Shard(), next, id.Seq()), nil
}

// aliasOf returns the latest that a deletion's user may follow from any of some IDs, or zero.
func (j Judge) aliasOf(deletion *wire.Content, ids ...chain.ID) (latest chain.ID, _ error) {
	for _, id := range slices.Compact(ids) {
		for _, claimant := range []string{"", deletion.User} {
			aliases, err := j.Tombstones(Name{User: nobody, Key: aliasKey(deletion.Channel, claimant, id)})
			if err != nil {
				return chain.ID{}, err
			}
			for _, alias := range aliases {
				held := alias.Message.Sender()
				if to := chain.ID(held[:]); to.Epoch() >= latest.Epoch() {
					latest = to
				}
			}
		}
	}
	return latest, nil
}
