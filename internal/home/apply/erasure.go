package apply

import (
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
)

// NewErasure returns the tombstone of all that a user has posted up to the stamp and the epoch of an ID. It covers
// the posts that an earlier force had lost, and that a later one can bring back.
func NewErasure(user string, through chain.ID) Tombstone { return NewDatedErasure(user, through, 0) }

// NewDatedErasure also has the time of its order by the operator's clock, in the place of a sender. That tells it from
// the notes of earlier releases.
func NewDatedErasure(user string, through chain.ID, ordered chain.Stamp) Tombstone {
	fields := chain.Fields{ID: through, User: user}
	binary.BigEndian.PutUint64(fields.Sender[:], uint64(ordered))
	return NewTombstone("", chain.AppendRecord(nil, fields), nil)
}

// IsErasure reports whether the tombstone came from NewErasure or NewDatedErasure.
func (t Tombstone) IsErasure() bool { return t.Channel == "" && !t.IsTrace() }

func (t Tombstone) stampInSender() chain.Stamp {
	sender := t.Message.Sender()
	return chain.Stamp(binary.BigEndian.Uint64(sender[:]))
}

// ErasuresOutside picks the erasures that were carried out in another epoch, and so have not deleted all of this one's posts.
func ErasuresOutside(epoch uint32, all []Tombstone) []Tombstone {
	return slices.DeleteFunc(slices.Clone(all), func(t Tombstone) bool { return !t.IsErasure() || t.Message.ID().Epoch() == epoch })
}

// AsCarriedOut takes all of a user's erasures, and returns what one of them still asks of a copy, if anything.
// Releases up to 0.9.0 noted each erasure again at its end, though its steps had passed over what came meanwhile.
// A copy that has lived through such a note has the deletions of its own epoch already.
func (t Tombstone) AsCarriedOut(all []Tombstone, livedThrough func(chain.ID) bool) (_ Tombstone, asks bool) {
	own := t.Message.ID()
	began := func(other Tombstone) bool {
		return other.Message.ID().Epoch() == own.Epoch() && other.Stamp() < own.Stamp()
	}
	isDatedTwin := func(other Tombstone) bool { return other.Message.ID() == own && other.stampInSender() != 0 }
	switch {
	case !slices.ContainsFunc(all, began) || slices.ContainsFunc(all, isDatedTwin) || !livedThrough(own):
		return t, true
	case own.Epoch() == 0:
		return Tombstone{}, false
	}
	return NewErasure(t.Name().User, inEpoch(own, own.Epoch()-1)), true
}
