package history

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/bridge/crowd"
)

func TestTheLinksOfShortReadsAreNotKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(evenHome{})
		for range 1000 {
			if _, problem := read(t.Context(), s, 1); problem != nil {
				t.Fatal(problem)
			}
			time.Sleep(flightTime / 10)
		}
		if kept := len(s.live.lastSent); kept > 20 {
			t.Errorf("%d links are still held", kept)
		}
	})
}

// farReader acknowledges nothing within flightTime.
type farReader struct{ tape }

func (*farReader) AwaitRoom(context.Context, crowd.Priority, int) error { return nil }

func (*farReader) Unacknowledged() int { return 128 << 10 }

func TestALivePageWaitsBehindNoLargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		traffic, began := newTraffic(), time.Now()
		for range flightBytes / (128 << 10) {
			_ = traffic.admit(t.Context(), new(farReader), 128<<10, crowd.Large, func() {})
		}
		if _ = traffic.admit(t.Context(), new(farReader), 1<<10, crowd.Live, func() {}); time.Since(began) > 0 {
			t.Errorf("the live page waited %v", time.Since(began))
		}
		if _ = traffic.admit(t.Context(), new(farReader), 1<<10, crowd.Large, func() {}); time.Since(began) < flightTime {
			t.Error("a large page went although the network was full")
		}
	})
}
