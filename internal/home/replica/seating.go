package replica

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// enquiryTicks is how often a bridge that knows no leader asks the map's bridges for a newer record.
	enquiryTicks = 5
	// lingerTicks is how long a bridge that has no part in the shard stays to answer a roll call.
	lingerTicks = 30
)

// Seating is what a bridge knows of its shard's seats.
type Seating struct {
	Record
	// Vacating is a seat of which this bridge's log has a Vacate that may be uncommitted, or Nobody.
	Vacating int
	// Invited is a bridge that a Fill in another seat's log names, and whose answer the roll call awaits, or zero.
	Invited identity.Key
	// Wanted are the bridges that should hold the seats.
	Wanted [netmap.Seats]identity.Key
	Move   Move
}

// Seating covers all the work that Take has returned.
func (r *Replica) Seating() Seating {
	seating := Seating{Record: r.members.record, Vacating: Nobody, Invited: r.roll.awaitedGuest()}
	seating.Wanted, seating.Move = r.members.wish(), r.members.move
	for seat := range seating.Holders {
		if r.members.vacating(seat) {
			seating.Vacating = seat
		}
	}
	return seating
}

// Finished reports whether the bridge has nothing more to do in the shard, and its disk knows that.
func (r *Replica) Finished() bool {
	ms := &r.members
	return !ms.seated() && !ms.eligible(ms.self) && len(r.disk.writing) == 0 && r.pace.ticks-r.learner.calledAt > lingerTicks
}

// SetLayout follows a newer map. That decides who holds the seats only until its epoch has a record.
func (r *Replica) SetLayout(layout Layout) {
	ms := &r.members
	fresh := r.roll.boot == 0 || ms.layout.Epoch != layout.Epoch
	before := ms.layout.Bridges
	ms.layout = layout
	ms.dormant = ms.stopped != "" || layout.Halted != "" || max(r.disk.hard.Epoch, ms.record.Epoch) > layout.Epoch
	if ms.dormant {
		r.roll.suspend(cmp.Or(ms.stopped, layout.Halted, "a newer map: the data folder has seen one"))
		if first := FirstRecord(layout); !ms.record.Newer(first) {
			ms.setRecord(first)
		}
		return
	}
	ms.noteMap(r.roll.cleared)
	r.added.noteMap(before)
	switch first := FirstRecord(layout); {
	case first != ms.record && !ms.record.Newer(first):
		r.startUnder(first)
	case fresh:
		r.startUnder(ms.record)
	}
}

// startUnder has the bridge call the roll, or wait as a learner if the record gives it no seat.
func (r *Replica) startUnder(record Record) {
	r.drain()
	r.vote.noteLoss(Reseated)
	r.raft.node = nil
	r.members.setRecord(record)
	if r.members.seated() {
		r.peers.self = record.SeatOf(r.members.self)
	}
	r.clock.samples[r.peers.self] = sample{}
	r.roll.begin()
	r.learner.apply()
}

// adopt follows a newer record of the same epoch.
func (r *Replica) adopt(record Record) {
	r.drain()
	before := r.members.record
	switch {
	case record.assignment() == r.members.assignment:
		r.members.setRecord(record)
		return
	case r.raft.node == nil || record.Entry.Index == 0 || !record.sameHolder(before, r.peers.self):
		r.startUnder(record)
	default:
		r.members.setRecord(record)
		for _, seat := range r.peers.others() {
			if !record.sameHolder(before, seat) {
				r.forgetHolder(seat)
			}
		}
	}
	r.reseat.forget()
	for seat, holder := range record.Holders {
		r.sender.tellRecord(holder)
		if former := before.Holders[seat]; former != holder {
			r.sender.tellRecord(former)
		}
	}
	for _, wanted := range r.members.wish() {
		// Until a newcomer has applied under this record and been seated, the shard tolerates no fault.
		if r.Leads() && record.SeatOf(wanted) == Nobody && before.SeatOf(wanted) == Nobody {
			r.sender.tellRecord(wanted)
		}
	}
}

// forgetHolder voids all that a seat's last holder has said. The next has none of what that one acknowledged.
func (r *Replica) forgetHolder(seat int) {
	r.peers.of[seat] = peer{nonce: r.config.nonce()}
	r.raft.forgetProgress(seat)
	r.vote.endLease(seat, Reseated)
}

// adoptCommitted follows the last Vacate or Fill that this seat knows to be committed.
func (r *Replica) adoptCommitted() {
	for _, record := range slices.Backward(r.members.pending) {
		if record.Entry.Index <= r.disk.handed && !r.members.dormant {
			r.adopt(record)
			return
		}
	}
}

// compareRecords takes a newer record from a bridge that has a part in the shard, and gives one to any bridge that lacks it.
// A seat that has found the shard to be elsewhere cannot tell who has a part, and has nothing to lose.
func (r *Replica) compareRecords(from identity.Key, e *savepb.Envelope) {
	ms := &r.members
	theirs, told := DecodeRecord(e.SeatRecord)
	switch {
	case told && theirs.Epoch != ms.record.Epoch:
	case told && theirs.Newer(ms.record):
		if ms.record.SeatOf(from) != Nobody || ms.wanted(from) || r.roll.invites(from) || r.roll.elsewhere {
			r.adopt(theirs)
		}
	case e.Assignment != ms.assignment && (!told || ms.record.Newer(theirs)):
		r.sender.tellRecord(from)
	}
}

// enquire finds the shard for a bridge that has been away for so long that all the holders it knows have left.
// A leader does the same for the bridges that are wanted, which may know none of the holders.
func (r *Replica) enquire() {
	if r.raft.leader() != Nobody && !r.Leads() || r.pace.ticks%enquiryTicks != 0 {
		return
	}
	if heard := r.members.layout.Heard; !r.Leads() && heard.Epoch == r.members.record.Epoch && heard.Newer(r.members.record) {
		r.adopt(heard)
	}
	for _, bridge := range r.members.wish() {
		if r.members.record.SeatOf(bridge) == Nobody || !r.members.seated() {
			r.sender.tellRecord(bridge)
		}
	}
}

// NeedsSeat reports whether an envelope is for a holder or an invited bridge. One that runs no seat of the shard must then
// start one, since it may have lost its disk, or be named by a Fill or a move that it knows nothing of.
func NeedsSeat(e *savepb.Envelope) bool {
	return e.GetCall() != nil || e.GetRaft() != nil || e.GetMove() != nil
}
