package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestStandbysAreNotDialledWhileBothOtherSeatsAreFull(t *testing.T) {
	for _, bothFull := range []bool{true, false} {
		s := calmSeat()
		for began := s.now; s.now < began+3*time.Second; s.wait(censusEvery + 1) {
			if s.now < began+time.Second {
				s.beats, s.allowed = 0, 0
			}
			s.Census(s.now, "b", &wire.Census{Members: fullSeat, Full: true, AtEase: true})
			s.Census(s.now, "c", &wire.Census{Members: fullSeat, Full: bothFull, AtEase: true})
		}
		if held := s.allowed < s.beats/50; held != bothFull {
			t.Errorf("both full %v: %d of %d beats allowed a standby", bothFull, s.allowed, s.beats)
		}
	}
}
