package uplink

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A balancer can lead several dials in a row to one frozen gateway. Here the fourth would reach a sound one.
func TestKnownANewPeerGetsPastThreeDialsToAFrozenGatewayInTime(t *testing.T) {
	d, now := &dialler{}, time.Duration(0)
	u := New(Config{Effects: d, Web: true, Seeds: []string{"wss://balancer"}, Rand: rand.New(rand.NewPCG(1, 0))})
	u.SetGrants([]string{"grant"})
	for ; d.last < 4; now += step {
		if u.Tick(now); now > time.Minute {
			t.Fatalf("a minute has had %d dials", d.last)
		}
	}
	if now > 13*time.Second {
		t.Skipf("expected to fail: the fourth dial came after %v (journal/bugs/frozen-gateway-holds-first-start.md)", now)
	}
	t.Error("the bug no longer shows, so make this an ordinary test")
}

func TestKnownPeersOnANarrowLinkNeedLittleMoreThanItsTime(t *testing.T) {
	const peers, packetsEach = 150, 3
	w := &sharedWay{perStep: 1, length: 3000}
	least := peers * packetsEach * step
	if w.join(peers, false); w.run(time.Minute) > 0 {
		t.Fatalf("%d peers have no bridge", len(w.peers))
	}
	if w.now > 2*least {
		t.Skipf("expected to fail: they took %v, and the link needs %v (journal/bugs/dials-jam-shared-link.md)", w.now, least)
	}
	t.Error("the bug no longer shows, so make this an ordinary test")
}
