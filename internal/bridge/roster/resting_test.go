package roster

import (
	"net/netip"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAPeerThatRestsGetsEveryPostInFewWrites(t *testing.T) {
	const posts, apart = 60, 100 * time.Millisecond
	r := newCircle(2)
	r.stand(2, &wire.Standing{Eager: true, After: 7, Resting: true})
	m, writes := r.directory.byLink[2].joined.Get("club"), 0
	for range posts {
		head, before := m.topic.window.Head, m.has
		run, err := chain.NewRun(head.Seq, head.Hash, chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(1, 0, 0, head.Seq+1)}))
		if err != nil {
			t.Fatal(err)
		}
		r.Deliver(r.now, "club", run, false, 0)
		if r.wait(apart + 1); m.has > before {
			writes++
		}
	}
	if r.wait(restingGap + 2*slotTime); m.has != 7+posts || writes > int(posts*apart/restingGap)+1 {
		t.Errorf("it got %d of %d posts, in %d writes", m.has-7, posts, writes)
	}
}

func TestRelaysOfAnAddressThatServesFarMoreThanItTakesComeLast(t *testing.T) {
	r := newCircle(3)
	for link, peer := range r.directory.byLink {
		peer.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(link)}), 0)
	}
	r.CalledBack(r.now, 2, true)
	r.stand(2, &wire.Standing{After: 7, Depth: 2, Room: wire.FanOut, LeafRoom: wire.FanOut})
	root, deeper, leaf := r.directory.byLink[1], r.directory.byLink[2], r.directory.byLink[3]
	deeper.joined.Get("club").forgetParent()
	for _, c := range []struct {
		edges int
		want  *member
	}{{maxSurplus - 1, root}, {1, deeper}, {-maxSurplus, root}} {
		r.channels.surplus.count(root, leaf, c.edges)
		if got := r.topology.newParent(r.now, leaf.joined.Get("club"), false).peer; got != c.want {
			t.Errorf("with %v it chose link %d", r.channels.surplus, got.link)
		}
	}
	if len(r.channels.surplus) > 0 {
		t.Errorf("it still keeps %v", r.channels.surplus)
	}
}
