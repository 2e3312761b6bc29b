package uplink

import (
	"testing"
	"time"
)

func TestDialsOfADeadSeatDoNotDelayALaterFailover(t *testing.T) {
	for seed := range uint64(100) {
		s := newStage(seed)
		s.uplink.SetMap(0, s.netmap)
		s.wait(6 * time.Second)
		s.do(t, []string{"dead", "C"})
		s.do(t, []string{"stale", "A,B"})
		s.wait(18 * time.Second)
		if dials := s.uplink.Tally.DialsThirdSeat; dials <= searchBurst || dials > searchBurst+2 {
			t.Fatalf("seed %d: %d dials of the dead seat, which should have used up the budget and kept to it", seed, dials)
		}
		s.do(t, []string{"well", "A,B,C"})
		s.wait(time.Second)
		s.do(t, []string{"frozen", "A,B"})
		s.wait(3500 * time.Millisecond)
		if primary, _ := s.uplink.Bridges(); s.letter(primary) != "C" {
			t.Errorf("seed %d: its primary is still %q", seed, s.letter(primary))
		}
	}
}
