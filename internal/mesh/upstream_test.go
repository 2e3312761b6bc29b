package mesh

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/chain"
	"github.com/shardline/shardline/internal/identity"
	"github.com/shardline/shardline/internal/netmap"
	"github.com/shardline/shardline/internal/wire"
)

const bridgeLink = 100

// leaf is a node whose links are numbered by their dials, and lead nowhere.
type leaf struct {
	*Node
	now   time.Duration
	dials wire.LinkID
}

func (l *leaf) Dial(string, identity.Key) wire.LinkID { l.dials++; return l.dials }
func (*leaf) Send(wire.LinkID, wire.Message)          {}
func (*leaf) Close(wire.LinkID, *wire.Problem)        {}
func (*leaf) Advanced(string)                         {}
func (*leaf) Denied(string, *wire.Problem)            {}
func (*leaf) NetworkMs(time.Duration) int64           { return 0 }
func (*leaf) RTT() time.Duration                      { return 0 }
func (*leaf) Suspect(time.Duration)                   {}

var relay = identity.Key{1}

// orphan returns a leaf that has just lost its parent, and whose bridge offers no other.
func orphan() *leaf {
	l := &leaf{}
	l.Node = New(Config{Self: identity.Key{2}, Effects: l, Uplink: l, Rand: rand.New(rand.NewPCG(1, 1))})
	l.SetMap(0, &netmap.Map{Shards: make([]netmap.Shard, 1), DialRanges: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}})
	l.SetBridge(0, bridgeLink, 0)
	l.Join([]string{"club"})
	l.FromBridge(0, wire.Wrap(chain.At(0, chain.Hash{}).Frame("club", nil)))
	l.FromBridge(0, wire.Wrap(&wire.Introduce{
		Channel: "club", Ticket: &wire.Ticket{}, Contacts: []*wire.Contact{{Identity: relay[:], Address: "10.0.0.1:7400"}},
	}))
	l.accepted()
	l.LinkDown(0, l.dials)
	return l
}

func (l *leaf) accepted() {
	l.FromNeighbour(l.now, l.dials, wire.Wrap(&wire.Grafted{Channel: "club", Eager: true, Path: []uint64{relay.Hop()}}))
}

func (l *leaf) beat() {
	l.now += wire.BeatEvery
	l.FromBridge(l.now, wire.Wrap(&wire.Beat{}))
}

func TestALeafGoesBackToItsParent(t *testing.T) {
	l := orphan()
	for l.now < shunTime {
		if l.dials != 1 {
			t.Fatalf("it had dialled %d times at %v", l.dials, l.now)
		}
		l.beat()
	}
	if l.accepted(); l.Channels()[0].Parent != relay.String() {
		t.Errorf("it stands at %+v", l.Channels()[0])
	}
}

func TestALeafGivesUpOnAParentThatStaysAway(t *testing.T) {
	l := orphan()
	for l.now < time.Hour {
		l.beat()
		l.LinkDown(l.now, l.dials)
	}
	if l.dials != 1+maxReturns {
		t.Errorf("it dialled %d times", l.dials)
	}
}
