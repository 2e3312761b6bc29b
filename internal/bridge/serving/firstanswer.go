package serving

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// lingerTime is how long a first answer waits for more of the requests that a peer sent together.
	lingerTime = 5 * time.Millisecond
	// longestGather covers a read's way to a home in another region, a quorum's word there, and the fetch of a page.
	longestGather = 450 * time.Millisecond
	// hurriedGather is for a failover, and for a peer that has posts.
	hurriedGather = 200 * time.Millisecond
	// gatheredPageBytes are less than a read may send before it needs a word from its reader.
	gatheredPageBytes = 16 << 10
)

// corker is a link whose frames can gather.
type corker interface {
	Cork()
	Uncork()
}

// firstAnswer gathers all that answers a return or a failover into one write: the Welcome, the joined
// channels' messages, and a small read or the first part of a large one. Its zero value gathers nothing.
type firstAnswer struct {
	gathering atomic.Bool
	// holdsPosts is set if its peer's posts may be waiting for it. It then waits for no read, which far homes make slow.
	holdsPosts bool

	mu        sync.Mutex
	timer     *time.Timer
	until     time.Time
	reading   bool
	pageBytes int
}

func (a *firstAnswer) begin(link corker, longest time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.gathering.Load() {
		return
	}
	link.Cork()
	a.gathering.Store(true)
	a.until, a.reading = time.Now().Add(longest), false
	a.timer = time.AfterFunc(longest, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.gathering.Store(false)
		a.timer = nil
		link.Uncork()
	})
}

// beginForSender comes before the link is served.
func (a *firstAnswer) beginForSender(link corker) {
	a.holdsPosts = true
	a.begin(link, hurriedGather)
}

// asked keeps the answer back while a request is worked on, however long that waits for the bridge's lock.
func (a *firstAnswer) asked(frame *wire.Frame) {
	a.reschedule(func() time.Duration {
		a.reading = !a.holdsPosts && (a.reading || frame.GetRead() != nil || frame.GetJoin().GetConfirm() != 0)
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

// wrote follows each write of a read. Spans and a few pages wait for the rest, which may have to be fetched.
func (a *firstAnswer) wrote(messages []wire.Message) {
	a.reschedule(func() time.Duration {
		for _, message := range messages {
			frame := wire.Wrap(message)
			page := frame.GetPage()
			if a.pageBytes += page.SizeVT() + int(page.GetRecordBytes()); frame.GetReadEnd() != nil || len(page.GetSlice()) > 0 || a.pageBytes >= gatheredPageBytes {
				a.until = time.Time{}
			}
		}
		return longestGather
	})
}

// complete follows a join's confirmation, or precedes a request that may be held.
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
		if wanted := wait(); a.timer != nil {
			a.timer.Reset(min(wanted, time.Until(a.until)))
		}
	}
}
