package mesh

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const child wire.LinkID = 50

// relayRig is a relay at depth 2 with one child. It keeps the last Standing sent on each link.
type relayRig struct {
	*dialler
	standings map[wire.LinkID]*wire.Standing
	runs      int
}

func (r *relayRig) Send(link wire.LinkID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Standing:
		r.standings[link] = m
	case *wire.Run:
		r.runs++
	}
}

func newRelayRig(childPort uint32) *relayRig {
	r := &relayRig{dialler: newDialler(), standings: map[wire.LinkID]*wire.Standing{}}
	r.Effects, r.ListenPort = r, 7400
	r.Accept(0, child, identity.Key{3}, netip.MustParseAddr("192.0.2.3"))
	r.fromChild(&wire.Graft{Channel: "club", Eager: true, Ticket: &wire.Ticket{ExpiresMs: math.MaxInt64}, ListenPort: childPort})
	return r
}

func (r *relayRig) fromChild(m wire.Message) { r.FromNeighbour(r.now, child, wire.Wrap(m)) }

func (r *relayRig) childAgreesTo(depth uint32) {
	r.fromChild(&wire.Standing{Channel: "club", Eager: true, Depth: depth})
}

func (r *relayRig) sinkToDepth4() {
	r.LinkDown(r.now, parent)
	r.introduce(identity.Key{2})
	r.takes(7, 8, 9)
}

func (r *relayRig) expectPushes(t *testing.T, from wire.LinkID) {
	t.Helper()
	for _, link := range []wire.LinkID{firstBridge, r.last} {
		if r.standings[link].GetEager() != (link == from) {
			t.Fatalf("link %d alone should push, but link %d was told %v", from, link, r.standings[link])
		}
	}
}

func TestASinkingRelayKeepsItsBridgeUntilItsSubtreeIsReady(t *testing.T) {
	for name, answer := range map[string]wire.Message{
		"the child agrees": &wire.Standing{Channel: "club", Eager: true, Depth: 5},
		"the child leaves": &wire.Prune{Channel: "club"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRelayRig(7400)
			// Neither a word given in advance nor one for a lesser depth counts.
			r.childAgreesTo(math.MaxUint32)
			r.sinkToDepth4()
			for r.childAgreesTo(4); r.now < time.Minute; r.beat() {
				r.expectPushes(t, firstBridge)
			}
			r.fromChild(answer)
			r.expectPushes(t, r.last)
		})
	}
}

func TestARelayOfLeavesSinksAtOnce(t *testing.T) {
	r := newRelayRig(0)
	r.sinkToDepth4()
	r.expectPushes(t, r.last)
}

func TestARelayAgreesToALongerPathOnlyAfterItsChildren(t *testing.T) {
	r := newRelayRig(7400)
	if r.takes(7, 8, 9); r.standings[parent] != nil {
		t.Fatalf("it said %v", r.standings[parent])
	}
	if r.childAgreesTo(5); r.standings[parent].GetDepth() != 4 {
		t.Errorf("it said %v", r.standings[parent])
	}
}

func TestTheLastLevelAgreesOnlyOnceItsChildrenHaveLeft(t *testing.T) {
	r := newRelayRig(0)
	if r.takes(5, 6, 7, 8, 9); r.standings[parent].GetDepth() == wire.MaxDepth {
		t.Fatal("it agreed with a leaf below it")
	}
	if r.fromChild(&wire.Prune{Channel: "club"}); r.standings[parent].GetDepth() != wire.MaxDepth {
		t.Errorf("it said %v", r.standings[parent])
	}
}

func TestAPausedChildIsPushedToFromWhereItResumes(t *testing.T) {
	r := newRelayRig(7400)
	r.fromChild(&wire.Standing{Channel: "club"})
	var hash chain.Hash
	for seq := range uint64(3) {
		run, err := chain.NewRun(seq, hash, chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(0, 0, 0, seq+1), User: "ann", Key: "k"}))
		if err != nil {
			t.Fatal(err)
		}
		r.FromBridge(0, wire.Wrap(run.Frame("club", nil)))
		hash = run.Hash()
	}
	if r.fromChild(&wire.Standing{Channel: "club", Eager: true, After: 2}); r.runs != 1 {
		t.Errorf("it was sent %d runs", r.runs)
	}
}
