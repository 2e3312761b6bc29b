package history

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/heap"
)

// behind is a link that takes the spans and then nothing. It counts the reads that end with a hint.
type behind struct {
	tape
	hinted *atomic.Int32
	writes atomic.Int32
}

func (b *behind) Drained(ctx context.Context) error {
	if b.writes.Add(1) > 1 {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (b *behind) Send(messages ...wire.Message) {
	if end, ok := messages[0].(*wire.ReadEnd); ok && end.Problem.GetCode() == wire.Code_CODE_OVERLOADED && end.Problem.Retry() > 0 {
		b.hinted.Add(1)
	}
}

func TestPagesThatWaitForSlowLinksKeepToTheirRoom(t *testing.T) {
	const room, readers = 2 << 20, 600
	for _, channels := range []int{1, readers} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			s, hinted, before := NewServer(evenHome{}), new(atomic.Int32), heap.LiveBytes()
			s.LimitCache(room)
			for i := range readers {
				screenful := &wire.Read{Window: math.MaxUint32, Queries: []*wire.Query{{Channel: fmt.Sprint(i % channels), Limit: new(uint64(50))}}}
				go s.Serve(ctx, Request{
					Read: screenful, To: &behind{hinted: hinted}, Share: NewShare(), Credit: NewCredit(screenful.Window),
					Over: func() {}, Allowed: allowAll,
				})
			}
			time.Sleep(time.Second)
			if held := heap.LiveBytes() - before; held > 4*room {
				t.Errorf("readers of %d channels hold %d KiB", channels, held>>10)
			}
			if shared := channels == 1; shared != (hinted.Load() == 0) {
				t.Errorf("%d readers of %d channels were told to come back", hinted.Load(), channels)
			}
			if pages, problem := read(ctx, s, 300); len(pages) != 3 || problem != nil {
				t.Errorf("beside them a sound link got %d pages of 3, and %v", len(pages), problem)
			}
		})
	}
}

func TestPagesThatHaveBeenSentTakeNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(evenHome{})
		s.LimitCache(1 << 20)
		if pages, problem := read(t.Context(), s, 30*pageMessages); len(pages) != 30 || problem != nil {
			t.Errorf("a read got %d pages of 30, and %v", len(pages), problem)
		}
	})
}
