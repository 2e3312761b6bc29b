package replica

import (
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// Behind an overloaded link a leader is never silent, only late. It cannot hand over through that link,
// nor know whether another would do better. So its followers try the link between them, and replace it.

const (
	// A round trip is late from lateTime on, and prompt under promptTime.
	lateTime   = 2 * time.Second
	promptTime = 750 * time.Millisecond
	// overdueTicks of that tell a queue from the backlog after a pause.
	overdueTicks = 10
	// deafTicks is how long a follower ignores a late leader, which would otherwise undo the election.
	deafTicks = 20
	// heirTicks is how long a leader that must go looks for a better heir than a late seat.
	heirTicks = 10
	// A seat that was replaced may look sound only because it no longer leads. It is passed over for
	// leastShun, and four times as long after each relapse. That also ends the elections where no seat is better.
	leastShun = time.Minute
	mostShun  = 16 * time.Minute
)

// lateness is what a seat holds against another as a leader.
type lateness struct {
	ticks int
	// Its messages up to term are ignored before the tick deafUntil.
	term      uint64
	deafUntil int

	shunnedAt, shunnedFor time.Duration
	// led is set while it is the last leader seen. Another loss of the lead before probationUntil is a relapse.
	led            bool
	probationUntil time.Duration
}

// lateWatch finds a late leader, and keeps the lead away from it.
type lateWatch struct {
	members *membership
	clock   *clock
	pace    *pace
	peers   *peers
	raft    *consensus
	health  *health
	sender  *sender
	vote    *election

	// fitAt is the last tick at which this seat could have led.
	fitAt int
}

func (w *lateWatch) isLate(seat int) bool {
	return w.clock.samples[seat].roundTrip >= span(w.pace.stretched(lateTime))
}

func (w *lateWatch) shuns(seat int) bool {
	l := w.peers.of[seat].lateness
	return w.clock.elapsed < l.shunnedAt+l.shunnedFor
}

func (w *lateWatch) wouldLeadLate(seat int) bool { return w.isLate(seat) || w.shuns(seat) }

// lastResort reports whether a leader must go, and has found no heir but this seat.
func (w *lateWatch) lastResort(seat int) bool {
	return w.health.fitness() == savepb.Fitness_FITNESS_UNFIT && (!w.peers.inTouch(w.peers.third(seat)) || w.pace.ticks-w.fitAt > heirTicks)
}

func (w *lateWatch) shun(seat int) {
	l := &w.peers.of[seat].lateness
	if w.clock.elapsed > l.shunnedAt+2*l.shunnedFor+leastShun {
		l.shunnedFor = 0
	}
	l.shunnedAt, l.shunnedFor = w.clock.elapsed, min(max(4*l.shunnedFor, leastShun), mostShun)
}

// watchFirstSeat shuns one that keeps losing the lead that it is handed back. Behind a narrow link it can go as silent before it is late.
func (w *lateWatch) watchFirstSeat() {
	first, leader := w.members.firstSeat(), w.raft.leader()
	if first == Nobody || first == w.peers.self || leader == Nobody {
		return
	}
	l := &w.peers.of[first].lateness
	if l.led && leader != first {
		if w.clock.elapsed < l.probationUntil && !w.shuns(first) {
			w.shun(first)
		}
		l.probationUntil = max(w.clock.elapsed, l.shunnedAt+l.shunnedFor) + leastShun
	}
	l.led = leader == first
}

func (w *lateWatch) ignores(seat int, term uint64) bool {
	l := w.peers.of[seat].lateness
	return w.pace.ticks < l.deafUntil && term <= l.term
}

func (w *lateWatch) tick() {
	if w.health.fitness() != savepb.Fitness_FITNESS_UNFIT {
		w.fitAt = w.pace.ticks
	}
	w.watchFirstSeat()
	for _, seat := range w.peers.others() {
		l := &w.peers.of[seat].lateness
		if l.ticks++; w.raft.leader() != seat || !w.isLate(seat) {
			l.ticks = 0
		}
		if l.ticks >= overdueTicks && w.health.fitness() != savepb.Fitness_FITNESS_UNFIT {
			w.seekFellow(seat)
		}
	}
}

// seekFellow gives a late leader up once the other follower wants that too. Followers have nothing else to tell each other.
func (w *lateWatch) seekFellow(leader int) {
	fellow := w.peers.third(leader)
	p := &w.peers.of[fellow]
	if p.boot == 0 || w.shuns(fellow) {
		return
	}
	w.sender.send(fellow, p.boot, &savepb.Envelope{})
	if !w.peers.inTouch(fellow) || p.last.Fitness == savepb.Fitness_FITNESS_UNFIT || w.clock.samples[fellow].roundTrip >= span(promptTime) {
		return
	}
	w.shun(leader)
	l := &w.peers.of[leader].lateness
	l.term, l.deafUntil = w.raft.node.BasicStatus().GetTerm(), w.pace.ticks+deafTicks
	w.vote.loseLeader(Late)
}
