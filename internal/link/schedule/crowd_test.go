package schedule

import (
	"testing"
	"time"
)

func TestACrowdIsLetInAsFastAsTheProcessorAllowsAndItsSendersFirst(t *testing.T) {
	const crowd, senders = 2000, 200
	for _, class := range []Class{Web, Returning} {
		h := newHost(0, 2*ms)
		h.handshakeTime = ms
		h.call(class, crowd)
		h.call(Failover, senders)
		early := h.run(time.Second)
		if early.served[Failover] != senders {
			t.Errorf("class %d: %d of %d senders were let in within a second", class, early.served[Failover], senders)
		}
		// The handshakes alone take 2.2 s.
		rest := h.run(2500 * ms)
		if served := early.served[class] + rest.served[class]; served != crowd || rest.processorQueue > 3*processorTarget {
			t.Errorf("class %d: %d of %d were let in, behind a queue of up to %v", class, served, crowd, rest.processorQueue)
		}
	}
}

// Anyone can look like a crowd, since the door sees no grant. That must not keep others waiting for longer than one crowd does.
func TestACallerWaitsOnlyForThoseWhoCameBeforeItInItsOwnLine(t *testing.T) {
	const perSecond, size, slack = 400, 200, 100 * ms
	for name, c := range map[string]struct {
		crowd, lone Class
		longest     time.Duration
	}{
		"a failover": {Returning, Failover, slack},
		"a newcomer": {Returning, Newcomer, slack},
		"a returner": {Returning, Returning, slack + 3*size*time.Second/perSecond},
		"a phone":    {Web, Web, slack + 2*size*time.Second/perSecond},
	} {
		s, lone := New(Fixed(perSecond, 4)), Handshake(c.lone, nil)
		addCallers(s, 0, c.crowd, size)
		s.Add(0, lone)
		for now := reviewEvery; now <= c.longest; now += reviewEvery {
			addCallers(s, now, c.crowd, 10)
			s.Review(now, 0)
			s.Take(now)
		}
		if lone.place > 0 {
			t.Errorf("%s waited over %v", name, c.longest)
		}
	}
}

func addCallers(s *Scheduler, now time.Duration, class Class, count int) {
	for range count {
		s.Add(now, Handshake(class, nil))
	}
}
