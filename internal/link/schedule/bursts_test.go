package schedule

import (
	"testing"
	"time"
)

// Anyone can look like a crowd, since the door sees no grant. That must not keep others waiting for longer than one crowd does.
func TestRepeatedCrowdsHoldALoneCallerForOneSpreadAtMost(t *testing.T) {
	const slack = 300 * ms
	for name, c := range map[string]struct {
		crowd, lone Class
		longest     time.Duration
	}{
		"a failover": {Returning, Failover, slack},
		"a newcomer": {Returning, Newcomer, slack},
		"a returner": {Returning, Returning, spreadTime + slack},
		"a phone":    {Web, Web, spreadTime + slack},
	} {
		for _, size := range []int{70, 400} {
			s, longest := New(ForThreads(3)), time.Duration(0)
			var lone *Job
			for now := time.Duration(0); now < time.Minute; now += reviewEvery {
				if len(s.queues[c.crowd]) == 0 {
					s.Take(now)
					addCallers(s, now, Failover, 2*manySenders)
					addCallers(s, now, c.crowd, size)
					lone = Handshake(c.lone, nil)
					s.Add(now, lone)
				}
				s.Review(now, 0)
				if s.Take(now); lone.place > 0 {
					longest = max(longest, now-lone.addedAt)
				}
			}
			if t.Logf("%s waited %v beside crowds of %d", name, longest, size); longest > c.longest {
				t.Errorf("%s waited over %v", name, c.longest)
			}
		}
	}
}

func addCallers(s *Scheduler, now time.Duration, class Class, count int) {
	for range count {
		s.Add(now, Handshake(class, nil))
	}
}
