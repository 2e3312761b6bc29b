package mesh

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// adoptsUser is adopts for a child whose ticket names a user.
func (r *relay) adoptsUser(now time.Duration, child wire.LinkID, user, channel string) bool {
	r.Accept(now, child, identity.Key{byte(child)}, netip.MustParseAddr("192.0.2.3"))
	ticket := &wire.Ticket{ExpiresMs: math.MaxInt64, User: access.TicketUser(user, r.netmap.Issuers[0])}
	r.FromNeighbour(now, child, wire.Wrap(&wire.Graft{Channel: channel, Ticket: ticket}))
	return !slices.Contains(r.pruned, child)
}

func banOf(user string) *wire.Frame {
	return wire.Wrap(&wire.Banned{Users: []uint64{access.UserHash(user)}})
}

func TestARelayThatHasJustLostTouchHearsOfABanFromItsParent(t *testing.T) {
	const eve, ada, heardAt = 50, 51, 3 * time.Second
	r := newRelay()
	r.adoptsUser(0, eve, "eve", "club")
	r.adoptsUser(0, ada, "ada", "club")
	run, err := chain.NewRun(0, chain.Hash{}, chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(1, 0, 0, 1)}))
	if err != nil {
		t.Fatal(err)
	}
	r.FromNeighbour(heardAt, parent, banOf("eve"))
	r.FromNeighbour(heardAt, parent, wire.Wrap(run.Frame("club", &wire.Seal{})))
	if !slices.Equal(r.pruned, []wire.LinkID{eve}) || !slices.Equal(r.runs, []string{"51 ban in club", "51 false"}) {
		t.Errorf("it has pruned %v, and sent %v", r.pruned, r.runs)
	}
	if r.adoptsUser(heardAt+hearsayTime-1, 52, "eve", "club") || !r.adoptsUser(heardAt+hearsayTime, 53, "eve", "club") {
		t.Errorf("around the end of the parent's word, it has pruned %v", r.pruned)
	}
}

func TestARelayTellsEachChildOnceOfItsBridgesBans(t *testing.T) {
	r := newRelay()
	r.adopts(firstChild, "club")
	r.adopts(firstChild, "square")
	r.FromBridge(0, banOf("eve"))
	r.FromNeighbour(0, parent, banOf("eve"))
	r.take(t, "club", false)
	if r.take(t, "square", false); !slices.Equal(r.runs, []string{"50 ban in all", "50 false", "50 false"}) {
		t.Errorf("it sent %v", r.runs)
	}
}

func TestAParentThatLiesHarmsOnlyTheChannelsThatItFeeds(t *testing.T) {
	r := newRelay()
	r.adoptsUser(0, 50, "ada", "square")
	r.adoptsUser(0, 51, "bob", "square")
	for _, channel := range []string{"", "square"} {
		lie := banOf("ada")
		lie.GetBanned().Channel = channel
		r.FromNeighbour(0, parent, lie)
	}
	if r.take(t, "square", false); len(r.pruned) > 0 || !slices.Equal(r.runs, []string{"50 false", "51 false"}) {
		t.Errorf("it has pruned %v, and sent %v", r.pruned, r.runs)
	}
}

func TestAParentsWordCountsSoonAfterAnEarlierBanHasEnded(t *testing.T) {
	r := newRelay()
	r.FromBridge(0, banOf("eve"))
	if !r.adoptsUser(wire.BanLife, 50, "eve", "club") {
		t.Fatal("the first ban has not ended")
	}
	if r.FromNeighbour(wire.BanLife+time.Second, parent, banOf("eve")); !slices.Equal(r.pruned, []wire.LinkID{50}) {
		t.Errorf("it has pruned %v", r.pruned)
	}
}

func TestAParentCannotMakeARelayRememberWithoutEnd(t *testing.T) {
	r := newRelay()
	for range 3 {
		r.FromNeighbour(0, parent, wire.Wrap(&wire.Banned{Users: make([]uint64, maxHearsay-1)}))
	}
	if kept := len(r.channels.Get("club").hearsay.recent); kept != maxHearsay {
		t.Errorf("it remembers %d bans", kept)
	}
}
