package roster

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAHeadThatIsOffTheChainCostsOnlyItsPeer(t *testing.T) {
	head := chain.At(5, chain.Hash{1})
	joinAt := func(seq uint64, hash chain.Hash) wire.Message {
		return &wire.Join{Wants: []*wire.Want{{Channel: "club", After: &seq, Hash: hash.Short()}}}
	}
	for name, c := range map[string]struct {
		says wire.Message
		// stale and fresh count the peers that are sent back, before and after the home's next answer.
		stale, fresh int
	}{
		"the same head":        {joinAt(5, head.Hash()), 0, 0},
		"one with no hash":     {joinAt(5, chain.Hash{}), 0, 0},
		"one from long ago":    {joinAt(2, chain.Hash{2}), 0, 0},
		"another hash":         {joinAt(5, chain.Hash{2}), 1, 1},
		"one beyond":           {joinAt(8, chain.Hash{2}), 0, 1},
		"one that a relay fed": {&wire.Standing{Channel: "club", After: 8}, 0, 1},
	} {
		r := newRig(netmap.Limits{ShardPeers: 100, BridgeLinks: 100})
		for link := range wire.LinkID(2) {
			r.admit(1+link, true, true)
			r.join(1+link, "club")
		}
		r.Deliver(r.now, "club", head, false, 0)
		r.Receive(r.now, 2, wire.Wrap(c.says))
		r.wait(2 * time.Second)
		stale := len(r.denied)
		r.freshAt = r.now
		r.wait(2 * time.Second)
		if stale != c.stale || len(r.denied) != c.fresh || r.directory.byLink[1].joined.Len() != 1 || r.channels.topics.Get("club").window.Head.Seq != 5 {
			t.Errorf("%s: %d and then %d peers were sent back, and %d are left", name, stale, len(r.denied), r.Subscribers("club"))
		}
	}
}

func TestARollbackSendsBackThoseWhoJoinedBeforeItAndOffersNoneOfThem(t *testing.T) {
	r := newRig(netmap.Limits{ShardPeers: 100, BridgeLinks: 100})
	r.admit(1, true, false)
	r.join(1, "club")
	r.Deliver(r.now, "club", chain.At(8, chain.Hash{1}), false, 0)
	r.directory.byLink[1].reachable = true
	r.Receive(r.now, 1, wire.Wrap(&wire.Standing{Channel: "club", Eager: true, Depth: 1, Room: 8, LeafRoom: 6}))
	r.admit(2, true, false)
	if r.join(2, "club"); r.offers != 1 {
		t.Fatalf("%d parents were offered before the rollback", r.offers)
	}
	r.Undo("club")
	r.Deliver(r.now, "club", chain.At(3, chain.Hash{2}), false, 0)
	r.admit(3, true, false)
	r.join(3, "club")
	if r.wait(2 * time.Second); r.offers != 1 || !slices.Equal(r.denied, []string{"club", "club"}) || r.directory.byLink[3].joined.Len() != 1 {
		t.Errorf("%d parents were offered in all, and %d peers sent back", r.offers, len(r.denied))
	}
}
