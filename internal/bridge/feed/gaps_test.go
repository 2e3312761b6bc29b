package feed

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestABridgeKnowsAHomesGapBeforeAndAfterItEnds(t *testing.T) {
	b := farReader(newNetwork(4, 1, 2*time.Millisecond))
	stamp := func(ms int64) uint64 { return uint64(chain.StampAt(time.UnixMilli(ms))) }
	word := func(term uint64, committedMs, timeMs int64) {
		b.Fresh(b.time(), b.Source(0), &wire.Fresh{Checked: int64(b.time()), Term: term, Committed: stamp(committedMs), TimeMs: timeMs})
	}
	want := func(sinceMs int64, want string) {
		t.Helper()
		got := ""
		for _, gap := range b.GapsSince(sinceMs) {
			got += fmt.Sprint(gap.AfterMs, "-", gap.UntilMs)
		}
		if got != want {
			t.Errorf("the gaps are %q, not %q", got, want)
		}
	}
	word(1, 1000, 1100)
	want(0, "")
	word(2, 1000, 4000)
	word(2, 1000, 4400)
	want(0, "1000-3000")
	b.Summaries(b.time(), b.Source(0), &wire.Summaries{Gaps: []uint64{stamp(10), stamp(20), stamp(1000), stamp(4500)}})
	word(2, 4500, 4800)
	want(500, "1000-4500")
	want(5000, "")
}

// Its clocks may have gone back too, so that the lost messages lie in no gap.
func TestAllTimesOfAHomeThatWasRolledBackAreAGapUntilItIsForced(t *testing.T) {
	b := farReader(newNetwork(4, 1, 2*time.Millisecond))
	b.NoteRollback(0)
	if gaps := b.GapsSince(5000); len(gaps) != 1 || gaps[0].AfterMs != 0 || gaps[0].UntilMs != math.MaxInt64 {
		t.Errorf("the gaps are %v", gaps)
	}
	forced := *b.Reader.netmap
	forced.Shards = slices.Clone(forced.Shards)
	forced.Shards[0].Epoch++
	b.SetMap(&forced)
	if gaps := b.GapsSince(5000); len(gaps) != 0 {
		t.Errorf("after a force the gaps are %v", gaps)
	}
}
