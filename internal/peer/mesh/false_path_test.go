package mesh

import (
	"net/netip"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// hideCycle has the relay's parent leave itself out of its path, and then become the relay's child under a second key.
func (r *relay) hideCycle() (taken bool) {
	r.FromNeighbour(0, parent, wire.Wrap(&wire.Grafted{Channel: "club", Path: []uint64{12345}}))
	r.Accept(0, firstChild, identity.Of(identity.Generate()), netip.MustParseAddr("192.0.2.1"))
	return r.adopts(firstChild, "club") && !r.channels.Get("club").fed()
}

func TestAHiddenCycleEndsAfterTwoRepairs(t *testing.T) {
	r, head := newRelay(), chain.At(0, chain.Hash{})
	if !r.hideCycle() {
		t.Fatal("no cycle has formed")
	}
	for seq := uint64(1); seq <= 2; seq++ {
		now := time.Duration(seq) * wire.BeatEvery
		r.FromBridge(now, wire.Wrap(&wire.Beat{Heads: []*wire.Head{{Channel: "club", Seq: seq}}}))
		now += parentTime + 2*hopTime
		r.Tick(now)
		if r.channels.Get("club").ladder.step != askedBridge {
			t.Fatalf("the relay has not asked its bridge for message %d", seq)
		}
		run, err := chain.NewRun(seq-1, head.Hash(), chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(1, 0, 0, seq)}))
		if head = run; err != nil {
			t.Fatal(err)
		}
		r.FromBridge(now, wire.Wrap(run.Frame("club", nil)))
		if got := r.channels.Get("club").window.Head.Seq; got != seq {
			t.Fatalf("the relay has %d of %d messages", got, seq)
		}
	}
	if !r.channels.Get("club").reported.fed {
		t.Error("the relay has not turned to its bridge")
	}
}
