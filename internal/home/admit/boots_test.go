package admit

import (
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

const startMs = 1_800_000_000_000

// try offers one user's attempt to the leader, and reports whether it passes.
func (b *boots) try(boot uint64, beganMs, madeMs, nowMs int64) bool {
	return b.tryAlive(boot, beganMs, madeMs, 0, nowMs)
}

// tryAlive is try with a time at which the sender is proved to have run, or with 0.
func (b *boots) tryAlive(boot uint64, beganMs, madeMs, aliveMs, nowMs int64) bool {
	if aliveMs != 0 {
		aliveMs += startMs
	}
	send := &wire.Content{
		User: "bot", Channel: "club", Boot: boot, AgeMs: uint64(madeMs - beganMs), MadeMs: startMs + madeMs, ExpiresMs: startMs + madeMs + 15_000,
	}
	now, _ := chain.StampsIn(startMs + nowMs)
	if b.overtaken(&wire.Send{Content: send, AliveMs: aliveMs}, now).Decided() {
		return false
	}
	if seen, young := apply.BootOf(send, now); young {
		b.note(seen)
	}
	return true
}

func TestShortRunsDoNotStarveTheirUsersSlowDevice(t *testing.T) {
	const device, transitMs, jobEveryMs = 1, 2000, 100
	b := &boots{latest: newAccounts[runs]()}
	var jobs []int64
	madeMs, tries, saved := int64(0), 0, false
	for nowMs := int64(jobEveryMs); !saved; nowMs += jobEveryMs {
		if nowMs == madeMs+transitMs {
			if saved, madeMs, tries = b.try(device, -60_000, madeMs, nowMs), nowMs, tries+1; tries > 2 {
				t.Fatal("the device's repeat was turned away too")
			}
		}
		waiting := jobs[:0]
		for _, beganMs := range append(jobs, nowMs) {
			if !b.try(uint64(beganMs), beganMs, nowMs, nowMs) {
				waiting = append(waiting, beganMs)
			}
		}
		jobs = waiting
	}
	if len(jobs) > 0 {
		t.Errorf("%d jobs still wait after the device's post", len(jobs))
	}
}

func TestADeadRunsAttemptHoldsUpNoSuccessorAndLaterRunsOnlyForAWhile(t *testing.T) {
	b := &boots{latest: newAccounts[runs]()}
	if !b.try(2, 500, 500, 500) || b.try(1, -60_000, 0, 1000) || !b.try(2, 500, 1100, 1100) {
		t.Fatal("want the successor's sends saved, and the dead run's attempt turned away")
	}
	if b.try(1, -60_000, 0, 3900) || !b.try(3, 1200, 4000, 4000) {
		t.Error("a later run still waits for a repeat that is overdue")
	}
}

func TestASlowUploadHoldsUpNoLaterRunForLong(t *testing.T) {
	b := &boots{latest: newAccounts[runs]()}
	if !b.try(2, 500, 500, 500) || b.try(1, -60_000, 0, 8000) {
		t.Fatal("want the picture overtaken")
	}
	if !b.try(3, 8100, 12_100, 12_100) {
		t.Error("a new run has waited for over 4 s")
	}
}

func TestARunThatWasSeenToBeAheadIsJudgedByTheHomesTime(t *testing.T) {
	const aheadMs, beganMs = 2000, -60_000
	b := &boots{latest: newAccounts[runs]()}
	if !b.try(1, beganMs, aheadMs, 10) || !b.try(2, 500, 500, 510) {
		t.Fatal("want both runs' first sends saved")
	}
	for _, nowMs := range []int64{1000, 3000} {
		if b.try(1, beganMs, aheadMs+400, nowMs) {
			t.Errorf("at %d, an attempt from before the second run passed", nowMs)
		}
	}
	for name, sleptMs := range map[string]int64{"is still ahead": 0, "has slept": 2900} {
		if !b.try(1, beganMs+sleptMs, aheadMs+3010, 3030) {
			t.Errorf("the repeat of a run that lives and %s was turned away", name)
		}
	}
	if !b.try(3, 3100, 3100, 3110) || !b.try(1, beganMs-aheadMs, 3200, 3210) {
		t.Error("the repeat of a run whose time has been corrected was turned away")
	}
}

func TestALeapOfTheHomesTimeKeepsNoLiveRunOutForLong(t *testing.T) {
	const behindMs = 20_000
	b := &boots{latest: newAccounts[runs]()}
	b.try(1, behindMs, behindMs, 10)
	b.try(2, behindMs+500, behindMs+500, behindMs+510)
	for nowMs := int64(behindMs + 600); !b.try(1, behindMs, nowMs, nowMs); nowMs += 100 {
		if nowMs > behindMs+4000 {
			t.Fatal("its repeats are still turned away")
		}
	}
}

func TestAClockThatWasAheadLetsNoDeadRunsAttemptPass(t *testing.T) {
	b := &boots{latest: newAccounts[runs]()}
	if !b.tryAlive(2, 500, 500, 490, 500) {
		t.Fatal("the first attempt of a run was turned away")
	}
	// The dead run made this one at 400, by a clock that was 500 ahead.
	if b.tryAlive(1, 900, 900, 400, 1000) {
		t.Error("the dead run's attempt passed")
	}
	if !b.tryAlive(1, 900, 1510, 1000, 1020) {
		t.Error("the repeat of a run that lives was turned away")
	}
}

func TestRunsWhoseClocksWereAheadDoNotHideALaterOne(t *testing.T) {
	const aheadMs = 10_000
	b := &boots{latest: newAccounts[runs]()}
	if !b.tryAlive(1, aheadMs, aheadMs, 1, 10) || !b.tryAlive(2, aheadMs+100, aheadMs+100, 100, 110) || !b.tryAlive(3, 500, 500, 500, 510) {
		t.Fatal("the first attempt of a run was turned away")
	}
	if b.tryAlive(2, aheadMs+100, aheadMs+400, 400, 1000) {
		t.Error("an attempt from before the third run passed")
	}
}

func TestADeadRunsAttemptDoesNotPassARunThatIsTooOldToBeKnown(t *testing.T) {
	b := &boots{latest: newAccounts[runs]()}
	if !b.tryAlive(2, 500, 40_000, 40_000, 40_010) || b.tryAlive(1, 40_400, 40_400, 400, 41_000) {
		t.Error("want the successor's send saved, and the attempt that was held up for 40 s turned away")
	}
}

func TestASeatThatCatchesUpNoticesALeapWithinOneBatch(t *testing.T) {
	b := boots{latest: newAccounts[runs]()}
	entry := func(nowMs, cutoffMs int64) apply.Step {
		now, _ := chain.StampsIn(startMs + nowMs)
		cutoff, _ := chain.StampsIn(startMs + cutoffMs)
		return apply.Step{To: now, Cutoff: expiry.Cutoff{All: cutoff}}
	}
	learn := func(steps ...apply.Step) {
		last := steps[len(steps)-1]
		progress := &savepb.Progress{Index: b.index + uint64(len(steps)), Stamp: uint64(last.To), Cutoff: uint64(last.Cutoff.All)}
		b.learn(&apply.Changes{Steps: steps, Progress: progress})
	}
	learn(entry(40_000, 0))
	learn(entry(60_000, 0), entry(65_000, 25_000))
	if b.try(1, 0, 59_000, 70_000) {
		t.Error("an attempt from before the leap passed")
	}
	if !b.try(1, 0, 70_000, 70_000) {
		t.Error("its repeat was turned away")
	}
}
