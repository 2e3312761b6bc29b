package link

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/shardline/shardline/internal/proto/wire"
)

// freeBytes is a frame that anyone may send. It holds an ordinary Hello, so strangers cannot hold those up.
const freeBytes = 16 << 10

// Allowance is the memory that larger frames may take together, on links that have shown no right to be there.
type Allowance struct {
	bytes int64
	left  *semaphore.Weighted
}

// NewAllowance returns an allowance of so many bytes.
func NewAllowance(bytes int64) *Allowance { return &Allowance{bytes, semaphore.NewWeighted(bytes)} }

// Restrict has the link's frames wait for room in an allowance. Nil lifts that. It is for the goroutine that reads.
func (l *Link) Restrict(allowance *Allowance) { l.allowance = allowance }

// take returns how much to give back.
func (a *Allowance) take(frameBytes uint32) (int64, error) {
	bytes := int64(frameBytes)
	if a == nil || bytes <= freeBytes {
		return 0, nil
	}
	if bytes > a.bytes {
		return 0, wire.Problemf(wire.Code_CODE_INVALID, "a frame of %d bytes is too large at this point", bytes)
	}
	ctx, cancel := context.WithTimeout(context.Background(), HandshakeTime/4)
	defer cancel()
	if a.left.Acquire(ctx, bytes) != nil {
		return 0, wire.Problemf(wire.Code_CODE_OVERLOADED, "too many large frames are arriving").WithRetry(HandshakeTime / 4)
	}
	return bytes, nil
}

func (a *Allowance) give(bytes int64) {
	if bytes > 0 {
		a.left.Release(bytes)
	}
}
