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
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestARelayEndsTheTicketsOfADroppedIssuerOrABannedUser(t *testing.T) {
	r, kept, leaked := newRelay(), identity.Key{1}, identity.Key{2}
	list := func(issuers ...identity.Key) {
		m := *r.netmap
		m.Issuers, m.Bridges = issuers, []netmap.Bridge{{Name: "the tickets' signer"}}
		r.SetMap(0, &m)
	}
	graft := func(child wire.LinkID, user uint64) {
		r.Accept(0, child, identity.Key{byte(child)}, netip.MustParseAddr("192.0.2.3"))
		r.FromNeighbour(0, child, wire.Wrap(&wire.Graft{Channel: "club", Ticket: &wire.Ticket{ExpiresMs: math.MaxInt64, User: user}}))
	}
	list(kept, leaked)
	graft(50, access.TicketUser("ada", kept))
	graft(51, access.TicketUser("thief", leaked))
	list(kept)
	if graft(53, access.TicketUser("thief", leaked)); !slices.Equal(r.pruned, []wire.LinkID{51, 53}) {
		t.Fatalf("with the issuer dropped, it has pruned %v", r.pruned)
	}
	if r.FromBridge(0, wire.Wrap(&wire.Banned{Users: []uint64{access.UserHash("ada")}})); !slices.Equal(r.pruned, []wire.LinkID{51, 53, 50}) {
		t.Errorf("after a ban, it has pruned %v", r.pruned)
	}
}

func TestARelayThatMayHaveMissedABanPassesNothingOn(t *testing.T) {
	for name, c := range map[string]struct {
		beat *wire.Beat
		runs int
	}{"in touch": {&wire.Beat{}, 1}, "cut off": {nil, 0}, "at a bridge that is cut off": {&wire.Beat{Stale: []uint32{0}}, 0}} {
		r, now := newRelay(), time.Duration(0)
		r.adopts(firstChild, "club")
		for ; now < 7*time.Second; now += time.Second {
			if c.beat != nil {
				r.FromBridge(now, wire.Wrap(c.beat))
			}
		}
		run, err := chain.NewRun(0, chain.Hash{}, chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(1, 0, 0, 1)}))
		if err != nil {
			t.Fatal(err)
		}
		r.FromNeighbour(now, parent, wire.Wrap(run.Frame("club", &wire.Seal{})))
		r.FromNeighbour(now, firstChild, wire.Wrap(&wire.Pull{After: []*wire.Head{{Channel: "club"}}}))
		if window, _ := r.Window("club"); window.Head.Seq != 1 || len(r.runs) != c.runs {
			t.Errorf("%s, it has %d messages and has passed on %d", name, window.Head.Seq, len(r.runs))
		}
	}
}

func TestARelayEndsTheTicketsThatARetiredKeyHasSigned(t *testing.T) {
	r, kept, leaked := newRelay(), netmap.Bridge{Key: identity.Key{1}}, netmap.Bridge{Key: identity.Key{2}}
	list := func(bridges ...netmap.Bridge) {
		m := *r.netmap
		m.Bridges = bridges
		r.SetMap(0, &m)
	}
	list(kept, leaked)
	// Each child renews its ticket, and the later one counts.
	for i, signers := range [][]netmap.Bridge{{leaked, kept}, {kept, leaked}} {
		child := firstChild + wire.LinkID(i)
		r.Accept(0, child, identity.Key{byte(child)}, netip.MustParseAddr("192.0.2.3"))
		for _, by := range signers {
			r.FromNeighbour(0, child, wire.Wrap(&wire.Graft{Channel: "club", Ticket: &wire.Ticket{ExpiresMs: math.MaxInt64, Signer: by.Key.Signer()}}))
		}
	}
	if list(kept); !slices.Equal(r.pruned, []wire.LinkID{firstChild + 1}) {
		t.Errorf("it has pruned %v", r.pruned)
	}
}
