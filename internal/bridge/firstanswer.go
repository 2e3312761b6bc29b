package bridge

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// lingerTime is how long a first answer waits for more of the requests that a peer sent together.
	lingerTime = 5 * time.Millisecond
	// longestGather covers a read's way to a home in another region, and a quorum's word there.
	longestGather = 200 * time.Millisecond
)

// corker is a link whose frames can gather.
type corker interface {
	Cork()
	Uncork()
}

// firstAnswer gathers all that answers a return or a failover into one write: the Welcome, the joined
// channels' messages, and the first part of a read. Its zero value gathers nothing.
type firstAnswer struct {
	gathering atomic.Bool

	mu      sync.Mutex
	timer   *time.Timer
	until   time.Time
	reading bool
}

func (a *firstAnswer) begin(link corker) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.gathering.Load() {
		return
	}
	link.Cork()
	a.gathering.Store(true)
	a.until, a.reading = time.Now().Add(longestGather), false
	a.timer = time.AfterFunc(longestGather, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.gathering.Store(false)
		link.Uncork()
	})
}

// asked keeps the answer back while a request is worked on, however long that waits for the bridge's lock.
func (a *firstAnswer) asked(frame *wire.Frame) {
	a.reschedule(func() time.Duration {
		if frame.GetSend() != nil {
			// Its ack waits for nothing.
			a.until = time.Time{}
		}
		a.reading = a.reading || frame.GetRead() != nil
		return longestGather
	})
}

// served follows each request.
func (a *firstAnswer) served() {
	a.reschedule(func() time.Duration {
		if a.reading {
			return longestGather
		}
		return lingerTime
	})
}

// complete follows a read's first write.
func (a *firstAnswer) complete() {
	a.reschedule(func() time.Duration {
		a.until = time.Time{}
		return 0
	})
}

// reschedule runs wait under the lock.
func (a *firstAnswer) reschedule(wait func() time.Duration) {
	if a.gathering.Load() {
		a.mu.Lock()
		defer a.mu.Unlock()
		wanted := wait()
		a.timer.Reset(min(wanted, time.Until(a.until)))
	}
}
