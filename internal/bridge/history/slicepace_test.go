package history

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// carry sends pages along a path for a minute. It returns the bytes a second of its second half, and the longest that the
// slices have filled the path's queue then.
func carry(t *testing.T, bytesPerSecond int, roundTripAt func(time.Duration) time.Duration) (rate int, queued time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		share, began, endless := NewShare(), time.Now(), make([]byte, 16<<20)
		var freeAt, receiptAt time.Duration
		for share.slicer.await(t.Context()) == nil && time.Since(began) < time.Minute {
			_, _, bytes := share.slicer.cut([]wire.Message{&wire.Page{Run: &wire.Run{Records: endless}}})
			now := time.Since(began)
			freeAt = max(freeAt, now) + time.Duration(bytes)*time.Second/time.Duration(bytesPerSecond)
			receiptAt = max(receiptAt, freeAt+roundTripAt(now))
			if time.AfterFunc(receiptAt-now, share.Receipt); now >= time.Minute/2 {
				rate, queued = rate+bytes/30, max(queued, freeAt-now)
			}
		}
	})
	return rate, queued
}

func TestALongRoundTripDoesNotShrinkSlices(t *testing.T) {
	for _, link := range []int{16_000, 125_000, 1_250_000} {
		for _, roundTrip := range []time.Duration{40 * time.Millisecond, 1300 * time.Millisecond, 1800 * time.Millisecond, 3 * time.Second} {
			for _, from := range []time.Duration{0, 5 * time.Second} {
				rate, queued := carry(t, link, func(at time.Duration) time.Duration {
					if at < from {
						return 40 * time.Millisecond
					}
					return roundTrip
				})
				// Two steps cross in each round trip, and a receipt waits for its slice.
				most := min(2*stepTime.Seconds()/(roundTrip+stepTime).Seconds(), 1) * float64(link)
				if float64(rate) < most/2 || queued > 3*stepTime {
					t.Errorf("%d bytes a second, %v from %v on: it carried %d of %.0f, behind a queue of %v", link, roundTrip, from, rate, most, queued)
				}
			}
		}
	}
}

func TestReceiptsThatAHitchHasBunchedDoNotFloodASlowLink(t *testing.T) {
	_, queued := carry(t, 16_000, func(at time.Duration) time.Duration {
		return max(3*time.Second-at%(10*time.Second), 40*time.Millisecond)
	})
	if queued > 4*stepTime+100*time.Millisecond {
		t.Errorf("the queue reached %v", queued)
	}
}
