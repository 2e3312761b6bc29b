package store

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	// leastCheckRate reads 86 GB a day, and leaves even a slow disk most of its time.
	leastCheckRate = 1 << 20
	// checkTime is how long a check of a larger store takes. It still ends within a day if the bridge is busy for a third of that.
	checkTime = 16 * time.Hour
)

// pace waits until so many more bytes may be read.
type pace func(bytes int) error

func unpaced(int) error { return nil }

func untilDone(ctx context.Context) pace { return func(int) error { return ctx.Err() } }

// inBackground is the pace of a check that goes through the whole store.
func (s *Store) inBackground(ctx context.Context) pace {
	return paceFor(ctx, s.db.Metrics().DiskSpaceUsage(), s.folder.Busy)
}

// paceFor reads a store of some size in checkTime, but at the least rate while the bridge is busy.
func paceFor(ctx context.Context, storeBytes uint64, busy func() bool) pace {
	least := rate.NewLimiter(leastCheckRate, leastCheckRate)
	usual := rate.NewLimiter(rate.Limit(max(float64(storeBytes)/checkTime.Seconds(), leastCheckRate)), leastCheckRate)
	return func(bytes int) error {
		limiter := usual
		if busy != nil && busy() {
			limiter = least
		}
		return limiter.WaitN(ctx, min(bytes, leastCheckRate))
	}
}
