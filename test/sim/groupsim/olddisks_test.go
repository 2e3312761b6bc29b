package groupsim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
)

// keepFolder copies a bridge's data folder, and returns the function that puts it back.
func (b *bridge) keepFolder() (putBack func()) {
	image := b.disk.Synced
	return func() { b.rollBack(image) }
}

// keepMachine is keepFolder for the whole disk, with the witness and the mark.
func (b *bridge) keepMachine() (putBack func()) {
	folder, witnessed, mark := b.keepFolder(), b.disk.Witnessed, b.mark
	return func() { folder(); b.disk.Witnessed, b.mark = witnessed, mark }
}

// wantOperator starts the seats, demands that they stall and say why, and then forces the shard.
func (w *world) wantOperator(cause string, survivor int) {
	w.calm()
	w.run(3 * time.Second)
	w.never(20*time.Second, "the group went on in the same epoch", func() bool { return w.leader() != nil })
	if !slices.ContainsFunc(w.seated(), func(b *bridge) bool { return strings.Contains(b.status().Waiting, cause) }) {
		w.must(0, "a seat to say: "+cause, func() bool { return false })
	}
	w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor, l.Begun, l.Empty = l.Epoch+1, survivor, false, true })
}

func TestThreeEmptiedFoldersDoNotBeginTheEpochAgain(t *testing.T) {
	script(t, fair, func(w *world, a, b, _ *bridge) {
		for _, lost := range w.seated() {
			lost.rollBack(0)
		}
		// One witness is enough.
		a.disk.Witnessed, b.disk.Witnessed = replica.Witnessed{}, replica.Witnessed{}
		w.wantOperator("has begun before", 0)
	})
}

func TestThreeRebuiltHostsLearnFromTheMapThatTheEpochHasBegun(t *testing.T) {
	script(t, fair, func(w *world, _, _, _ *bridge) {
		w.publish(func(l *replica.Layout) { l.Begun = true })
		for _, lost := range w.seated() {
			lost.rollBack(0)
			lost.disk.Witnessed = replica.Witnessed{}
		}
		w.wantOperator("has begun before", 0)
	})
}

func TestAnEarlierEpochsCopyDoesNotTakeTheLastForceForItsOwn(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		restore := a.keepFolder()
		w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor = 1, 0 })
		w.spreadMap()
		w.save()
		restore()
		b.rollBack(0)
		c.rollBack(0)
		w.wantOperator("has begun before", 0)
	})
}

func TestTheThirdSeatNoticesTwoMachinesThatHaveGoneBack(t *testing.T) {
	for name, thirdRestarts := range map[string]bool{"from memory": false, "from its disk": true} {
		t.Run(name, func(t *testing.T) {
			script(t, fair, func(w *world, a, b, c *bridge) {
				aBack, bBack := a.keepMachine(), b.keepMachine()
				for range 2 {
					w.save()
					w.run(time.Second)
				}
				w.isolate(c)
				w.save()
				aBack()
				if bBack(); thirdRestarts {
					c.crash()
				}
				w.carryOver(c)
				w.wantOperator("gone back", 2)
			})
		})
	}
}

// The third seat has heard nothing since the copies were made.
func TestOneWitnessNoticesThatNoSeatHasWhatItApplied(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.isolate(c)
		aBack, bBack := a.keepFolder(), b.keepMachine()
		w.save()
		aBack()
		bBack()
		w.wantOperator("gone back", 0)
	})
}

func TestALeaderSyncsItsWitnessOnlyWhileTheThirdSeatLags(t *testing.T) {
	script(t, fair, func(w *world, a, _, c *bridge) {
		for _, lag := range []func(){func() { w.isolate(c) }, func() { c.slowness = 3 * time.Second }} {
			if w.save(); a.scarce {
				broken("it is synced though all three keep up")
			}
			lag()
			w.save()
			w.run(400 * ms)
			if w.save(); !a.scarce {
				broken("it is not synced though only two take entries")
			}
			w.reconnect()
			c.slowness = 0
			w.run(5 * time.Second)
		}
	})
}

// The deposed leader's log reaches the witnessed index, with entries that were never saved.
func TestALongLogOfAnEarlierTermDoesNotHideWhatTheWitnessesKnow(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.isolate(a)
		bBack, cBack := b.keepFolder(), c.keepMachine()
		for range 20 {
			w.attempt(a, w.newSend(0, nil))
			w.run(10 * ms)
		}
		w.must(time.Minute, "another to lead", func() bool { return b.status().Open || c.status().Open })
		w.save()
		w.confirm(b)
		bBack()
		cBack()
		a.crash()
		w.carryOver(a)
		w.wantOperator("gone back", 0)
	})
}

// The third seat has all that the witnesses know of, but they may be behind.
func TestTwoWitnessesNoticeTheirOwnOldFolders(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		aBack, bBack := a.keepFolder(), b.keepFolder()
		w.save()
		w.confirm(b)
		w.confirm(c)
		aBack()
		bBack()
		c.crash()
		w.carryOver(c)
		w.wantOperator("gone back", 2)
	})
}

func TestAnOldCopyOfTheSurvivorDoesNotFoundTheEpochAgain(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.publish(func(l *replica.Layout) { l.Epoch, l.Survivor = 1, 0 })
		w.spreadMap()
		w.must(time.Second, "a to begin the epoch", func() bool { return a.disk.Images[a.disk.Synced].Hard.Founding })
		aBack := a.keepMachine()
		w.save()
		w.run(2 * time.Second)
		aBack()
		b.rollBack(0)
		w.carryOver(c)
		w.wantOperator("an operator", 2)
	})
}

func TestOneOldMachineAndOneSeatThatLagsNeedNoOperator(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		bBack := b.keepMachine()
		w.save()
		w.run(time.Second)
		w.isolate(c)
		w.save()
		w.run(time.Second)
		bBack()
		a.crash()
		c.crash()
	})
}

// a still has the map from before, which names c too.
func TestAMoveThatIsTakenBackInTimeChangesNothing(t *testing.T) {
	script(t, fair, func(w *world, _, b, c *bridge) {
		w.publish(func(l *replica.Layout) { l.Keys[2] = w.bridges[3].key })
		w.publish(func(l *replica.Layout) { l.Keys[2] = c.key })
		b.learn(w.layout)
		c.learn(w.layout)
		w.never(5*time.Second, "c lost its seat", func() bool { return !c.status().Cleared || w.record.Entry.Index > 0 })
	})
}

// Once c has shown as cleared, the group must survive a lost disk, though a hears of d only afterwards.
func TestASeatGivenBackAndThenALostDiskNeedNoOperator(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		d := w.bridges[3]
		w.publish(func(l *replica.Layout) { l.Keys[2] = d.key })
		moved := w.layout
		for _, early := range []*bridge{b, c, d} {
			early.learn(moved)
		}
		w.run(time.Second)
		w.publish(func(l *replica.Layout) { l.Keys[2] = c.key })
		b.learn(w.layout)
		c.learn(w.layout)
		cleared := w.runUntil(5*time.Second, func() bool { return c.status().Cleared })
		a.learn(moved)
		if w.run(time.Second); !cleared {
			w.spreadMap()
			w.confirm(c)
		}
		b.rollBack(0)
	})
}

// The two scenes of journal/bugs/record-K19-down-and-restart-stalls.md, which b and c cannot tell apart.
func TestARestartBesideADeadSeatLooksLikeAMachineThatHasGoneBack(t *testing.T) {
	for _, wentBack := range []bool{false, true} {
		script(t, fair, func(w *world, a, b, c *bridge) {
			w.isolate(c)
			if putBack := b.keepMachine(); wentBack {
				w.save()
				putBack()
			}
			a.crash()
			b.crash()
			w.reconnect()
			b.start()
			w.never(time.Minute, "b was cleared on c's answer alone", func() bool { return b.status().Cleared })
		})
	}
}
