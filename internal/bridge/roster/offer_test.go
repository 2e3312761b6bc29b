package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// newCircle has one relay, on link 1, and leaves up to the given link. None has been offered a parent yet.
func newCircle(members wire.LinkID) *tape {
	r := newTape()
	r.wait(time.Second)
	for link := range members {
		r.admit(link+1, true, false)
		r.join(link+1, "club")
	}
	r.Deliver(r.now, "club", chain.At(7, chain.Hash{1}), false, 0)
	r.CalledBack(r.now, 1, true)
	r.stand(1, &wire.Standing{Eager: true, Depth: 1, Room: wire.FanOut, LeafRoom: wire.FanOut})
	return r
}

func (r *tape) stand(link wire.LinkID, standing *wire.Standing) {
	standing.Channel = "club"
	r.Receive(r.now, link, wire.Wrap(standing))
}

func (r *tape) answerOffers() {
	for len(r.topology.underWay) > 0 {
		r.stand(r.topology.underWay[0].peer.link, &wire.Standing{After: 7})
	}
}

func TestOffersGoOnlyAsFastAsTheyAreAnswered(t *testing.T) {
	const members = 20
	r := newCircle(members)
	for link := range wire.LinkID(members - 1) {
		r.stand(link+2, &wire.Standing{Eager: true, After: 7})
	}
	if want := fewPlaces + members/2; r.offers != want {
		t.Errorf("%d offers were under way at once, want %d", r.offers, want)
	}
	r.answerOffers()
	for link := range wire.LinkID(members - 1) {
		if r.directory.byLink[link+2].joined.Get("club").eager {
			r.stand(link+2, &wire.Standing{Eager: true, After: 7})
		}
	}
	if r.offers != members-1 {
		t.Errorf("%d of %d leaves had an offer once the first were answered", r.offers, members-1)
	}
}

func TestOneChildsRepairWarnsItsSiblingsOnce(t *testing.T) {
	r := newCircle(6)
	for link := range wire.LinkID(5) {
		r.stand(link+2, &wire.Standing{Eager: true, After: 7})
		r.answerOffers()
	}
	for i, want := range []int{4, 0} {
		r.Deliver(r.now, "club", chain.At(uint64(10+i), chain.Hash{2}), false, 0)
		r.fanout.sealDue(r.now + time.Second)
		clear(r.beats)
		r.Receive(r.now, 2, wire.Wrap(&wire.Pull{After: []*wire.Head{{Channel: "club", Seq: 7}}}))
		if len(r.beats) != want {
			t.Errorf("repair %d warned %d peers, want %d", i+1, len(r.beats), want)
		}
	}
}

func TestAMemberWithAParentIsServedWhenItJoins(t *testing.T) {
	r := newCircle(1)
	r.admit(2, true, true)
	r.Receive(r.now, 2, wire.Wrap(&wire.Join{Wants: []*wire.Want{{Channel: "club", After: new(uint64(5))}}}))
	if r.pushes[2] != 1 {
		t.Errorf("it was sent %d runs", r.pushes[2])
	}
}

func TestAMemberThatRestsIsOfferedNoParent(t *testing.T) {
	r := newCircle(2)
	r.stand(2, &wire.Standing{Eager: true, After: 7, Resting: true})
	r.wait(3 * wire.BeatEvery)
	resting := r.offers
	if r.stand(2, &wire.Standing{Eager: true, After: 7}); resting != 0 || r.offers != 1 {
		t.Errorf("it had %d offers in its rest, and %d in all", resting, r.offers)
	}
}
