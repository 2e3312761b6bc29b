package history

import (
	"context"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// farHome takes a while over each quorum round, and counts them. After the first, every tenth channel has had a deletion.
type farHome struct {
	evenHome
	rounds *int
}

func (h farHome) Locate(ctx context.Context, queries []*wire.Query) []Located {
	time.Sleep(viewTime / 4)
	spans := h.evenHome.Locate(ctx, queries)
	for i, query := range queries {
		if *h.rounds > 0 && query.Channel[len(query.Channel)-1] == '0' {
			spans[i].Revision = 1
		}
	}
	*h.rounds++
	return spans
}

func TestASlowReadAsksAboutAllItsChannelsInOneRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const channels = 200
		home := farHome{rounds: new(int)}
		request, to := slowRead(0)
		request.Queries = nil
		for i := range channels {
			request.Queries = append(request.Queries, &wire.Query{Channel: fmt.Sprint("club-", i), Limit: new(uint64(2))})
		}
		time.AfterFunc(2*viewTime, func() { request.Credit.Add(math.MaxUint32) })
		NewServer(home).Serve(t.Context(), request)
		if len(to.queries) != channels || to.problem != nil || *home.rounds != 2 {
			t.Errorf("it got %d pages in %d rounds, and %v", len(to.queries), *home.rounds, to.problem)
		}
	})
}
