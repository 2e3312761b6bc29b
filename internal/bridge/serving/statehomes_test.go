package serving

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestASeatThatIsBuildingItsIndexPassesTheReadOn(t *testing.T) {
	const indexTime = time.Second
	ask := func(ctx context.Context, seat string, prompt bool) (*wire.StatePage, *wire.Problem) {
		switch {
		case seat == "frozen":
			<-ctx.Done()
			return nil, errUnanswered
		case seat != "indexed" && prompt:
			return &wire.StatePage{Unindexed: true}, nil
		case seat != "indexed":
			time.Sleep(indexTime)
		}
		return &wire.StatePage{Cursor: []byte(seat)}, nil
	}
	for _, c := range []struct {
		seats []string
		from  string
		took  time.Duration
	}{
		{[]string{"own", "frozen", "indexed"}, "indexed", 0},
		{[]string{"own", "refilled", "indexed"}, "indexed", 0},
		{[]string{"own", "refilled", ""}, "own", indexTime},
		{[]string{"own", "refilled", "frozen"}, "own", feed.CallTime/2 + indexTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			if page, problem := askIndexed(t.Context(), "own", c.seats, ask); string(page.GetCursor()) != c.from || time.Since(began) != c.took {
				t.Errorf("among %q, the answer was %v, %v after %v", c.seats, page, problem, time.Since(began))
			}
		})
	}
}
