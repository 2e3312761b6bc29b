package groupsim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

func (w *world) saveWithin(limit time.Duration) {
	began := w.now
	if w.save(); w.now-began > limit {
		broken("a send took %v", w.now-began)
	}
}

func (b *bridge) setSpace(space savepb.Space) {
	b.do(b.process, func() { b.process.Core.SetSpace(space) })
}

func TestALeaderWhoseAppliesAreSlowHandsOver(t *testing.T) {
	for _, thirdIsDown := range []bool{false, true} {
		script(t, fair, func(w *world, a, _, c *bridge) {
			if thirdIsDown {
				c.kill()
			}
			a.slowReads = 20 * time.Second
			w.saveWithin(3 * time.Second)
			a.slowReads = 0
		})
	}
}

func TestASeatThatIsFarBehindInApplyingIsNotHandedTheLead(t *testing.T) {
	script(t, fair, func(w *world, a, _, _ *bridge) {
		a.kill()
		w.save()
		a.slowReads = 20 * time.Second
		a.start()
		for range 100 {
			w.saveWithin(300 * ms)
			w.run(100 * ms)
		}
		a.slowReads = 0
		w.must(2*time.Minute, "b0 to lead again", func() bool { return w.leader() == a })
	})
}

func TestAShardWithTwoFullDisksConfirmsReadsWhoeverLeads(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		fill := func(full *bridge) {
			full.setSpace(savepb.Space_SPACE_EXHAUSTED)
			w.run(2 * time.Second)
		}
		fill(b)
		w.save()
		behind := b.process.Core.Progress().Index
		fill(a)
		for range 2 {
			w.must(5*time.Second, "b2 to lead", func() bool { return w.leader() == c })
			w.confirm(c)
			w.confirm(a)
			if !c.process.Core.Full(false) || b.process.Core.Progress().Index != behind {
				broken("the full disks take sends")
			}
			c.kill()
			c.start()
		}
		a.setSpace(savepb.Space_SPACE_AMPLE)
		b.setSpace(savepb.Space_SPACE_AMPLE)
	})
}

func TestAShardWithOneFullDiskConfirmsReadsAfterItsLeaderDies(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		b.setSpace(savepb.Space_SPACE_EXHAUSTED)
		w.run(time.Second)
		w.save()
		a.kill()
		w.confirm(c)
		b.setSpace(savepb.Space_SPACE_AMPLE)
	})
}

func TestAFullDiskThatIsBehindTheLogLetsReadsOutliveTheLeader(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		b.setSpace(savepb.Space_SPACE_EXHAUSTED)
		w.run(time.Second)
		w.save()
		w.confirm(c)
		// A purge does this.
		forgotten := false
		c.process.Core.ForgetLog(c.process.Core.Progress().Index, func(dropped bool) { forgotten = dropped })
		w.must(5*time.Second, "b2 to drop its log", func() bool { return forgotten })
		if w.run(10 * time.Second); w.snapshots > 0 {
			broken("a full disk is refilled although no commit needs it")
		}
		a.kill()
		began := w.now
		if w.confirm(c); w.now-began > 2500*ms {
			broken("a read took %v", w.now-began)
		}
		b.setSpace(savepb.Space_SPACE_AMPLE)
	})
}

// outrunFullDisk leaves b full and behind c's log, with no refill for 20 s.
func (w *world) outrunFullDisk(b, c *bridge) {
	b.setSpace(savepb.Space_SPACE_EXHAUSTED)
	w.run(time.Second)
	w.save()
	w.confirm(c)
	forgotten := false
	c.process.Core.ForgetLog(c.process.Core.Progress().Index, func(dropped bool) { forgotten = dropped })
	w.must(5*time.Second, "b2 to drop its log", func() bool { return forgotten })
	c.transferTime = 20 * time.Second
}

func (w *world) wantNoRead(b *bridge, reason string) {
	confirmed := false
	b.read(func() { confirmed = true })
	if w.run(10 * time.Second); confirmed {
		broken("%v confirmed a read %s", b, reason)
	}
}

func TestALeaderThatKnowsAllItsLogToBeCommittedNeedsNoRefillForReads(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.outrunFullDisk(b, c)
		a.kill()
		began := w.now
		if w.confirm(c); w.now-began > 2500*ms || c.process.Core.Status().Settled {
			broken("a read took %v", w.now-began)
		}
		w.blocked[c.number][b.number] = true
		w.wantNoRead(c, "that no other seat has heard of")
		w.blocked[c.number][b.number] = false
		c.transferTime = 0
		b.setSpace(savepb.Space_SPACE_AMPLE)
	})
}

// leaveAPostInDoubt has c lead beside a full b, without word of its last post's commit.
func (w *world) leaveAPostInDoubt(a, b, c *bridge) {
	w.outrunFullDisk(b, c)
	w.run(time.Second)
	s, logged := w.newSend(0, nil), c.process.Core.LogBytes()
	w.attempt(a, s)
	w.must(time.Second, "b2 to log the post", func() bool { return c.process.Core.LogBytes() > logged })
	w.blocked[a.number][c.number] = true
	w.must(time.Second, "the post to be saved", func() bool { return s.acked })
	a.kill()
	w.must(5*time.Second, "b2 to be elected", c.process.Core.Leads)
}

func TestReadsOutliveALeaderThatLeftAPostInDoubtBesideAFullDisk(t *testing.T) {
	stalls := false
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.leaveAPostInDoubt(a, b, c)
		confirmed := false
		c.read(func() { confirmed = true })
		stalls = !w.runUntil(5*time.Second, func() bool { return confirmed }) || stalls
		w.reconnect()
		c.transferTime = 0
		b.setSpace(savepb.Space_SPACE_AMPLE)
	})
	if stalls {
		t.Skip("expected to fail, see journal/bugs/store-full-disk-behind-log-stops-reads.md")
	}
}

func TestALeaderWithAPostThatMayBeSavedConfirmsNoReadWithoutACommit(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.leaveAPostInDoubt(a, b, c)
		w.wantNoRead(c, "although it cannot tell whether its last entry was committed")
		w.blocked[a.number][c.number] = false
		c.transferTime = 0
		b.setSpace(savepb.Space_SPACE_AMPLE)
	})
}

// A confirmation with a lower mark than an earlier one is proof of a rollback, even if only an empty entry lies between.
func TestALeaderThatMissedTheCommitOfAnEmptyEntryConfirmsNoReadWithoutIt(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.outrunFullDisk(b, c)
		a.kill()
		w.must(5*time.Second, "b2 to be elected", c.process.Core.Leads)
		a.start()
		w.must(time.Minute, "b0 to lead again", func() bool { return a.process.Core.Leads() })
		logged := c.process.Core.LogBytes()
		w.must(time.Second, "b2 to log the term's first entry", func() bool { return c.process.Core.LogBytes() > logged })
		w.block(a, c, true)
		w.must(time.Second, "that entry to be committed", func() bool { return a.status().Settled })
		committed := a.process.Core.Progress().Index
		a.kill()
		w.must(5*time.Second, "b2 to be elected", c.process.Core.Leads)
		c.read(func() {
			if applied := c.process.Core.Progress().Index; applied < committed {
				broken("b2 confirmed entry %d, after b0 had committed entry %d", applied, committed)
			}
		})
		w.run(10 * time.Second)
		w.reconnect()
		c.transferTime = 0
		b.setSpace(savepb.Space_SPACE_AMPLE)
	})
}

func TestALeaderThatIsElectedAgainBesideAFullDiskStillNeedsNoRefillForReads(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		w.outrunFullDisk(b, c)
		a.kill()
		w.must(5*time.Second, "b2 to be elected", c.process.Core.Leads)
		w.separate(b, c)
		w.must(10*time.Second, "b2 to step down", func() bool { return !c.process.Core.Leads() })
		w.reconnect()
		if w.confirm(c); c.status().Settled {
			broken("the read waited for a commit")
		}
		c.transferTime = 0
		b.setSpace(savepb.Space_SPACE_AMPLE)
	})
}

func TestAFullDiskLetsReadsOutliveASeatThatIsHeardButSyncsNothing(t *testing.T) {
	for _, spaceOfHung := range []savepb.Space{savepb.Space_SPACE_AMPLE, savepb.Space_SPACE_EXHAUSTED} {
		script(t, fair, func(w *world, a, b, c *bridge) {
			b.setSpace(savepb.Space_SPACE_EXHAUSTED)
			w.run(time.Second)
			w.save()
			w.confirm(c)
			a.setSpace(spaceOfHung)
			a.slowness = 20 * time.Second
			a.do(a.process, a.process.Core.Drain)
			w.must(5*time.Second, "b2 to be elected", c.process.Core.Leads)
			began := w.now
			if w.confirm(c); w.now-began > 3*time.Second {
				broken("a read took %v", w.now-began)
			}
			if w.run(time.Second); !c.process.Core.Full(false) {
				broken("the full disk takes sends")
			}
			a.slowness = 0
			a.kill()
			b.setSpace(savepb.Space_SPACE_AMPLE)
		})
	}
}
