// Package stranded keeps the posts that an idle copy of a shard has and the shard itself lacks.
// An idle copy is a former seat's data, a backup without a seat, a damaged-N folder, or a copy that a force replaces.
// Such a copy is sifted before it is deleted: each of its posts is either settled, or kept here.
package stranded

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Standing says what is known of a post. Of two for one post, the higher counts.
type Standing byte

// The standings. Files store these numbers.
const (
	// Doubtful is a post that only a log had, so its send may have failed. Its ID has only a stamp and a shard.
	Doubtful Standing = 1 + iota
	// Logged is a post that the log of an ended epoch would have saved, so it may have been acknowledged.
	Logged
	// Saved is a post that was a record.
	Saved
	// givenUp has an erased record, which keeps the copies that its waiver covers from being added again.
	givenUp
)

// Post is one of an idle copy.
type Post struct {
	Channel  string
	Record   chain.Record
	Standing Standing
	// Entry is set for a Logged post.
	Entry Entry
	// ServedIn is the epoch of the copy that has the record, where that is known. It is not stored.
	ServedIn uint32
}

// Due reports whether the post may have been acknowledged, and has not been given up.
func (p Post) Due() bool { return p.Standing == Logged || p.Standing == Saved }

// Entry is the place of a post in the log of a copy, which had been applied up to a mark.
type Entry struct {
	Applied     marks.Mark
	Term, Index uint64
}

// IsReplaced reports whether one of some marks shows that the entry was never committed.
func (e Entry) IsReplaced(terms []marks.Mark) bool {
	return slices.ContainsFunc(terms, func(m marks.Mark) bool { return m.Replaces(e.Term, e.Index, e.Applied) })
}

// InDoubt returns a post that may never have had its ID.
func (p Post) InDoubt() Post {
	id := p.Record.ID()
	return Post{Channel: p.Channel, Record: chain.AppendWithID(nil, p.Record, chain.NewID(id.Stamp(), id.Shard(), 0, 0)), Standing: Doubtful}
}

// HasContent reports whether a record has something of a user's that could be lost. A deletion lives on in its tombstone.
// Of a replaced write, that is its send key.
func HasContent(record chain.Record) bool {
	return (!record.Erased() || record.Kind() == wire.Kind_KIND_STATE) && record.Deletes().IsZero() && feature.Of(record.Kind()).Right != feature.Nobody
}

// Remains returns what the set keeps of a post that has ended without being recovered.
// A message's tombstone ends the entries about it, and a write's key stops a repeat.
func (p Post) Remains() []apply.Tombstone {
	switch {
	case !p.Due():
		return nil
	case wire.IsStateLog(p.Channel):
		return []apply.Tombstone{apply.HoldKeyOf(p.Channel, p.Record)}
	default:
		return []apply.Tombstone{apply.NewTombstone(p.Channel, p.Record, nil)}
	}
}

// rank says which of a post's entries counts. A message that has been recovered expires by its later stamp.
type rank struct {
	standing Standing
	stamp    chain.Stamp
}

func (p Post) rank() rank {
	if p.Standing == Saved && !wire.IsStateLog(p.Channel) {
		return rank{Saved, p.Record.ID().Stamp()}
	}
	return rank{standing: p.Standing}
}

func (r rank) isBelow(other rank) bool {
	return r.standing < other.standing || r.standing == other.standing && r.stamp < other.stamp
}

// digest is the same for a post under any ID, and with or without its text.
type digest [16]byte

func (p Post) digest() digest {
	erased := chain.AppendErased(nil, chain.AppendWithID(nil, p.Record.AsFirst(), chain.ID{}))
	sum := sha256.Sum256(slices.Concat([]byte{byte(len(p.Channel))}, []byte(p.Channel), erased))
	return digest(sum[:])
}

// Place orders a shard's posts by their first IDs, and differs for any two. The zero value lies before the first.
type Place [32]byte

// Place returns the post's.
func (p Post) Place() Place {
	id, digest := p.Record.FirstID(), p.digest()
	return Place(append(id[:], digest[:]...))
}

func (p Place) compare(other Place) int { return bytes.Compare(p[:], other[:]) }
