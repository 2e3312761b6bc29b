package replica

import (
	"time"

	"github.com/shardline/shardline/internal/home/jury"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A leader can be slow and never silent, and may hear of that only seconds later. So its followers replace it once
// both have found it slow.

const (
	// promptTime is how long a send may take to reach a seat before that counts against it.
	promptTime = 750 * time.Millisecond
	// deafTicks is how long a follower ignores a slow leader, which would otherwise undo the election.
	deafTicks = 20
	// heirTicks is how long a leader that must go looks for a better heir than a slow seat.
	heirTicks = 10
	// probationTime is how soon after it has got the lead back a first seat must not lose it again.
	probationTime = time.Minute
)

// lateness is what a seat holds against another as a leader.
type lateness struct {
	// sendDelay is as in SetSendDelay.
	sendDelay time.Duration
	// Its messages up to term are ignored before the tick deafUntil.
	term      uint64
	deafUntil int
	// led is set while it is the last leader seen. Another loss of the lead before probationUntil is a relapse.
	led            bool
	probationUntil time.Duration
	// slowLeadUntil is the end of the time for which it is kept from the lead, if it has led while it was slow.
	slowLeadUntil time.Duration
}

// lateWatch runs the seat's jury, and keeps the lead away from a seat that it finds slow.
type lateWatch struct {
	members *membership
	clock   *clock
	pace    *pace
	disk    *disk
	peers   *peers
	raft    *consensus
	roll    *rollCall
	health  *health
	vote    *election
	out     *Output

	jury jury.Jury
	// judged are the holders that the jury's records are of.
	judged [netmap.Seats]identity.Key
	// fitAt is the last tick at which this seat could have led.
	fitAt int
	// unwantedTerm is as in a timing.
	unwantedTerm uint64
}

// SetSendDelay tells how long this bridge's sends take to reach the holder of another seat. They go over the
// bridges' trunks, which can be jammed while the seats' links are prompt.
func (r *Replica) SetSendDelay(seat int, delay time.Duration) {
	r.peers.of[seat].lateness.sendDelay = delay
	r.late.jury.SetHoldup(seat, delay-promptTime)
}

// WantsPathTest reports whether the bridge is to time that way even if it has no send to pass: because it
// has been slow, or because only the other follower suspects the leader.
func (r *Replica) WantsPathTest(seat int) bool {
	if r.raft.node == nil || seat == r.peers.self || !r.peers.inTouch(seat) {
		return false
	}
	suspects := func(follower int) bool { return r.late.jury.Suspects(r.clock.elapsed, follower, seat) }
	return r.peers.of[seat].lateness.sendDelay >= promptTime || r.raft.leader() == seat && suspects(r.peers.third(seat)) && !suspects(r.peers.self)
}

// Verdict returns the seat that is slower than the other two or has lately been, unless the finding is that all are sound.
func (r *Replica) Verdict() (seat int, finding wire.Finding) {
	return r.late.jury.Verdict(r.clock.elapsed)
}

// Delay returns how much longer than usual the way to another seat has lately taken.
func (r *Replica) Delay(seat int) time.Duration {
	return r.late.jury.Delay(r.clock.elapsed, r.peers.self, seat)
}

// exchangeTimings goes by the clock, and not by the seat's pace. A seat that is not cleared takes no part.
func (w *lateWatch) exchangeTimings() {
	now, holders := w.clock.elapsed, w.members.holders()
	for seat, holder := range holders {
		if holder != w.judged[seat] && holder != (identity.Key{}) {
			w.jury.Forget(seat)
			w.judged[seat] = holder
		}
	}
	if !w.roll.cleared || !w.members.seated() {
		return
	}
	if len(w.disk.writing) == 0 {
		w.jury.NoteIdleDisk(now)
	}
	w.jury.Review(now, w.peers.self)
	for _, seat := range w.peers.others() {
		if w.peers.of[seat].boot != 0 && holders[seat] != (identity.Key{}) {
			timing := w.jury.Timing(now, w.peers.self, seat)
			timing.UnwantedTerm = w.unwantedTerm
			e := &savepb.Envelope{Assignment: w.members.assignment, Kind: &savepb.Envelope_Timing{Timing: timing}}
			w.out.Messages = append(w.out.Messages, Message{holders[seat], e})
		}
	}
}

// takeTiming counts as no word from a seat for Raft, so it is addressed to no process.
func (w *lateWatch) takeTiming(from identity.Key, e *savepb.Envelope) {
	if seat := w.members.record.SeatOf(from); seat != Nobody && e.Assignment == w.members.assignment {
		w.jury.Hear(w.clock.elapsed, seat, e.GetTiming())
		w.vote.unheardFor = 0
	}
}

func (w *lateWatch) noteWritten(write *Write) {
	if write.Rebuild == nil {
		bytes := 0
		for _, entry := range write.Entries {
			bytes += len(entry.Data)
		}
		w.jury.NoteWrite(w.clock.elapsed, w.clock.elapsed-write.began, bytes)
	}
}

func (w *lateWatch) wouldLeadLate(seat int) bool {
	now := w.clock.elapsed
	return w.jury.Slow(now, seat) || w.jury.Shuns(now, seat) || w.jury.Delay(now, w.peers.self, seat) >= promptTime && seat != w.peers.self
}

// lastResort reports whether a leader must go, and has found no heir but this seat. One whose write is stuck
// confirms nothing, so a seat that has only been slow before is better.
func (w *lateWatch) lastResort(seat int) bool {
	if w.disk.writeTakes(stuckTicks+heirTicks) && !w.jury.Slow(w.clock.elapsed, seat) {
		return true
	}
	return w.health.fitness() == savepb.Fitness_FITNESS_UNFIT && (!w.peers.inTouch(w.peers.third(seat)) || w.pace.ticks-w.fitAt > heirTicks)
}

// watch shuns a first seat that loses the lead for the second time soon after it was handed back. Behind a narrow
// link it can go as silent before it is found slow.
func (w *lateWatch) watch(seat int) {
	switch l, leader, now := &w.peers.of[seat].lateness, w.raft.leader(), w.clock.elapsed; {
	case leader == seat:
		if l.led = true; w.jury.Slow(now, seat) {
			l.slowLeadUntil = w.jury.ShunnedUntil(seat)
		}
	case leader != Nobody && l.led:
		if seat == w.members.firstSeat() && now < l.probationUntil && !w.jury.Shuns(now, seat) {
			w.jury.Shun(now, seat)
			l.slowLeadUntil = w.jury.ShunnedUntil(seat)
		}
		l.led, l.probationUntil = false, max(now, w.jury.ShunnedUntil(seat))+probationTime
	}
}

func (w *lateWatch) ignores(seat int, term uint64) bool {
	l := w.peers.of[seat].lateness
	return w.pace.ticks < l.deafUntil && term <= l.term
}

func (w *lateWatch) tick() {
	if w.health.fitness() != savepb.Fitness_FITNESS_UNFIT {
		w.fitAt = w.pace.ticks
	}
	for _, seat := range w.peers.others() {
		if w.watch(seat); w.raft.leader() == seat {
			w.replaceIfSlow(seat)
		}
	}
}

// replaceIfSlow leaves a leader be if the other follower has lately been a slow leader too, since the lead itself may be
// what slows them, or if both followers have been slow. That ends the elections where no seat is better.
func (w *lateWatch) replaceIfSlow(leader int) {
	now, fellow, term := w.clock.elapsed, w.peers.third(leader), w.raft.node.BasicStatus().GetTerm()
	noHeir := w.jury.Shuns(now, fellow) && (now < w.peers.of[fellow].lateness.slowLeadUntil || w.jury.Shuns(now, w.peers.self))
	if !w.jury.Slow(now, leader) || noHeir || w.health.fitness() == savepb.Fitness_FITNESS_UNFIT {
		w.unwantedTerm = 0
		return
	}
	if w.unwantedTerm = term; w.jury.Word(now, fellow).GetUnwantedTerm() == term {
		l := &w.peers.of[leader].lateness
		l.term, l.deafUntil = term, w.pace.ticks+deafTicks
		w.vote.loseLeader(Late)
	}
}
