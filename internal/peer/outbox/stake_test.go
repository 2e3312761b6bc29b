package outbox

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// offer posts many sends at once, and returns how many are taken on.
func (r *rig) offer(channel string, sends int) (taken int) {
	for range sends {
		if *r.post(channel) == nil {
			taken++
		}
	}
	return taken
}

func TestAPeerStakesLittleOnAStrainedHome(t *testing.T) {
	for perSecond, most := range map[int]int{10: 10, 200: 80} {
		r := strainedRig(func(*rig) {})
		for r.pass(time.Second); r.now < 3*time.Second; r.pass(time.Second / time.Duration(perSecond)) {
			outcome := r.post("a")
			if r.Ack(r.now, &wire.Ack{Attempt: r.last().Attempt}); (*outcome).Problem != nil {
				t.Fatalf("at %d a second, a send that the home would save came to %v", perSecond, *outcome)
			}
		}
		if taken := r.offer("a", 1000); taken > most || taken < most/2 {
			t.Errorf("a home that saves %d a second was left %d at once", perSecond, taken)
		}
		if taken := r.offer("b", 1000); taken != 1000 {
			t.Errorf("another home's burst was cut to %d", taken)
		}
	}
}

func TestABurstIsTakenAgainOnceAStrainHasPassed(t *testing.T) {
	r := strainedRig(func(*rig) {})
	r.pass(time.Second + slowTime)
	if taken := r.offer("a", 1000); taken != 1000 {
		t.Errorf("the burst was cut to %d", taken)
	}
}

func TestAStrainDoesNotPassWhileTheHomeIsSilent(t *testing.T) {
	r, taken := strainedRig(func(*rig) {}), 0
	for r.pass(time.Second + slowTime); r.now < 4*time.Second+slowTime; r.pass(10 * time.Millisecond) {
		taken += r.offer("a", 8)
	}
	if taken > 400 {
		t.Errorf("in 3 s of silence, %d sends were taken on", taken)
	}
}
