package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// showMap gives a bridge a map, as any guest can.
func showMap(t *testing.T, n *testnet.Network, name string, m *netmap.Map) {
	t.Helper()
	to := m.Named(name)
	l := must(must(link.NewEndpoint(identity.Generate(), n.Cables.Dial(testnet.Peers)))(t).Dial(t.Context(), to.Address, to.Key))(t)
	defer l.Close()
	l.Send(&wire.Hello{Version: wire.Version, Network: m.Network[:], Role: wire.Role_ROLE_GUEST})
	l.Send(wire.SignedMap(m.Signed))
	time.Sleep(time.Second)
}

// The bridge that has missed the drop has the higher version, so that says nothing of who knows more.
func TestABridgeWithALaterChangeGivesAndTakesNothingForADroppedIssuersUser(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 6, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		ada, away, lasting := n.Peer(t, inShard(1)), n.Map.Shards[0].Seats[0], n.Issuer
		changed := func(by uint64, edit func(*netmap.Map)) *netmap.Map {
			draft := *n.Map
			draft.Version += by
			edit(&draft)
			return must(netmap.Sign(draft, n.Key))(t)
		}
		for round := range 6 {
			user, channel, leaked := fmt.Sprint("eve-", round), channelIn(n.Map, uint32(round%2)), identity.Generate()
			n.Map = changed(1, func(m *netmap.Map) { m.Issuers = append(slices.Clip(m.Issuers), identity.Of(leaked)) })
			showMap(t, n, away, n.Map)
			n.Issuer = leaked
			eve, welcomed := sayHello(t, n, away, user, time.Now())
			if n.Issuer = lasting; !welcomed {
				t.Fatalf("%s was refused", user)
			}
			eve.Send(&wire.Join{Wants: []*wire.Want{{Channel: channel, Eager: true}}})
			time.Sleep(time.Second)
			n.Cables.Cut(func(from, to string) bool {
				return from != testnet.Peers && to != testnet.Peers && (from == away || to == away)
			})
			dropped := changed(1, func(m *netmap.Map) { m.Issuers = []identity.Key{identity.Of(lasting)} })
			crossing := changed(2, func(m *netmap.Map) { m.Name = user })
			showMap(t, n, n.Map.Shards[1].Seats[0], dropped)
			showMap(t, n, away, crossing)
			must(ada.Send(t.Context(), channel, []byte("secret from "+user)))(t)
			// The links that hold the news of both changes must not outlast the cut.
			for i, other := range n.Map.Bridges {
				if other.Name != away {
					n.Restart(t, i)
				}
			}
			time.Sleep(8*time.Second + time.Duration(round/2)*700*time.Millisecond)
			wantNothingAcrossTheHeal(t, n, eve, user, channel)
			n.Map = must(dropped.Merge(crossing))(t)
		}
	})
}
