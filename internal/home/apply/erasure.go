package apply

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
)

// An erasure reaches its own epoch and the lower ones. A higher epoch may have run beside it, on the other side of a partition, or
// have begun after it, under clocks that were set back. So it reaches a higher one only if that began without knowing of it, and only
// as far as its shard's clocks and the operator's agree. See journal/erasures-across-epochs.md.

// NewErasure returns the tombstone of all that a user has posted up to the stamp and the epoch of an ID. It covers
// the posts that an earlier force had lost, and that a later one can bring back.
func NewErasure(user string, through chain.ID) Tombstone { return NewDatedErasure(user, through, 0) }

// NewDatedErasure also has the time of its order by the operator's clock, in the place of a sender.
func NewDatedErasure(user string, through chain.ID, ordered chain.Stamp) Tombstone {
	fields := chain.Fields{ID: through, User: user}
	binary.BigEndian.PutUint64(fields.Sender[:], uint64(ordered))
	return NewTombstone("", chain.AppendRecord(nil, fields), nil)
}

// IsErasure reports whether the tombstone came from NewErasure or NewDatedErasure.
func (t Tombstone) IsErasure() bool { return t.Channel == "" && !t.IsTrace() }

// IsDatedBefore reports whether this is an erasure with the operator's time, and of a lower epoch.
func (t Tombstone) IsDatedBefore(epoch uint32) bool {
	return t.IsErasure() && t.stampInSender() != 0 && t.Message.ID().Epoch() < epoch
}

func (t Tombstone) stampInSender() chain.Stamp {
	sender := t.Message.Sender()
	return chain.Stamp(binary.BigEndian.Uint64(sender[:]))
}

// ErasuresOutside picks the erasures that were carried out in another epoch, and so have not deleted all of this one's posts.
func ErasuresOutside(epoch uint32, all []Tombstone) []Tombstone {
	return slices.DeleteFunc(slices.Clone(all), func(t Tombstone) bool { return !t.IsErasure() || t.Message.ID().Epoch() == epoch })
}

// Meeting is where a copy of the shard stood when it first knew of an erasure.
type Meeting struct {
	chain.End
	// AtForce is set if its epoch ended there, so that the rest of its log came earlier too.
	AtForce bool
}

// Meet takes the meetings of an erasure that lie in a copy's own history, and where that copy stands. It returns what the set must gain:
// a note of the present one if there is no other, and the erasure of what higher epochs had saved by the first.
func (t Tombstone) Meet(earlier []Meeting, now Meeting) (gained []Tombstone) {
	if len(earlier) == 0 {
		earlier, gained = []Meeting{now}, []Tombstone{meetingOf(t, now)}
	}
	first := slices.MinFunc(earlier, func(a, b Meeting) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Stamp, b.Stamp)) })
	if !t.IsDatedBefore(first.Epoch) {
		return gained
	}
	through := min(t.Stamp(), t.stampInSender())
	if !first.AtForce {
		through = min(through, first.Stamp)
	}
	made := NewDatedErasure(t.Name().User, chain.NewID(through, t.Message.ID().Shard(), first.Epoch, 0), t.stampInSender())
	return append(gained, meetingOf(made, first), made)
}

// Meetings returns those of an erasure, in any history.
func (j Judge) Meetings(erasure Tombstone) (all []Meeting, _ error) {
	places, err := j.targets(meetingKey(erasure))
	for _, at := range places {
		all = append(all, Meeting{chain.End{Epoch: at.Epoch(), Stamp: at.Stamp()}, at.Seq() > 0})
	}
	return all, err
}

func meetingOf(erasure Tombstone, at Meeting) Tombstone {
	own, atForce := erasure.Message.ID(), uint64(0)
	if at.AtForce {
		atForce = 1
	}
	return aliasMadeAt(own, meetingKey(erasure), chain.NewID(at.Stamp, own.Shard(), at.Epoch, atForce))
}

func meetingKey(erasure Tombstone) string {
	return aliasKey(erasure.Name().User, meeting, erasure.Message.ID())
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
