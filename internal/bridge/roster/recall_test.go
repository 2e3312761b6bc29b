package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestOnlyTheChainThatTheHomeNamedIsRecalled(t *testing.T) {
	var records []byte
	id := func(seq uint64) chain.ID { return chain.NewID(chain.Stamp(seq), 0, 0, seq) }
	for seq := range uint64(9) {
		records = chain.AppendRecord(records, chain.Fields{ID: id(seq + 1)})
	}
	all, err := chain.NewRun(0, chain.Hash{}, records)
	if err != nil {
		t.Fatal(err)
	}
	r := newRig(netmap.DefaultLimits())
	r.admit(1, true, false)
	r.join(1, "club")
	r.LinkDown(1)
	r.Deliver(r.now, "club", all.Slice(2, 5), false, 0)
	r.wait(time.Minute)
	r.Deliver(r.now, "club", all.Slice(5, 8), true, 0)
	for name, c := range map[string]struct {
		epoch uint32
		head  chain.ID
		after uint64
		want  int
	}{
		"sealed and unsealed":        {0, id(8), 3, 5},
		"from before the window":     {0, id(8), 1, 0},
		"a head that is yet to come": {0, id(9), 3, 0},
		"a head of another chain":    {0, chain.NewID(99, 0, 0, 8), 3, 0},
		"another epoch":              {1, id(8), 3, 0},
	} {
		got := 0
		for _, run := range r.Recall("club", c.epoch, c.head, c.after, 8) {
			got += run.Len()
		}
		if got != c.want {
			t.Errorf("%s: %d messages, not %d", name, got, c.want)
		}
	}
}
