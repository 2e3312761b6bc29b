package bridge

import (
	"testing"

	"github.com/shardline/shardline/internal/home/group"
)

func TestABridgeThatWaitsToDrainMakesAStopUnsafeButKeepsNoOtherFromItsTurn(t *testing.T) {
	holder := func(name string) *Status {
		return &Status{Name: name, Admitting: true, Shards: []ShardStatus{{Status: group.Status{Cleared: true, Holders: [3]string{"a", "b", "c"}}}}}
	}
	own, fellows := holder("a"), map[string]*Status{"b": holder("b"), "c": holder("c")}
	fellows["b"].Stopping = true
	if risks := judgeStop(own, fellows); len(risks) != 1 {
		t.Errorf("a bridge that runs finds the risks %v", risks)
	}
	own.Stopping, own.Draining = true, true
	if risks := judgeStop(own, fellows); len(risks) != 0 {
		t.Errorf("a bridge that has claimed the turn finds the risks %v", risks)
	}
}
