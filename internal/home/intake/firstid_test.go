package intake

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestNoPeerGivesItsPostAFirstID(t *testing.T) {
	first := chain.NewID(1<<16, 0, 0, 1)
	send := &wire.Content{Channel: "club", Key: "k", Salt: make([]byte, chain.SaltBytes)}
	if problem := CheckSend(send); problem != nil {
		t.Fatal(problem)
	}
	if send.FirstId = first[:]; CheckSend(send).GetCode() != wire.Code_CODE_INVALID {
		t.Error("a post with a first ID passes")
	}
	if CheckLevel(0, send) == nil {
		t.Error("a shard at level 0 would log a first ID")
	}
}
