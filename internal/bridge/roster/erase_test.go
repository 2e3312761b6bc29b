package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestADeletedPayloadIsNotRecalledBeforeOrAfterTheRound(t *testing.T) {
	first, head := chain.NewID(1, 0, 0, 1), chain.NewID(2, 0, 0, 2)
	records := chain.AppendRecord(nil, chain.Fields{ID: first, Payload: []byte("secret")})
	all, err := chain.NewRun(0, chain.Hash{}, chain.AppendRecord(records, chain.Fields{ID: head, Payload: first[:], Kind: wire.Kind_KIND_DELETION}))
	if err != nil {
		t.Fatal(err)
	}
	r := newRig(netmap.DefaultLimits())
	r.admit(1, true, false)
	r.join(1, "club")
	r.Deliver(r.now, "club", all.Slice(0, 1), false)
	r.wait(time.Second)
	r.Deliver(r.now, "club", all.Since(1), true)
	for range 2 {
		if runs := r.Recall("club", 0, head, 0, 1); len(runs) != 1 || !runs[0].Record(1).Erased() {
			t.Errorf("at %v it recalls %v", r.now, runs)
		}
		r.wait(time.Second)
	}
}
