package operate

import (
	"testing"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
)

func TestAForceTakesAnEpochThatNoBridgeHasSeen(t *testing.T) {
	h := newHistory(t, 1)
	for seen, status := range map[string]*bridge.Status{
		"a copy": {Copies: map[uint32]replica.Copy{0: {Epoch: 2, Term: 1, Index: 1}}},
		"a mark": {Marks: []marks.Mark{{Epoch: 2, Term: 1, Index: 1}}},
	} {
		forced := h.after(h.first, Survey{{Name: "b4", Status: status}}.ForceFromBest([]uint32{0}, []string{"b0"})).Shards[0]
		if forced.Epoch != 3 || forced.Unbegun != 0 {
			t.Errorf("beside %s of epoch 2, the shard is %+v", seen, forced)
		}
	}
}
