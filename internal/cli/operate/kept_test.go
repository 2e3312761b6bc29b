package operate

import (
	"testing"

	"github.com/shardline/shardline/internal/home/placement"
	"github.com/shardline/shardline/internal/home/replica"
)

func TestOnlyAnOperatorsWordMovesASeatOntoAKeptCopy(t *testing.T) {
	h := newHistory(t, 2)
	m := h.after(h.first, Force([]uint32{0, 1}, []string{"b0"}))
	survey, n := running(m, 1, "b0", "b1", "b2", "b3"), &Network{Map: m}
	up := func(name string) bool { return name != "b4" }
	if move, _ := placement.Next(m, up, survey.keeps); move.To != "b3" {
		t.Fatalf("rebalancing begins with %+v", move)
	}
	status := survey.Of("b3").Status
	status.Kept, status.Copies = []uint32{0, 1}, map[uint32]replica.Copy{0: {Index: 9}, 1: {Epoch: 1, Index: 9}}
	if move, found := placement.Next(m, up, survey.keeps); found {
		t.Errorf("rebalancing makes the move %+v", move)
	}
	for _, n.DiscardsCopies = range []bool{false, true} {
		for shard, allowed := range []bool{n.DiscardsCopies, false} {
			if err := n.checkKept(survey, []Move{{Shard: uint32(shard), From: "b2", To: "b3"}}); (err == nil) != allowed {
				t.Errorf("shard %d, discarding %v: %v", shard, n.DiscardsCopies, err)
			}
		}
	}
}
