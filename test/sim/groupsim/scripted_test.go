package groupsim

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/wire"
)

// script runs a scene on a group that b0 leads, with the checkers watching, and then heals it.
func script(t *testing.T, conditions weather, scene func(w *world, a, b, c *bridge)) {
	t.Helper()
	for seed := range uint64(5) {
		w := newWorld(seed, conditions)
		failure := w.play(func() {
			w.must(time.Minute, "b0 to lead", func() bool { return w.leader() == w.bridges[0] })
			w.save()
			for _, b := range w.seated() {
				w.confirm(b)
			}
			scene(w, w.bridges[0], w.bridges[1], w.bridges[2])
			w.heal()
		})
		if failure != "" {
			t.Fatalf("seed %d: %s\n%s", seed, failure, strings.Join(w.story, "\n"))
		}
	}
}

func (w *world) never(d time.Duration, what string, happens func() bool) {
	if w.runUntil(d, happens) {
		broken("%s", what)
	}
}

// forgetLastSave has a and b save a message without c, and b then lose it.
func forgetLastSave(w *world, a, b, c *bridge) {
	w.isolate(c)
	before := len(b.disk.Images) - 1
	w.save()
	b.rollBack(before)
	w.reconnect()
	w.separate(a, c)
}

func TestAnOldDiskWaitsForBothAnswers(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		forgetLastSave(w, a, b, c)
		w.isolate(a)
		b.start()
		w.never(10*time.Second, "b was cleared without a's answer", func() bool { return b.status().Cleared })
	})
}

func TestBelowItsFloorASeatNeitherStandsNorVotesForLess(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		forgetLastSave(w, a, b, c)
		w.intercept = func(from, _ *bridge, e *savepb.Envelope) bool { return from == a && e.GetRaft() != nil }
		b.start()
		w.never(10*time.Second, "a leader lacks a saved message", func() bool { return w.leader() == b || w.leader() == c })
	})
}

func TestAFloorThatHasVanishedIsAskedForAgain(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		// b's floor is a tail that only a has, and a then loses it. Nothing was promised of that tail.
		w.intercept = func(_, _ *bridge, e *savepb.Envelope) bool { return e.GetRaft() != nil }
		before := len(a.disk.Images) - 1
		w.attempt(a, w.newSend(0, nil))
		w.run(50 * ms)
		for _, restarted := range []*bridge{b, c} {
			restarted.crash()
			restarted.start()
		}
		w.run(500 * ms)
		w.intercept = func(from, _ *bridge, e *savepb.Envelope) bool { return from == a && e.GetRaft() != nil }
		a.rollBack(before)
		a.start()
		w.run(time.Second)
	})
}

func TestAForgottenVoteIsNotCastAgain(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		// b wins a term unknown to a, tells nobody, and forgets that it voted for itself.
		before := len(b.disk.Images) - 1
		w.intercept = func(from, to *bridge, e *savepb.Envelope) bool {
			return e.GetRaft() != nil && (from == a || to == a || from.process.Core.Leads())
		}
		a.crash()
		a.start()
		w.must(5*time.Second, "b to win", b.process.Core.Leads)
		b.rollBack(before)
		w.intercept = func(from, to *bridge, e *savepb.Envelope) bool { return e.GetRaft() != nil && (from == c || to == c) }
		b.start()
		w.save()
	})
}

func TestLateWordFromADeadProcessDoesNotCount(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		var late []*savepb.Envelope
		w.intercept = func(from, to *bridge, e *savepb.Envelope) bool {
			if from == b && to == a {
				late = append(late, e)
			}
			return false
		}
		b.crash()
		b.start()
		w.confirm(b)
		// b acknowledges an entry and loses it. Its calls and its acknowledgment reach a much later.
		w.intercept = func(from, to *bridge, e *savepb.Envelope) bool {
			if from == b && to == a {
				late = append(late, e)
			}
			return from == b || to == c
		}
		before := len(b.disk.Images) - 1
		s := w.newSend(0, nil)
		w.attempt(a, s)
		w.run(20 * ms)
		b.rollBack(before)
		w.intercept = func(from, _ *bridge, e *savepb.Envelope) bool { return from == a && e.GetRaft() != nil }
		b.start()
		w.run(50 * ms)
		for _, e := range late {
			a.receive(b, e)
		}
		w.never(50*ms, "a send was acknowledged on the word of a dead process", func() bool { return s.acked })
	})
}

func TestAnAnswerWaitsForTheDisk(t *testing.T) {
	script(t, fair, func(w *world, a, b, _ *bridge) {
		a.slowness = 300 * ms
		w.attempt(a, w.newSend(0, nil))
		w.intercept = func(from, _ *bridge, e *savepb.Envelope) bool {
			answer := e.GetAnswer()
			if answer != nil && !from.disk.Images[from.disk.Synced].Holds(replica.Position{Term: answer.LastTerm, Index: answer.LastIndex}) {
				broken("%v answered with a position that it had not synced", from)
			}
			return false
		}
		b.crash()
		b.start()
		w.confirm(b)
		a.slowness = 0
	})
}

func TestASecondReplacementWaitsForTheFirst(t *testing.T) {
	script(t, fair, func(w *world, a, _, _ *bridge) {
		d, e := w.bridges[3], w.bridges[4]
		w.isolate(a)
		saved := w.entryOf[w.save().id]
		w.isolate(d)
		w.publish(func(l *replica.Layout) { l.Keys[2] = d.key })
		w.spreadMap()
		w.publish(func(l *replica.Layout) { l.Keys[1] = e.key })
		w.spreadMap()
		w.reconnect()
		w.never(20*time.Second, "a bridge that holds a message lost its seat to one without it", func() bool {
			return w.holds(d) && !d.disk.Now().Holds(saved) || w.holds(e) && !e.disk.Now().Holds(saved)
		})
	})
}

func TestABridgeThatSleptThroughItsReplacementCallsTheRoll(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		d := w.bridges[3]
		w.isolate(c)
		w.publish(func(l *replica.Layout) { l.Keys[2] = d.key })
		for _, other := range []*bridge{a, b, d} {
			other.learn(w.layout)
		}
		w.confirm(d)
		w.isolate(b)
		w.save()
		w.publish(func(l *replica.Layout) { l.Keys[2] = c.key })
		w.reconnect()
		w.isolate(a)
		w.spreadMap()
		b.crash()
		b.start()
		w.run(5 * time.Second)
		if c.status().Cleared {
			broken("c is cleared without a message that its seat acknowledged")
		}
	})
}

func TestAnAnswerFromBeforeAnothersTenureDoesNotCount(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		d := w.bridges[3]
		var stale *savepb.Envelope
		w.intercept = func(from, to *bridge, e *savepb.Envelope) bool {
			if from == a && to == c && e.GetAnswer() != nil && stale == nil {
				stale = e
			}
			return false
		}
		w.separate(b, c)
		c.crash()
		c.start()
		w.run(time.Second)
		w.isolate(c)
		w.publish(func(l *replica.Layout) { l.Keys[2] = d.key })
		for _, other := range []*bridge{a, b, d} {
			other.learn(w.layout)
		}
		w.confirm(d)
		w.isolate(b)
		w.save()
		w.publish(func(l *replica.Layout) { l.Keys[2] = c.key })
		b.learn(w.layout)
		w.reconnect()
		w.isolate(a)
		w.never(5*time.Second, "c was cleared by a's answer under the first map", func() bool {
			c.receive(a, stale)
			return c.status().Cleared
		})
	})
}

func TestARollCallOutlastsARestartThatItWasNotToldOf(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		// c meets b's process, but gets no answer from it. b restarts while d has c's seat.
		d := w.bridges[3]
		w.intercept = func(_, to *bridge, e *savepb.Envelope) bool { return to == c && e.GetAnswer() != nil }
		for _, restarted := range []*bridge{c, b} {
			restarted.crash()
			restarted.start()
		}
		w.confirm(b)
		w.publish(func(l *replica.Layout) { l.Keys[2] = d.key })
		for _, other := range []*bridge{a, b, d} {
			other.learn(w.layout)
		}
		b.crash()
		b.start()
		w.confirm(b)
		w.publish(func(l *replica.Layout) { l.Keys[2] = c.key })
	})
}

func TestAMessageOutlastsTheMoveOfBothSeatsThatSavedIt(t *testing.T) {
	script(t, fair, func(w *world, _, b, c *bridge) {
		// Only a and d save a message, and both then lose their seats: d to c's old disk.
		d, e := w.bridges[3], w.bridges[4]
		w.publish(func(l *replica.Layout) { l.Keys[2] = d.key })
		w.spreadMap()
		w.confirm(d)
		w.isolate(b)
		w.save()
		w.publish(func(l *replica.Layout) { l.Keys[0], l.Keys[2] = e.key, c.key })
		w.spreadMap()
		w.reconnect()
		w.confirm(c)
		w.confirm(e)
	})
}

func TestBelowItsFloorASeatRefusesTheLead(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		forgetLastSave(w, a, b, c)
		// All that a says to b in Raft becomes an order to stand.
		w.intercept = func(from, _ *bridge, e *savepb.Envelope) bool {
			if from == a && e.GetRaft() != nil {
				handOver, err := proto.Marshal(&raftpb.Message{
					Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(b.status().Term),
				})
				check(err)
				e.Kind = &savepb.Envelope_Raft{Raft: handOver}
			}
			return false
		}
		b.start()
		w.never(10*time.Second, "b leads without a saved message", b.process.Core.Leads)
	})
}

func TestTwoEmptyDisksWaitForAnOperator(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		for _, lost := range []*bridge{a, b} {
			lost.rollBack(0)
			lost.start()
		}
		w.never(20*time.Second, "the group went on from one disk", func() bool { return w.leader() != nil })
		w.carryOver(c)
		w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor = 1, 2 })
	})
}

func TestAnEmptySurvivorDestroysNothing(t *testing.T) {
	script(t, fair, func(w *world, a, _, c *bridge) {
		w.carryOver(a)
		c.rollBack(0)
		w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor, l.Empty = 1, 2, true })
		w.spreadMap()
		w.never(20*time.Second, "the epoch began from nothing", func() bool { return w.leader() != nil })
		w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor = 2, 0 })
	})
}

// refuseWhatIsInDoubt leaves a send in the log of a, cut off, and has the others refuse it after it has expired.
func refuseWhatIsInDoubt(w *world, a, b, c *bridge, meanwhile func()) *send {
	w.isolate(a)
	s := w.newSend(0, nil)
	w.attempt(a, s)
	w.run(5 * time.Second)
	meanwhile()
	w.save()
	leader, follower := b, c
	if w.leader() == c {
		leader, follower = c, b
	}
	// With a out of reach, one low disk has sends refused. The leader's would have it hand over.
	setSpace := func(space savepb.Space) {
		follower.do(follower.process, func() { follower.process.Core.SetSpace(space) })
		w.run(300 * ms)
	}
	setSpace(savepb.Space_SPACE_LOW)
	w.attempt(leader, s)
	w.run(300 * ms)
	setSpace(savepb.Space_SPACE_AMPLE)
	return s
}

func TestARefusalDoesNotSpeakForWhatADeposedLeaderHolds(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		refuseWhatIsInDoubt(w, a, b, c, func() {})
		w.carryOver(a)
		w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor = 1, 0 })
	})
}

func TestARefusalDoesNotSpeakForWhatABackupHolds(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		s := refuseWhatIsInDoubt(w, a, b, c, func() {
			w.reconnect()
			w.run(time.Second)
			w.isolate(a)
			w.run(time.Second)
		})
		if len(s.open) == 0 {
			broken("the send was refused, though a's disk once held it")
		}
	})
}

// The leader vouches for what it never saw, though a seat is down and a deposed leader was offered it.
func TestARefusalSpeaksForWhatNoCopyHolds(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.isolate(a)
		a.process.frozen = true
		w.must(time.Minute, "another to lead", func() bool { return b.status().Open || c.status().Open })
		w.save()
		a.thaw()
		if !a.status().Open {
			broken("a has already learnt that it is deposed")
		}
		s := w.newSend(0, nil)
		lost := &wire.Send{Term: w.heard[0], Content: &wire.Content{ExpiresMs: dawn.Add(w.now + attemptLife).UnixMilli()}}
		s.open = append(s.open, lost)
		w.attempt(a, s)
		w.run(attemptLife + time.Second)
		w.save()
		w.ask(w.leader(), s)
		if w.run(300 * ms); len(s.open) > 0 {
			broken("the send is still in doubt")
		}
	})
}
