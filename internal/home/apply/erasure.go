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

// Meet takes an erasure, and the place that a copy has reached. It returns what the set must gain: a note of that place, unless
// the shard has met the erasure before, and the erasure of what higher epochs had saved by the first such place.
func (j Judge) Meet(erasure Tombstone, at chain.ID) (gained []Tombstone, _ error) {
	own, user := erasure.Message.ID(), erasure.Name().User
	met, err := j.Meetings(erasure)
	if err != nil {
		return nil, err
	} else if len(met) == 0 {
		met, gained = []chain.ID{at}, []Tombstone{meetingOf(erasure, at)}
	}
	first := slices.MinFunc(met, func(a, b chain.ID) int { return cmp.Or(cmp.Compare(a.Epoch(), b.Epoch()), a.Compare(b)) })
	if erasure.IsDatedBefore(first.Epoch()) {
		ordered := erasure.stampInSender()
		made := NewDatedErasure(user, chain.NewID(min(own.Stamp(), ordered, first.Stamp()), own.Shard(), first.Epoch(), 0), ordered)
		gained = append(gained, meetingOf(made, first), made)
	}
	return gained, nil
}

// Meetings returns the places at which copies of the shard have first known of an erasure.
func (j Judge) Meetings(erasure Tombstone) ([]chain.ID, error) {
	return j.targets(meetingKey(erasure))
}

func meetingOf(erasure Tombstone, at chain.ID) Tombstone {
	return aliasMadeAt(erasure.Message.ID(), meetingKey(erasure), at)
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
