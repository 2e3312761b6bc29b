package group

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

// The link is one queue, which live traffic fills at a steady share of its rate.
func TestARefillTakesWhatLiveTrafficLeaves(t *testing.T) {
	for _, link := range []struct {
		mbit, liveShare float64
		roundTrip       time.Duration
	}{{30, 0, 2 * time.Millisecond}, {30, 0.6, 20 * time.Millisecond}, {1000, 0.1, time.Millisecond}, {1000, 0.1, 100 * time.Millisecond}} {
		var w window
		var now, queued, longest time.Duration
		var due []time.Duration
		const lasts = 2 * time.Minute
		pieceTime, pieces := time.Duration(chain.RunBytes*8/link.mbit*1e3), 0
		for ; now < lasts; now += time.Millisecond {
			for ; len(due) > 0 && due[0] <= now; due = due[1:] {
				w.stored(now)
			}
			for ; !w.full(); pieces++ {
				w.sent(now, chain.RunBytes)
				queued += pieceTime
				due = append(due, now+queued+link.roundTrip)
			}
			longest, queued = max(longest, queued), max(queued-time.Duration((1-link.liveShare)*1e6), 0)
		}
		if used := float64(pieces) * pieceTime.Seconds() / lasts.Seconds() / (1 - link.liveShare); longest > 250*time.Millisecond || used < 0.8 {
			t.Errorf("%+v: live traffic waited up to %v, and the refill used %.0f%% of the rest", link, longest, 100*used)
		}
	}
}
