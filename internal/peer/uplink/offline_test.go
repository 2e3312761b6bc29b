package uplink

import (
	"testing"
	"time"
)

// Between two networks a device has no route, so its old links are silent and its dials fail at once.
func TestALonePeerIsBackWithinThreeSecondsOfHavingNoRoute(t *testing.T) {
	slowest, mostDials := time.Duration(0), 0.0
	for seed := range uint64(300) {
		s := newStage(seed)
		s.uplink.SetMap(0, s.netmap)
		s.wait(6*time.Second + time.Duration(seed%16)*100*time.Millisecond)
		s.do(t, []string{"unreachable", "A,B,C,seed"})
		s.do(t, []string{"dead", "A,B,C,seed"})
		before, cut := len(s.links), time.Duration(3000+100*seed)*time.Millisecond
		s.wait(cut)
		mostDials = max(mostDials, float64(len(s.links)-before)/cut.Seconds())
		s.do(t, []string{"well", "A,B,C,seed"})
		healed := s.now
		for s.now < healed+time.Minute && (!s.uplink.Answering() || s.links[s.uplink.primary.link-1].cut) {
			s.wait(stageRTT)
		}
		slowest = max(slowest, s.now-healed)
	}
	if slowest > 3*time.Second+3*stageRTT || mostDials > 4 {
		t.Errorf("it took up to %v, and made up to %.1f dials a second", slowest, mostDials)
	}
}
