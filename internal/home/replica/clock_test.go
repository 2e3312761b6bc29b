package replica

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
)

var dawn = time.Unix(1_900_000_000, 0)

// keeper leads seats whose wall clocks are all off alike, and saves a message at each step.
type keeper struct {
	clock
	t                    *testing.T
	real, off, retention time.Duration
	progress             *savepb.Progress
	kept                 []keptMessage
	// early and late are the most by which a message has missed its time.
	early, late time.Duration
}

type keptMessage struct {
	stamp uint64
	saved time.Duration
}

func (k *keeper) run(d, step time.Duration) {
	for end := k.real + d; k.real < end; {
		k.real += step
		wall := chain.StampAt(dawn.Add(k.real + k.off))
		k.samples[1] = sample{wall: wall, at: k.elapsed + step}
		k.advance(k.elapsed+step, wall, true)
		batch := new(savepb.Batch)
		if k.date(batch, Layout{Retention: k.retention}, k.retention, nil); batch.Stamp < k.progress.Stamp {
			k.t.Fatalf("group time went back at %v", k.real)
		}
		k.progress = &savepb.Progress{Stamp: batch.Stamp, Cutoff: max(k.progress.Cutoff, batch.Cutoff), Aged: batch.Aged, SlowSince: batch.SlowSince}
		k.progress.Lag, k.progress.LagSince = batch.Lag, batch.LagSince
		for k.kept = append(k.kept, keptMessage{batch.Stamp, k.real}); k.kept[0].stamp < k.progress.Cutoff; k.kept = k.kept[1:] {
			k.early = max(k.early, k.kept[0].saved+k.retention-k.real)
		}
		k.late = max(k.late, k.real-k.kept[0].saved-k.retention)
	}
}

func (k *keeper) restart(after time.Duration) {
	k.real, k.clock = k.real+after, clock{}
	k.passed(k.progress)
}

func TestWrongClocksAndOutages(t *testing.T) {
	wrongFor := func(off, lasting time.Duration, restart bool) func(*keeper) {
		return func(k *keeper) {
			if k.off = off; restart {
				k.restart(0)
			}
			k.run(lasting, time.Second)
			k.off = 0
		}
	}
	const slack = 2 * time.Minute
	for name, test := range map[string]struct {
		fault              func(*keeper)
		early, late, ahead time.Duration
	}{
		"a year ahead for a moment":      {wrongFor(year, 2*time.Second, false), 0, 0, 0},
		"a year ahead for hours":         {wrongFor(year, 8*time.Hour, false), 0, 0, 0},
		"a year ahead for half a day":    {wrongFor(year, 12*time.Hour, false), 4 * time.Hour, 12 * time.Hour, year},
		"a year ahead through a restart": {wrongFor(year, time.Hour, true), time.Hour, time.Hour, year},
		"a day ahead for an hour":        {wrongFor(day, time.Hour, false), time.Hour, day, 0},
		"a year behind for an hour":      {wrongFor(-year, time.Hour, false), time.Hour / 2, time.Hour, 0},
		"down for a night":               {func(k *keeper) { k.restart(8 * time.Hour) }, 0, 8 * time.Hour, 0},
	} {
		k := &keeper{t: t, retention: 3 * day, progress: new(savepb.Progress)}
		k.run(4*day, time.Minute)
		test.fault(k)
		k.run(doubtTime+2*time.Second, time.Second)
		if off := k.trusted.Time().Sub(dawn.Add(k.real)).Abs(); off > agreement {
			t.Errorf("%s: grants are then judged by a time that is off by %v", name, off)
		}
		k.run(7*day, time.Minute)
		if k.early > test.early+slack || k.late > test.late+slack {
			t.Errorf("%s: messages expired up to %v early and %v late", name, k.early, k.late)
		}
		k.late = 0
		if k.run(day, time.Minute); k.late > slack || k.now.Time().Sub(dawn.Add(k.real)).Abs() > test.ahead+agreement {
			t.Errorf("%s: a week later messages expire %v late, and group time is %v", name, k.late, k.now.Time())
		}
	}
}

// A seat may be elected before it has applied anything.
func TestANewLeaderTakesRetentionsTimeFromTheLog(t *testing.T) {
	k := &keeper{t: t, retention: 3 * day, progress: new(savepb.Progress)}
	k.run(time.Second, time.Second)
	k.off, k.clock = year, clock{}
	k.advance(time.Second, chain.StampAt(dawn.Add(year)), true)
	k.passed(k.progress)
	if k.run(time.Minute, time.Second); k.early > 0 {
		t.Errorf("messages expired %v early", k.early)
	}
}

func TestGroupTimeFollowsHostsThatHaveSlept(t *testing.T) {
	k := &keeper{t: t, progress: new(savepb.Progress)}
	k.run(time.Minute, time.Second)
	k.real += 8 * time.Hour
	if k.run(time.Minute, time.Second); !agree(k.now, chain.StampAt(dawn.Add(k.real))) {
		t.Errorf("group time is %v behind", dawn.Add(k.real).Sub(k.now.Time()))
	}
}

func TestAPostJustAfterTheHostsWakeIsKeptForTheWholeRetention(t *testing.T) {
	k := &keeper{t: t, retention: time.Hour, progress: new(savepb.Progress)}
	k.run(time.Minute, time.Second)
	k.real += 8 * time.Hour
	if k.run(3*time.Hour, time.Second); k.early > time.Second {
		t.Errorf("messages expired up to %v early", k.early)
	}
	k.late = 0
	if k.run(time.Minute, time.Second); k.late > 2*time.Second {
		t.Errorf("messages still expire %v late", k.late)
	}
}

func TestNoClocksExpireAMessageEarly(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		k := &keeper{t: t, retention: time.Hour, progress: new(savepb.Progress)}
		spans := rapid.SampledFrom([]time.Duration{0, 15 * time.Second, 20 * time.Minute, 50 * time.Minute, 3 * time.Hour})
		for range 8 {
			k.off = rapid.SampledFrom([]time.Duration{0, 0, -year, -day, -10 * time.Minute, 10 * time.Minute, day, year}).Draw(r, "off")
			switch rapid.IntRange(0, 4).Draw(r, "fault") {
			case 0:
				k.restart(spans.Draw(r, "down"))
			case 1:
				k.real += spans.Draw(r, "asleep")
			case 2:
				asleep := spans.Draw(r, "suspended")
				k.real += asleep
				k.wake(k.slept + span(asleep))
			case 3:
				k.waitForAQuorum(spans.Draw(r, "leaderless"))
			}
			k.run(spans.Draw(r, "running"), 5*time.Second)
		}
		if k.early > 10*time.Second {
			r.Fatalf("a message expired %v early", k.early)
		}
	})
}

func (k *keeper) waitForAQuorum(d time.Duration) {
	k.real += d
	k.advance(k.elapsed+d, chain.StampAt(dawn.Add(k.real+k.off)), false)
	k.passed(k.progress)
}

func TestAFollowerThatHasSleptTakesItsLeadersTimeAtOnce(t *testing.T) {
	before, after := chain.StampAt(dawn), chain.StampAt(dawn.Add(time.Hour))
	c := clock{trusted: before, now: before}
	if c.told(&savepb.Envelope{Stamp: uint64(after), Trusted: uint64(after)}); c.trusted != after {
		t.Errorf("it judges grants by a time that is %v behind", after.Time().Sub(c.trusted.Time()))
	}
}

// Package groupsim has the polls, and the clocks that are put right sooner.
func TestTwoClocksThatStayAheadAfterAStartLeaveNoTimeAheadBesideAFourthBridge(t *testing.T) {
	k := &keeper{t: t, progress: new(savepb.Progress)}
	k.run(time.Minute, time.Second)
	k.restart(0)
	k.off = 12 * time.Hour
	for range 12 {
		right := chain.StampAt(dawn.Add(k.real))
		k.samples[2] = sample{wall: right, at: k.elapsed}
		k.sampleOutsider(identity.Key{4}, right)
		k.run(clockPollTicks*TickInterval, time.Second)
	}
	if !agree(k.now, chain.StampAt(dawn.Add(k.real))) {
		t.Errorf("messages are stamped %v ahead", k.now.Time().Sub(dawn.Add(k.real)))
	}
}

// follow has a seat apply its leader's last entry, and hear from it.
func (k *keeper) follow(leader *keeper) {
	e := new(savepb.Envelope)
	leader.tell(1, e)
	k.told(e)
	k.progress, k.kept = leader.progress, leader.kept
	k.passed(k.progress)
}

// While it was cut off its own times ran at full speed, and the leader's at half.
func TestASeatThatWasCutOffExpiresNothingEarlyWhenItLeads(t *testing.T) {
	leader := &keeper{t: t, retention: time.Hour, progress: new(savepb.Progress)}
	leader.run(time.Minute, time.Second)
	next := *leader
	leader.off = -day
	leader.run(30*time.Minute, time.Second)
	next.waitForAQuorum(30 * time.Minute)
	next.follow(leader)
	if next.run(2*time.Hour, time.Second); next.early > 10*time.Second {
		t.Errorf("messages expired up to %v early", next.early)
	}
}

func TestASeatThatIsElectedBeforeItHasAppliedExpiresNothingEarly(t *testing.T) {
	k := &keeper{t: t, retention: time.Hour, progress: new(savepb.Progress)}
	k.run(time.Minute, time.Second)
	applied := k.progress
	k.run(20*time.Minute, time.Second)
	k.off, k.clock = -year, clock{}
	k.passed(applied)
	k.samples[1] = sample{wall: chain.StampAt(dawn.Add(k.real + k.off))}
	k.advance(0, k.samples[1].wall, true)
	k.passed(k.progress)
	if k.run(2*time.Hour, time.Second); k.early > 10*time.Second {
		t.Errorf("messages expired up to %v early", k.early)
	}
}

func TestAnEnvelopeFromBeforeASleepDoesNotLetALeaderDateMessages(t *testing.T) {
	k := &keeper{t: t, progress: new(savepb.Progress)}
	k.run(time.Minute, time.Second)
	old := &savepb.Envelope{Wall: uint64(k.wall)}
	k.real += time.Hour
	k.wake(span(time.Hour))
	k.advance(k.elapsed, chain.StampAt(dawn.Add(k.real)), true)
	k.sample(1, old)
	if k.advance(k.elapsed, k.wall, true); !k.unsure() {
		t.Errorf("it would date them %v early", k.wall.Time().Sub(k.now.Time()))
	}
	if k.run(time.Millisecond, time.Millisecond); k.unsure() || !agree(k.now, k.wall) {
		t.Error("a new envelope did not give it the time")
	}
}

// A seat that thaws reads what its leader sent long ago, and may hear no more from it.
func TestALateEnvelopeDoesNotPutTheNextLeadersTimeBack(t *testing.T) {
	for _, frozen := range []time.Duration{4 * time.Second, time.Hour} {
		leader := &keeper{t: t, progress: new(savepb.Progress)}
		leader.run(time.Minute, time.Second)
		next, late := *leader, new(savepb.Envelope)
		leader.tell(1, late)
		next.waitForAQuorum(frozen)
		next.told(late)
		next.run(time.Millisecond, time.Millisecond)
		if !agree(next.now, next.wall) || !agree(next.trusted, next.wall) {
			t.Errorf("after %v, messages are dated %v early, and grants judged by a time %v behind",
				frozen, next.wall.Time().Sub(next.now.Time()), next.wall.Time().Sub(next.trusted.Time()))
		}
	}
}

func TestAFollowerWhoseClockIsAheadGoesBackWithItsLeader(t *testing.T) {
	right, ahead := chain.StampAt(dawn), chain.StampAt(dawn.Add(time.Hour))
	leader := clock{wall: right, trusted: right, now: right, running: true}
	follower := clock{wall: ahead, trusted: ahead, now: ahead, running: true}
	e := new(savepb.Envelope)
	follower.tell(0, e)
	leader.sample(1, e)
	leader.tell(1, e)
	if follower.told(e); follower.trusted != right || follower.now != right {
		t.Errorf("it trusts %v, and group time is %v", follower.trusted.Time(), follower.now.Time())
	}
}

func TestASeatThatAppliesAnEntryLateDoesNotSetRetentionBack(t *testing.T) {
	k := &keeper{t: t, retention: time.Hour, progress: new(savepb.Progress)}
	for range 20 {
		k.run(time.Minute, time.Second)
		const quiet = 25 * time.Second
		k.real += quiet
		k.samples[1] = sample{wall: chain.StampAt(dawn.Add(k.real)), at: k.elapsed + quiet}
		k.advance(k.elapsed+quiet, k.samples[1].wall, true)
		leader := *k
		k.clock = clock{}
		k.follow(&leader)
	}
	if k.run(2*time.Hour, time.Second); k.late > 2*time.Second || k.early > 0 {
		t.Errorf("messages expired up to %v late and %v early", k.late, k.early)
	}
}
