package history

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// creditTime is how long a read may hold its place without taking a page.
const creditTime = 30 * time.Second

var errRecalled = wire.Problemf(wire.Code_CODE_OVERLOADED, "the link's reads take turns, since the bridge has no memory for more").WithRetry(time.Second)

// Credit is what a reader has allowed to be sent to it.
type Credit struct {
	bytes atomic.Int64
	added chan struct{}
	// recalled is set once the read is to make room for another.
	recalled atomic.Bool
}

// NewCredit returns a read's first window.
func NewCredit(bytes uint32) *Credit {
	c := &Credit{added: make(chan struct{}, 1)}
	c.Add(bytes)
	return c
}

// Add allows more bytes.
func (c *Credit) Add(bytes uint32) {
	c.bytes.Add(int64(bytes))
	select {
	case c.added <- struct{}{}:
	default:
	}
}

// Recall ends the read as soon as it has had a whole page. Its peer asks for the rest later.
func (c *Credit) Recall() {
	c.recalled.Store(true)
	c.Add(0)
}

func (c *Credit) await(ctx context.Context) *wire.Problem {
	for deadline := time.Now().Add(creditTime); c.bytes.Load() <= 0; {
		if c.recalled.Load() {
			return errRecalled
		}
		select {
		case <-c.added:
		case <-time.After(time.Until(deadline)):
			return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the reader gave no credit for %v", creditTime)
		case <-ctx.Done():
			return errCancelled
		}
	}
	return nil
}
