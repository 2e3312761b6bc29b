package groupsim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/slow"
)

const hostsWentBack = "its hosts have gone back"

func (b *bridge) Mark() marks.Mark { return b.mark }

func (b *bridge) Inquire(inquiry replica.Inquiry) {
	p, to := b.process, b.withKey(inquiry.To)
	b.inquiries++
	b.after(3*b.latency()+to.slowAnswers, func() {
		if !to.reaches(b) || b.chance(b.loss) {
			return
		}
		_, wall := to.Clocks()
		answer := &savepb.Recollection{Mark: to.mark.Encode(), SeatRecord: to.disk.Now().Hard.SeatRecord, Wall: uint64(chain.StampAt(wall))}
		answer.RolledBack = to.sawRollback
		b.after(b.latency(), func() { b.do(p, func() { p.Core.InquiryEnded(inquiry, answer) }) })
	})
}

func (b *bridge) reaches(other *bridge) bool {
	return !b.down && (b.process == nil || !b.process.frozen) && !b.blocked[b.number][other.number] && !b.blocked[other.number][b.number]
}

// feed gives bridges the mark of what this one has applied.
func (b *bridge) feed(followers ...*bridge) {
	for _, follower := range followers {
		follower.mark = marks.Later(follower.mark, marks.Of(b.disk.Now().Hard.Epoch, b.disk.Now().Progress))
	}
}

// spreadMarks does what the feeds do at each tick.
func (s *storm) spreadMarks() {
	source := s.victim()
	source.read(func() {
		source.feed(slices.DeleteFunc(slices.Clone(s.bridges[:]), func(b *bridge) bool { return !b.reaches(source) })...)
	})
}

func (w *world) outsiders() []*bridge { return w.bridges[netmap.Seats:] }

// remove takes bridges out of the map.
func (w *world) remove(gone ...*bridge) {
	w.publish(func(l *replica.Layout) {
		l.Bridges = slices.DeleteFunc(slices.Clone(l.Bridges), func(listed netmap.Bridge) bool { return slices.Contains(gone, w.withKey(listed.Key)) })
	})
	for _, b := range w.seated() {
		b.learn(w.layout)
	}
}

// keepMachines snapshots whole hosts, and returns the function that puts them back and starts them.
func keepMachines(hosts ...*bridge) (putBack func()) {
	var each []func()
	for _, b := range hosts {
		each = append(each, b.keepMachine(), b.start)
	}
	return func() {
		for _, step := range each {
			step()
		}
	}
}

func (w *world) cutPower(hosts ...*bridge) {
	for _, b := range hosts {
		b.crash()
		b.start()
	}
}

func (w *world) anyCleared() bool {
	return slices.ContainsFunc(w.seated(), func(b *bridge) bool { return b.status().Cleared })
}

func (w *world) hasLeader() bool { return w.leader() != nil }

func TestThreeHostsThatGoBackWholeStallOnOneOutsidersMark(t *testing.T) {
	for _, answerTakes := range []time.Duration{0, 1800 * ms} {
		script(t, fair, func(w *world, a, b, c *bridge) {
			putBack := keepMachines(a, b, c)
			w.save()
			a.feed(w.bridges[5])
			w.bridges[5].slowAnswers = answerTakes
			putBack()
			w.never(5*time.Second, "a seat is cleared", w.anyCleared)
			w.carryOver(a)
			w.wantOperator("b5 has seen the shard commit entry", 0)
		})
	}
}

func TestThreeEmptyHostsWithTheFirstMapDoNotBeginAgain(t *testing.T) {
	script(t, fair, func(w *world, a, _, _ *bridge) {
		a.feed(w.bridges[3])
		for _, lost := range w.seated() {
			lost.rollBack(0)
			lost.disk.Witnessed = replica.Witnessed{}
		}
		w.wantOperator(hostsWentBack, 0)
	})
}

func TestHostsThatGoBackToBeforeAForceWaitForItsMap(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		putBack, oldMap := keepMachines(a, b, c), w.layout
		w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor = 1, 0 })
		w.spreadMap()
		w.save()
		w.leader().feed(w.bridges[3])
		a.layout, b.layout, c.layout = oldMap, oldMap, oldMap
		putBack()
		w.never(10*time.Second, "the earlier epoch goes on", w.anyCleared)
		w.wantOperator(hostsWentBack, 0)
	})
}

// The model's flaw pairStartsColdAlone.
func TestAPairThatStartsColdAsksTheOutsidersToo(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.vacate(c)
		w.run(time.Second)
		putBack := keepMachines(a, b)
		w.save()
		a.feed(w.bridges[3])
		putBack()
		w.never(10*time.Second, "the pair goes on", w.anyCleared)
		w.carryOver(a)
		w.wantOperator(hostsWentBack, 0)
	})
}

// The model's flaw noSecondRound. When a begins its roll call, no outsider has the mark yet.
func TestOutsidersAreAskedOnlyOnceTheStartIsKnownToBeCold(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.isolate(c)
		aBack, bBack := keepMachines(a), keepMachines(b)
		w.save()
		w.confirm(b)
		w.reconnect()
		w.separate(a, b)
		w.separate(b, c)
		aBack()
		w.run(3 * time.Second)
		b.feed(w.outsiders()...)
		bBack()
		w.carryOver(a)
		w.wantOperator(hostsWentBack, 0)
	})
}

// The model's flaw markSpendsNoTerm. The deposed leader's log is longer than the mark's, and it still takes itself for the leader.
func TestALongLogOfAnEarlierTermDoesNotReachAMark(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.isolate(a)
		putBack := keepMachines(b, c)
		for range 20 {
			w.attempt(a, w.newSend(0, nil))
			w.run(10 * ms)
		}
		a.process.frozen = true
		w.must(time.Minute, "another to lead", func() bool { return b.status().Open || c.status().Open })
		w.save()
		w.leader().feed(w.bridges[3])
		putBack()
		w.reconnect()
		a.thaw()
		w.never(10*time.Second, "a seat is cleared", func() bool { return b.status().Cleared || c.status().Cleared })
		w.carryOver(a)
		w.wantOperator(hostsWentBack, 0)
	})
}

// No mark has spread here. But b's first answer has the message, and its second does not.
func TestAColdStartAsksTheHoldersAgainAndKeepsTheirFirstAnswers(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.isolate(c)
		aBack, bBack := keepMachines(a), keepMachines(b)
		w.save()
		w.reconnect()
		w.separate(b, c)
		w.intercept = func(_, _ *bridge, e *savepb.Envelope) bool { return e.GetCall().GetAgain() }
		aBack()
		w.cutPower(c)
		w.never(5*time.Second, "a goes on without a second round", func() bool { return a.status().Cleared || a.status().Waiting == replica.WaitingForLog })
		b.crash()
		w.run(time.Second)
		bBack()
		w.run(time.Second)
		w.intercept = nil
		w.must(time.Second, "a to be below its floor", func() bool { return a.status().Waiting == replica.WaitingForLog })
		w.never(2*time.Second, "a is cleared", func() bool { return a.status().Cleared })
		w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor, l.Empty = 1, 0, true })
	})
}

func TestAColdStartNeedsHalfOfTheOutsidersAndSaysWhichAreMissing(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		a.feed(w.bridges[:]...)
		w.cutPower(a, b, c)
		const waitForAdded = 2 * time.Second
		w.must(waitForAdded+1500*ms, "a leader, with all bridges up", w.hasLeader)
		w.bridges[4].crash()
		w.bridges[5].crash()
		w.cutPower(a, b, c)
		w.never(time.Minute, "one of three outsiders is enough", w.anyCleared)
		if !strings.Contains(a.status().Waiting, "start 1 of b4, b5") {
			broken("a waits for %s", a.status().Waiting)
		}
		w.bridges[4].start()
		w.must(6*time.Second, "a leader", w.hasLeader)
	})
}

func TestRemovingBridgesEndsTheWaitForThem(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.bridges[4].crash()
		w.bridges[5].crash()
		w.cutPower(a, b, c)
		w.never(10*time.Second, "a seat is cleared", w.anyCleared)
		w.remove(w.bridges[5])
		w.must(3*time.Second, "a leader", w.hasLeader)
	})
}

func TestRemovingABridgeTakesItsFalseMarkBack(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.bridges[5].mark = marks.Mark{Term: 1 << 60, Index: 1 << 60}
		w.cutPower(a, b, c)
		w.never(10*time.Second, "a seat is cleared", w.anyCleared)
		w.remove(w.bridges[5])
		w.must(3*time.Second, "a leader in a low term", func() bool { return w.hasLeader() && w.leader().status().Term < 100 })
	})
}

func TestOneRestartAsksNoOutsider(t *testing.T) {
	script(t, fair, func(w *world, a, _, _ *bridge) {
		w.inquiries = 0
		for _, b := range w.seated() {
			w.save()
			a.feed(w.bridges[:]...)
			w.cutPower(b)
			w.confirm(b)
			w.run(10 * time.Second)
		}
		if w.inquiries > 0 {
			broken("%d inquiries were made", w.inquiries)
		}
	})
}

func TestAForceNeedsNoOutsider(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		for _, outsider := range w.outsiders() {
			outsider.crash()
		}
		w.cutPower(a, b, c)
		w.carryOver(a)
		w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor = 1, 0 })
		for _, seat := range w.seated() {
			seat.learn(w.layout)
		}
		w.must(5*time.Second, "a leader", w.hasLeader)
	})
}

// The map has gone back too, so the seats do not take d's record on its word.
func TestAnOutsiderWithANewerSeatRecordStopsTheHoldersOfAnOldOne(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		d, putBack, oldMap := w.bridges[3], keepMachines(a, b, c), w.layout
		w.publish(func(l *replica.Layout) { l.Keys[2] = d.key })
		w.spreadMap()
		w.confirm(d)
		w.save()
		a.layout, b.layout, c.layout = oldMap, oldMap, oldMap
		putBack()
		w.never(10*time.Second, "the old holders go on", func() bool { return a.status().Cleared || b.status().Cleared || c.status().Cleared })
		w.carryOver(d)
		w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor = 1, 2 })
	})
}

// Whole hosts go back in any number, at any time, under the other faults. Each time the marks have spread first.
func TestRandomHostsThatGoBackBehindTheirMarksLoseNothingSilently(t *testing.T) {
	slow.Test(t)
	stalled := 0
	for seed := range *runs / 2 {
		w := newWorld(seed, fair)
		w.loss, w.jitter, w.echo = pick(w, 0, 0.05), pick(w, ms, 50*ms), pick(w, 0, 0.05)
		failure := w.play(func() {
			if !goesOnAfterRandomRollbacks(&storm{world: w}) {
				stalled++
				w.forceFromASeatWithData()
			}
			w.heal()
		})
		if failure != "" {
			t.Fatalf("seed %d: %s\n%s", seed, failure, strings.Join(w.story, "\n"))
		}
	}
	t.Log(stalled, "stalled")
	if stalled == 0 || stalled == int(*runs/2) {
		t.Error("every run ended alike")
	}
}

func goesOnAfterRandomRollbacks(s *storm) bool {
	s.save()
	s.every(300*ms, s.post)
	s.every(time.Second, func() { pick(s.world, s.partition, s.cutLeader, s.restart, s.die, s.freeze, s.replace)() })
	var putBack []func()
	for _, b := range s.seated() {
		if s.chance(0.8) {
			s.after(s.upTo(10*time.Second), func() { putBack = append(putBack, keepMachines(b)) })
		}
	}
	s.run(10 * time.Second)
	s.over = true
	for _, b := range s.bridges {
		b.mark = s.furthest
	}
	for _, step := range putBack {
		step()
	}
	s.forgetTracelessLeaders()
	s.run(15 * time.Second)
	s.calm()
	s.run(15 * time.Second)
	if !slices.ContainsFunc(s.seated(), func(b *bridge) bool { return !b.status().Cleared }) {
		return true
	}
	s.must(0, "a shard that has lost at most one host to go on", func() bool { return len(putBack) > 1 })
	s.must(0, "a stalled shard to ask for an operator", func() bool {
		return slices.ContainsFunc(s.bridges[:], func(b *bridge) bool { return strings.HasPrefix(b.status().Waiting, "an operator") })
	})
	return false
}

// forgetTracelessLeaders lets a term have a second leader if it committed nothing, and no disk remembers it.
func (w *world) forgetTracelessLeaders() {
	var remembered uint64
	for _, committed := range w.terms {
		remembered = max(remembered, committed)
	}
	for _, b := range w.bridges {
		remembered = max(remembered, b.disk.Now().Hard.Term)
	}
	maps.DeleteFunc(w.leaders, func(term inEpoch, _ *bridge) bool { return term.number > remembered })
}

// forceFromASeatWithData takes an empty survivor only if all are empty, since the seats refuse it otherwise.
func (w *world) forceFromASeatWithData() {
	survivor := max(0, slices.IndexFunc(w.seated(), func(b *bridge) bool {
		return len(b.disk.Now().Entries) > 0 || b.disk.Now().Hard.BaseIndex > 0
	}))
	w.carryOver(w.seated()[survivor])
	w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor, l.Empty = 1, survivor, true })
}
