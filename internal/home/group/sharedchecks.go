package group

import (
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// checkGap is the least time between the quorum checks of one seat's patient reads. A check takes six packets.
const checkGap = 100 * time.Millisecond

// sharedChecks lets patient reads share quorum checks.
type sharedChecks struct {
	mu sync.Mutex
	// byShard has each one's latest, which may be yet to begin.
	byShard map[uint32]*sharedCheck
}

type sharedCheck struct {
	seat     *seat
	beginsAt time.Time
	done     chan struct{}

	confirmation Confirmation
	problem      *wire.Problem
}

// next returns a check that begins after the call.
func (cs *sharedChecks) next(s *seat) *sharedCheck {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	now, last := time.Now(), cs.byShard[s.shard]
	if last != nil && last.seat == s && now.Before(last.beginsAt) {
		return last
	}
	check := &sharedCheck{seat: s, beginsAt: now, done: make(chan struct{})}
	if cs.byShard == nil {
		cs.byShard = map[uint32]*sharedCheck{}
	} else if last != nil && now.Sub(last.beginsAt) < checkGap {
		check.beginsAt = last.beginsAt.Add(checkGap)
	}
	cs.byShard[s.shard] = check
	time.AfterFunc(check.beginsAt.Sub(now), func() {
		s.wait(waiter{limit: confirmTime, done: func(c Confirmation, problem *wire.Problem) {
			check.confirmation, check.problem = c, problem
			close(check.done)
		}})
	})
	return check
}

// confirmRead waits until the seat has all that was acknowledged before the call.
func (s *seat) confirmRead(ctx context.Context, patient bool) (Confirmation, *wire.Problem) {
	if !patient {
		return s.await(ctx, 0, confirmTime)
	}
	check := s.host.sharedChecks.next(s)
	select {
	case <-check.done:
		return check.confirmation, check.problem
	case <-ctx.Done():
		return Confirmation{}, unavailable("the read was given up: %v", ctx.Err())
	}
}
