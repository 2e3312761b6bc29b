package client_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

// deafened drops all that arrives once deaf is set.
type deafened struct {
	net.Conn
	deaf *atomic.Bool
}

func (d deafened) Read(p []byte) (int, error) {
	for {
		if n, err := d.Conn.Read(p); err != nil || !d.deaf.Load() {
			return n, err
		}
	}
}

// The banned peer no longer hears its bridges, so it is the relay that must end its edge.
func TestARelayStopsServingABannedUser(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	var deaf atomic.Bool
	banned := network.Peer(t, func(o *shardline.Options) {
		o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err == nil && slices.ContainsFunc(network.Map.Bridges, func(b netmap.Bridge) bool { return b.Address == address }) {
				conn = deafened{conn, &deaf}
			}
			return conn, err
		}
	})
	// A bridge introduces only its own peers to each other.
	var relays []*shardline.Peer
	for len(relays) < 9 || relays[len(relays)-1].Status().Bridge != banned.Status().Bridge {
		relays = append(relays, network.Peer(t, asRelay(t)))
		subscribe(t, relays[len(relays)-1], "club", shardline.Now())
	}
	s, posted := subscribe(t, banned, "club", shardline.Now()), 0
	testnet.Eventually(t, "it gets messages from a relay", func() bool {
		posted++
		post(t, relays[0], "club", posted, posted)
		expect(t, s, "club", posted, posted)
		return banned.Status().Counters.FromPeers > 0
	})
	deaf.Store(true)
	began := time.Now()
	must(relays[0].Revoke(t.Context(), must(access.Revoke(network.Issuer, banned.Status().User, nil, began, time.Hour))(t)))(t)
	testnet.Eventually(t, "its parent has pruned it", func() bool { return banned.Status().Channels[0].Parent == "" })
	if took := time.Since(began); took > 2*time.Second {
		t.Errorf("that took %v", took)
	} else {
		t.Log("the edge ended after", took)
	}
	last := subscribe(t, relays[8], "club", shardline.Now())
	post(t, relays[0], "club", posted+1, posted+20)
	expect(t, last, "club", posted+1, posted+20)
	if head := banned.Status().Channels[0].Head; head != uint64(posted) {
		t.Errorf("it has got message %d", head)
	}
}
