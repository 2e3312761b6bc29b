package group

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
)

// lagProbe times how long a goroutine that is ready waits for a processor.
type lagProbe struct {
	// due is when the probe's current or next wait begins.
	due  atomic.Pointer[time.Time]
	last atomic.Int64
}

func startLagProbe(done <-chan struct{}) *lagProbe {
	p := new(lagProbe)
	p.due.Store(new(time.Now()))
	go p.run(done)
	return p
}

// run wakes once a tick and goes to the back of the scheduler's queue, where a link's reader also
// starts. Both the waking and the queue can be slow.
func (p *lagProbe) run(done <-chan struct{}) {
	for {
		runtime.Gosched()
		p.last.Store(int64(time.Since(*p.due.Load())))
		due := time.Now().Add(replica.TickInterval)
		p.due.Store(&due)
		select {
		case <-done:
			return
		case <-time.After(time.Until(due)):
		}
	}
}

// lag returns the last wait, or the one under way if that is longer already.
func (p *lagProbe) lag() time.Duration {
	return max(time.Since(*p.due.Load()), time.Duration(p.last.Load()))
}
