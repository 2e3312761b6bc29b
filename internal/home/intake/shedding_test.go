package intake

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// crowdFor has 200 links a second each make a request, and returns how many pass and the longest hint.
func crowdFor(s *Shedding, from, span time.Duration, congested bool) (passed int, hint time.Duration) {
	for now := from; now < from+span; now += 5 * time.Millisecond {
		s.SetCongested(now, congested)
		if refusal := s.Judge(now, new(Pass)); refusal == nil {
			passed++
		} else if refusal.Code == wire.Code_CODE_OVERLOADED {
			hint = max(hint, refusal.Retry())
		}
	}
	return passed, hint
}

func TestOnlyACongestedBridgeShedsACrowd(t *testing.T) {
	var s Shedding
	if passed, _ := crowdFor(&s, 0, 10*time.Second, false); passed != 2000 {
		t.Errorf("with room, %d of 2,000 passed", passed)
	}
	passed, early := crowdFor(&s, 10*time.Second, 2*time.Second, true)
	if passed < passBurst || passed > passBurst+2*passRate || early < leastShedHint {
		t.Errorf("in a congestion's first 2 s, %d passed and the longest hint was %v", passed, early)
	}
	passed, late := crowdFor(&s, 12*time.Second, 30*time.Second, true)
	if passed < 29*passRate || passed > 31*passRate || late < longestShedHint {
		t.Errorf("in the next 30 s, %d passed and the longest hint was %v", passed, late)
	}
	if passed, _ := crowdFor(&s, 42*time.Second, time.Second, false); passed != 200 {
		t.Errorf("afterwards, %d of 200 passed", passed)
	}
}

func TestAFewLinksAreNeverShed(t *testing.T) {
	var s Shedding
	var passes [passRate]Pass
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		s.SetCongested(now, true)
		if refusal := s.Judge(now, &passes[now.Milliseconds()%passRate]); refusal != nil {
			t.Fatalf("after %v: %v", now, refusal)
		}
	}
}
