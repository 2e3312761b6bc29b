package replica

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// Copy says how far one disk's log of a shard goes. The zero value holds nothing.
type Copy struct {
	Epoch uint32 `json:"epoch"`
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
	// Restored is set until a roll call has cleared it on this bridge, as is so of a backup.
	Restored bool `json:"restored,omitempty"`
}

// CopyOf describes a log that ends at last.
func CopyOf(hard *savepb.Hard, last Position) Copy {
	return Copy{Epoch: hard.Epoch, Term: last.Term, Index: last.Index, Restored: hard.ClearedAt == 0}
}

// Later reports whether c holds something, and goes further than other.
func (c Copy) Later(other Copy) bool {
	return c.Index > 0 && (other.Index == 0 || cmp.Or(cmp.Compare(c.Epoch, other.Epoch), cmp.Compare(c.Term, other.Term), cmp.Compare(c.Index, other.Index)) > 0)
}

// Outranks reports whether an epoch must not begin from the survivor's copy while c is at hand, unless
// the operator says so. Between two disks that have taken part all along, the force itself is that word.
func (c Copy) Outranks(survivor Copy) bool {
	return c.Later(survivor) && (c.Restored || survivor.Restored)
}

func (c Copy) encode() *savepb.Copy {
	return &savepb.Copy{Epoch: c.Epoch, Term: c.Term, Index: c.Index, Restored: c.Restored}
}

func decodeCopy(c *savepb.Copy) Copy {
	return Copy{Epoch: c.GetEpoch(), Term: c.GetTerm(), Index: c.GetIndex(), Restored: c.GetRestored()}
}

// copies weighs the data from before a force, this seat's against the others'.
type copies struct {
	disk    *disk
	peers   *peers
	members *membership
	roll    *rollCall

	// spare is the copy from before a force that is kept until the seat has refilled, or zero.
	spare Copy
	// setAside and unvouched are as in Saved, and withheld as in Withhold.
	setAside, unvouched bool
	withheld            string
}

// barsHealing reports whether a seat would cost a copy that may have what a force has lost. Only an operator can give that up.
func (cs *copies) barsHealing() bool {
	return cs.unvouched && (cs.onlyInSpare() || cs.disk.hard.Epoch < cs.members.layout.Epoch && cs.disk.tail.Index > 0)
}

// betterSeat returns the seat whose copy from an earlier epoch most outranks this one's, or Nobody.
func (cs *copies) betterSeat() int {
	own := CopyOf(cs.disk.hard, cs.disk.tail)
	seat, best := Nobody, own
	for _, other := range cs.peers.others() {
		if theirs := decodeCopy(cs.roll.answers[other].GetCopy()); theirs.Outranks(own) && theirs.Later(best) {
			seat, best = other, theirs
		}
	}
	return seat
}

// refillsFirst returns a seat that has yet to get the epoch, and has a lesser copy of an earlier one than this seat, or
// Nobody. While there is one, only the survivor has the epoch, and this seat's copy is the best beside it.
func (cs *copies) refillsFirst() int {
	own := CopyOf(cs.disk.hard, cs.disk.tail)
	if cs.onlyInSpare() {
		own = cs.spare
	}
	for _, other := range cs.peers.others() {
		answer := cs.roll.answers[other]
		if answer == nil {
			continue
		}
		theirs := decodeCopy(answer.Copy)
		lesser := own.Later(theirs) || !theirs.Later(own) && other < cs.peers.self
		if own.Epoch < cs.members.layout.Epoch && own.Index > 0 && answer.LastIndex == 0 && lesser {
			return other
		}
	}
	return Nobody
}

// SpareIsDue reports whether a force will have this seat discard a copy of which it has no spare. With one, it need not
// wait for the other seat's refill.
func (r *Replica) SpareIsDue() bool {
	return r.members.seated() && !r.members.survivor() && r.disk.hard.Epoch < r.members.layout.Epoch && r.disk.tail.Index > 0 && r.copies.spare.Index == 0
}

// SetSpare says what copy lies beside the seat's data, or that none does.
func (r *Replica) SetSpare(spare Copy) { r.copies.spare = spare }

// OnlyInSpare reports whether the seat has a copy of which its database says nothing.
func (r *Replica) OnlyInSpare() bool { return r.copies.onlyInSpare() }

func (cs *copies) onlyInSpare() bool { return cs.spare.Index > 0 && cs.disk.tail.Index == 0 }

// NeedsSpareBack reports whether another force has overtaken the refill for which the seat gave its copy up.
func (r *Replica) NeedsSpareBack() bool {
	return r.OnlyInSpare() && r.disk.hard.Epoch < r.members.layout.Epoch
}

// SpareIsInTheWay reports whether a spare takes room that the disk is short of, and whether the seat would have
// discarded that copy even without one.
func (r *Replica) SpareIsInTheWay() (inTheWay, expendable bool) {
	return r.copies.spare.Index > 0 && r.health.space != savepb.Space_SPACE_AMPLE && !r.members.dormant, r.roll.copyExpendable
}

// withSpare has a seat without a log answer for its spare, as it did for that copy before it entered the epoch.
func (cs *copies) withSpare(answer *savepb.Answer) *savepb.Answer {
	if cs.onlyInSpare() {
		answer.Outdated, answer.Copy = true, cs.spare.encode()
	}
	return answer
}

// DueEpoch returns the epoch that this seat is the survivor of and has yet to enter, or 0.
func (r *Replica) DueEpoch() uint32 {
	if !r.members.survivor() || r.disk.hard.Epoch >= r.members.layout.Epoch {
		return 0
	}
	return r.members.layout.Epoch
}

// Withhold says why no epoch can start from this seat's copy, or "" if one can. A survivor waits for that
// before it begins one, and shows it afterwards until another seat has refilled.
func (r *Replica) Withhold(reason string) { r.copies.withheld = reason }

// Rebuilding reports whether a Write with a Rebuild has yet to be done.
func (r *Replica) Rebuilding() bool { return r.disk.rebuilding() }

func (d *disk) rebuilding() bool {
	return slices.ContainsFunc(d.writing, func(w *Write) bool { return w.Rebuild != nil })
}

// ForgetDamage ends Saved.SetAside, once that data has gone.
func (r *Replica) ForgetDamage() { r.copies.setAside = false }

// TakeBack gives the Hard of a spare what its seat must not forget of the epoch that it leaves.
func TakeBack(spare, now *savepb.Hard) {
	spare.SeatRecord, spare.Seats, spare.Owner = now.SeatRecord, now.Seats, now.Owner
	spare.Version, spare.Leftover = now.Version, spare.Leftover || now.Leftover
	// If the survivor's disk goes back, it begins that epoch again, and must not use a term twice.
	spare.LaterTerm = max(now.Term, now.LaterTerm)
}
