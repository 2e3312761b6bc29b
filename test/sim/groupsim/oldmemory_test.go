package groupsim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/test/sim/seat"
)

// keepMemory snapshots a running host, and returns the function that resumes it from there. Its wall clock is then right, and
// its monotonic one too if the hypervisor sees to that. A process cannot be copied, so the host goes on with a new one meanwhile.
func (b *bridge) keepMemory(monotonicIsSet bool) (resume func()) {
	p, disk, mark, takenAt := b.process, b.disk, b.mark, b.now
	b.process, b.disk = nil, &seat.Disk{Images: []seat.Image{disk.Now()}, Witnessed: disk.Witnessed}
	b.start()
	return func() {
		b.process, b.disk, b.mark = p, disk, mark
		b.suspect, b.damaged, b.damagedAt = true, true, b.now
		if !monotonicIsSet {
			b.unnoticed += b.now - takenAt
		}
	}
}

func TestHostsThatResumeWithOldMemoryCallTheRoll(t *testing.T) {
	for monotonicIsSet, age := range map[bool]time.Duration{false: 3 * time.Second, true: 31 * time.Second} {
		script(t, fair, func(w *world, a, _, _ *bridge) {
			for _, b := range w.seated() {
				b.process.frozen = true
			}
			// The frozen processes now hold all their events.
			w.run(200 * ms)
			var resumes []func()
			for _, b := range w.seated() {
				resumes = append(resumes, b.keepMemory(monotonicIsSet))
			}
			w.save()
			w.leader().feed(w.bridges[3])
			w.run(age)
			for _, resume := range resumes {
				resume()
			}
			w.carryOver(a)
			w.calm()
			w.never(5*time.Second, "a seat is cleared", w.anyCleared)
			w.wantOperator(hostsWentBack, 0)
		})
	}
}

func TestAJumpOfOneClockCostsAnElectionAndASmallStepNothing(t *testing.T) {
	script(t, fair, func(w *world, a, _, _ *bridge) {
		for _, a.skew = range []time.Duration{1500 * ms, -time.Hour} {
			w.never(time.Second, "a has lost the lead", func() bool { return w.leader() != a })
		}
		a.skew = 0
		w.must(200*ms, "a to call the roll", func() bool { return !a.status().Cleared })
		w.must(time.Second, "a leader", func() bool { return w.hasLeader() && a.status().Cleared })
	})
}
