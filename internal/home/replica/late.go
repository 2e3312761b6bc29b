package replica

import (
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// A leader is judged on the path that sends take: to it over the bridges' trunks, and from it over the seats' links. It can
// be late on either and never silent. It cannot know whether another would do better, so its followers try the link between them, and replace it.

const (
	// A path is late from lateTime on, and prompt under promptTime.
	lateTime   = 2 * time.Second
	promptTime = 750 * time.Millisecond
	// overdueTicks in which it is not prompt tell a queue from the backlog after a pause.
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
	// sendDelay is as in SetSendDelay.
	sendDelay time.Duration
	// ticks counts those on end in which it has led and not been prompt.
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

// SetSendDelay tells how long this bridge's sends take to reach the holder of another seat.
func (r *Replica) SetSendDelay(seat int, delay time.Duration) {
	r.peers.of[seat].lateness.sendDelay = delay
}

// WantsPathTest reports whether the bridge is to time that way even if it has no send to pass: because it
// has been slow, or because the other follower has spoken up about the leader.
func (r *Replica) WantsPathTest(seat int) bool {
	if r.raft.node == nil || seat == r.peers.self || !r.peers.inTouch(seat) {
		return false
	}
	return r.peers.of[seat].lateness.sendDelay >= promptTime || r.raft.leader() == seat && r.peers.inTouch(r.peers.third(seat))
}

func (w *lateWatch) takes(seat int, delay time.Duration) bool {
	delay = w.pace.stretched(delay)
	return w.peers.of[seat].lateness.sendDelay >= delay || w.clock.samples[seat].roundTrip >= span(delay)
}

func (w *lateWatch) isLate(seat int) bool { return w.takes(seat, lateTime) }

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

// watch follows a seat's leadership, and shuns it if that ends badly: while it is slow, or for the second
// time soon after it was handed back. Behind a narrow link it can go as silent before it is late.
func (w *lateWatch) watch(seat int) {
	l, leader := &w.peers.of[seat].lateness, w.raft.leader()
	switch {
	case leader == seat && w.takes(seat, promptTime):
		l.led, l.ticks = true, l.ticks+1
	case leader == seat:
		l.led, l.ticks = true, 0
	case leader != Nobody && l.led:
		relapses := seat == w.members.firstSeat() && w.clock.elapsed < l.probationUntil
		if (relapses || l.ticks >= overdueTicks) && !w.shuns(seat) {
			w.shun(seat)
		}
		l.led, l.ticks, l.probationUntil = false, 0, max(w.clock.elapsed, l.shunnedAt+l.shunnedFor)+leastShun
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
		w.watch(seat)
		if w.raft.leader() == seat && w.peers.of[seat].lateness.ticks > 0 && w.health.fitness() != savepb.Fitness_FITNESS_UNFIT {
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
	l := &w.peers.of[leader].lateness
	sure := l.ticks >= overdueTicks && w.isLate(leader)
	w.sender.send(fellow, p.boot, &savepb.Envelope{SuspectsLeader: !sure})
	if !sure || p.last.GetSuspectsLeader() {
		return
	}
	if !w.peers.inTouch(fellow) || p.last.Fitness == savepb.Fitness_FITNESS_UNFIT || w.clock.samples[fellow].roundTrip >= span(promptTime) {
		return
	}
	w.shun(leader)
	l.term, l.deafUntil = w.raft.node.BasicStatus().GetTerm(), w.pace.ticks+deafTicks
	w.vote.loseLeader(Late)
}
