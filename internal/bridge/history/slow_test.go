package history

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/bridge/crowd"
	"github.com/shardline/shardline/internal/proto/wire"
)

// erasingHome changes its channels' revision, as a deletion does.
type erasingHome struct {
	evenHome
	revision *atomic.Uint64
}

func (h erasingHome) Locate(ctx context.Context, queries []*wire.Query) []Located {
	spans := h.evenHome.Locate(ctx, queries)
	for i := range spans {
		spans[i].Revision = h.revision.Load()
	}
	return spans
}

// slowRead gets one page, and then waits for credit.
func slowRead(length uint64) (Request, *tape) {
	to := new(tape)
	read := &wire.Read{Window: 1, Queries: []*wire.Query{{Channel: "square", Limit: &length}}}
	return Request{Read: read, To: to, Share: NewShare(), Credit: NewCredit(1), Over: func() {}, Allowed: allowAll}, to
}

func TestASlowReadGetsNothingThatWasDeletedOrRevokedMeanwhile(t *testing.T) {
	for _, change := range []string{"nothing", "a deletion", "a revocation"} {
		synctest.Test(t, func(t *testing.T) {
			home, revoked := erasingHome{revision: new(atomic.Uint64)}, new(atomic.Bool)
			request, to := slowRead(2 * pageMessages)
			request.Allowed = forEach(func(string) *wire.Problem {
				if revoked.Load() {
					return wire.Problemf(wire.Code_CODE_DENIED, "revoked")
				}
				return nil
			})
			time.AfterFunc(time.Second, func() {
				if revoked.Store(change == "a revocation"); change == "a deletion" {
					home.revision.Add(1)
				}
				time.Sleep(2 * time.Second)
				request.Credit.Add(math.MaxUint32)
			})
			NewServer(home).Serve(t.Context(), request)
			if whole := change == "nothing"; (len(to.queries) == 2) != whole || (to.problem == nil) != whole || to.problem.Permanent() {
				t.Errorf("after %s it got %d pages, and %v", change, len(to.queries), to.problem)
			}
		})
	}
}

func TestReadersThatSitOnEveryPlaceKeepNobodyOut(t *testing.T) {
	for users, after := range map[int]time.Duration{1: 0, crowd.Places: 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer time.Sleep(time.Minute)
			defer cancel()
			s, hinted := NewServer(evenHome{}), new(atomic.Int32)
			for i := range crowd.Places {
				request, to := slowRead(10_000)
				request.User = fmt.Sprint(i % users)
				go func() {
					if s.Serve(ctx, request); to.problem.Retry() > 0 {
						hinted.Add(1)
					}
				}()
			}
			for places := 0; places < crowd.Places; places, _ = s.Load() {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(after)
			if pages, problem := read(ctx, s, 12*pageMessages); len(pages) != 12 || problem != nil {
				t.Errorf("beside %d users, a read got %d pages of 12, and %v", users, len(pages), problem)
			}
			if synctest.Wait(); hinted.Load() != 1 {
				t.Errorf("%d reads were told to come back", hinted.Load())
			}
		})
	}
}
