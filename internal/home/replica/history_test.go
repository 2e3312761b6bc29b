package replica

import (
	"testing"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestASurvivorFindsTheForkThoughTheOtherHistoryHasBeenForcedSince(t *testing.T) {
	for theirEpoch, want := range []chain.Stamp{0, 200 << 32, 200 << 32} {
		rc := rollCall{disk: &disk{hard: &savepb.Hard{Epoch: 1}, progress: &savepb.Progress{Stamp: 500 << 32}}}
		rc.answers[1] = &savepb.Answer{Gaps: []uint64{200 << 32, 600 << 32}, GapsEpoch: uint32(theirEpoch)}
		if forked, _ := rc.findFork(); forked != want {
			t.Errorf("the gaps of epoch %d put the fork at %d, not %d", theirEpoch, forked, want)
		}
	}
}
