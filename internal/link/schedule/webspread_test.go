package schedule

import (
	"testing"
	"time"
)

func TestACrowdOfPhonesStandsStillOnlyForItsSenders(t *testing.T) {
	const crowd, never = 300, time.Hour
	for name, test := range map[string]struct {
		senders        int
		lostAt         time.Duration
		firstAt, allBy time.Duration
	}{
		"a return":                     {30, never, webSendersTime, spreadTime + time.Second},
		"a cold start":                 {2, never, 0, 2 * time.Second},
		"a failover":                   {30, 0, 0, 2 * time.Second},
		"a failover that is seen late": {30, time.Second, time.Second, 3 * time.Second},
	} {
		s, left, firstAt := New(ForThreads(3)), crowd, never
		for range test.senders {
			s.Add(0, Handshake(Failover, nil))
		}
		for range crowd {
			s.Add(0, Handshake(Web, nil))
		}
		for now := time.Duration(0); now < test.allBy; now += reviewEvery {
			if now == test.lostAt {
				s.NoteLostSeat(now)
			}
			if s.Review(now, 0); now < test.firstAt && s.merging() {
				t.Fatalf("%s: pushes wait at %v, for a crowd that stands still", name, now)
			}
			for _, job := range s.Take(now) {
				if job.class == Web {
					left, firstAt = left-1, min(firstAt, now)
				}
			}
		}
		if left > 0 || firstAt < test.firstAt || firstAt > test.firstAt+100*time.Millisecond {
			t.Errorf("%s: the first was let in at %v, and %d are left", name, firstAt, left)
		}
	}
}
