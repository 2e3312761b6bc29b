package group

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A request that follows another takes its place from an answer that another seat may have given later.
func TestASeatThatFallsBehindATailsPlaceDoesNotResetIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save("club", "a", nil)
	behind := c.followers(c.awaitLeader())[1]
	request := &wire.Tail{Bytes: wire.MaxTailBytes}
	var answer *wire.Tailed
	c.await("the quorum's word", func() bool {
		answer, _ = behind.host.Load().TailOncePlaced(t.Context(), request, func() *wire.Problem {
			behind.cut.Store(true)
			request.After = &wire.TailPlace{Stamp: uint64(c.save("club", "b", nil).Stamp()), Begun: true}
			return nil
		})
		return request.After != nil
	})
	if answer.GetUndone() {
		t.Errorf("the tail was sent back to stamp %d, though nothing was lost", answer.Next.Stamp)
	}
}
