package replica

import (
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// WaitingForSeat is Status.Waiting while the record gives the bridge no seat.
const WaitingForSeat = "the shard's leader to seat it, once it has a copy"

// hungTicks is well below deadTicks, so a holder that is vacated for its disk knows of that by then.
const hungTicks = deadTicks / 3

// learner is a bridge's part in a shard while it holds no seat there. It asks for one if it is eligible, and takes
// copies from the leader. It neither votes nor acknowledges, so nothing rests on what it has.
type learner struct {
	pace    *pace
	disk    *disk
	members *membership
	roll    *rollCall
	sender  *sender

	// reachedUntil is the tick at which the last receipt from each holder grows old.
	reachedUntil [netmap.Seats]int
	calledAt     int
}

// apply goes to every holder, since any may be the leader, and a newcomer must be able to call them all.
func (l *learner) apply() {
	if l.members.seated() || !l.members.eligible(l.members.self) {
		return
	}
	if l.disk.writeTakes(hungTicks) {
		// It would be given a seat in which it could sync nothing.
		return
	}
	application := &savepb.Application{Point: l.roll.history.end().encode()}
	if l.ready() {
		application.Applied = l.disk.progress.Index
	}
	for seat, until := range l.reachedUntil {
		if l.pace.ticks < until {
			application.Reaches |= 1 << seat
		}
	}
	for _, holder := range l.members.holders() {
		l.sender.sendTo(holder, 0, &savepb.Envelope{Kind: &savepb.Envelope_Application{Application: application}})
	}
}

// ready reports whether the disk is of the map's epoch, and has all that has been copied to it.
func (l *learner) ready() bool {
	return l.disk.hard.Epoch == l.members.layout.Epoch && !l.disk.rebuilding()
}

func (l *learner) receive(seat int, e *savepb.Envelope) {
	holder := l.members.holders()[seat]
	switch kind := e.Kind.(type) {
	case *savepb.Envelope_Call:
		// A Fill names this bridge. By answering under the caller's record, it shows that it has not acted on that.
		l.calledAt = l.pace.ticks
		answer := l.roll.ownAnswer()
		answer.Again = kind.Call.Again
		l.roll.thenInThisBoot(func() {
			l.sender.sendTo(holder, e.Boot, &savepb.Envelope{Kind: &savepb.Envelope_Answer{Answer: answer}})
		})
	case *savepb.Envelope_Receipt:
		if e.ToBoot != l.roll.boot {
			return
		}
		news := l.pace.ticks >= l.reachedUntil[seat]
		l.reachedUntil[seat] = l.pace.ticks + quorumTicks
		if news {
			l.apply()
		}
		if kind.Receipt && l.disk.hard.Epoch < l.members.layout.Epoch {
			l.disk.hard.Term = l.disk.hard.LaterTerm
			l.roll.enterEpoch(Position{})
			l.disk.write(&Write{Rebuild: &Rebuild{}, Hard: l.disk.hard, Sync: true})
		}
	}
}

// install takes a copy whose records have all been staged, unless the disk has come as far already.
func (l *learner) install(manifest *Manifest) {
	hard, at := l.disk.hard, Position{manifest.Progress.Term, manifest.Progress.Index}
	if at.Index <= l.disk.handed {
		return
	}
	l.disk.tail, l.members.pending = at, nil
	hard.Term, hard.BaseTerm, hard.BaseIndex = max(hard.Term, at.Term), at.Term, at.Index
	hard.ClearedAt, hard.Leftover = l.members.layout.Version, false
	l.disk.write(&Write{Rebuild: &Rebuild{Manifest: manifest}, Hard: hard, Sync: true})
}
