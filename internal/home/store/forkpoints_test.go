package store

import (
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestManyElectionsLeaveAChannelItsEpochsEndAndOnlyTheLatestGaps(t *testing.T) {
	const posts = 100
	var c channel
	for seq := uint64(1); seq <= posts; seq++ {
		id := chain.NewID(stampOf(seq), 0, uint32(min(seq-1, 1)), seq)
		c.raiseGone(apply.Mark{ID: id}, apply.Gaps{{After: stampOf(seq - 1), Until: stampOf(seq)}})
	}
	if ends := c.epochEnds; len(ends) != 1+keptGapEnds || ends[0].Seq() != 1 || ends[1].Seq() != posts-keptGapEnds {
		t.Errorf("it keeps %v", ends)
	}
}
