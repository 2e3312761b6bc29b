package apply

import (
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/timing"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestASendersClockMovesItsWaitOnlyWithinTheBudget(t *testing.T) {
	for madeMs, want := range map[int64]time.Duration{
		0: 0, 9700: 300 * time.Millisecond, 1: timing.Holds, math.MinInt64 / 2: timing.Holds, 20_000: 0, math.MaxInt64: 0,
	} {
		changes, err := applyAll(batch(10_000, savepb.Encode(&wire.Content{
			Channel: "club", User: "ada", Key: "k", ExpiresMs: 11_000, MadeMs: madeMs, Sender: make([]byte, 32), Salt: make([]byte, 16),
		})))
		if err != nil || changes.Runs[0].Waited != want {
			t.Errorf("made at %d: %+v, %v", madeMs, changes, err)
		}
	}
}
