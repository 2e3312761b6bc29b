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

func (r *Replica) late(seat int) bool {
	return r.clock.samples[seat].roundTrip >= span(r.Stretch(lateTime))
}

func (r *Replica) shuns(seat int) bool {
	l := r.peers[seat].lateness
	return r.clock.elapsed < l.shunnedAt+l.shunnedFor
}

func (r *Replica) wouldLeadLate(seat int) bool { return r.late(seat) || r.shuns(seat) }

// lastResort reports whether a leader must go, and has found no heir but this seat.
func (r *Replica) lastResort(seat int) bool {
	return r.fitness() == savepb.Fitness_FITNESS_UNFIT && (!r.inTouch(r.third(seat)) || r.ticks-r.vote.fitAt > heirTicks)
}

func (r *Replica) shun(seat int) {
	l := &r.peers[seat].lateness
	if r.clock.elapsed > l.shunnedAt+2*l.shunnedFor+leastShun {
		l.shunnedFor = 0
	}
	l.shunnedAt, l.shunnedFor = r.clock.elapsed, min(max(4*l.shunnedFor, leastShun), mostShun)
}

// watchFirstSeat shuns one that keeps losing the lead that it is handed back. Behind a narrow link it can go as silent before it is late.
func (r *Replica) watchFirstSeat() {
	l, leader := &r.peers[0].lateness, r.leader()
	if r.config.Seat == 0 || leader == Nobody {
		return
	}
	if l.led && leader != 0 {
		if r.clock.elapsed < l.probationUntil && !r.shuns(0) {
			r.shun(0)
		}
		l.probationUntil = max(r.clock.elapsed, l.shunnedAt+l.shunnedFor) + leastShun
	}
	l.led = leader == 0
}

func (r *Replica) ignores(seat int, term uint64) bool {
	l := r.peers[seat].lateness
	return r.ticks < l.deafUntil && term <= l.term
}

func (r *Replica) tickLateness() {
	if r.fitness() != savepb.Fitness_FITNESS_UNFIT {
		r.vote.fitAt = r.ticks
	}
	r.watchFirstSeat()
	for _, seat := range r.others() {
		l := &r.peers[seat].lateness
		if l.ticks++; r.leader() != seat || !r.late(seat) {
			l.ticks = 0
		}
		if l.ticks >= overdueTicks && r.fitness() != savepb.Fitness_FITNESS_UNFIT {
			r.seekFellow(seat)
		}
	}
}

// seekFellow gives a late leader up once the other follower wants that too. Followers have nothing else to tell each other.
func (r *Replica) seekFellow(leader int) {
	fellow := r.third(leader)
	p := &r.peers[fellow]
	if p.boot == 0 || r.shuns(fellow) {
		return
	}
	r.send(fellow, p.boot, &savepb.Envelope{})
	if !r.inTouch(fellow) || p.last.Fitness == savepb.Fitness_FITNESS_UNFIT || r.clock.samples[fellow].roundTrip >= span(promptTime) {
		return
	}
	r.shun(leader)
	l := &r.peers[leader].lateness
	l.term, l.deafUntil = r.node.BasicStatus().GetTerm(), r.ticks+deafTicks
	r.loseLeader(Late)
}
