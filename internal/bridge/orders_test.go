package bridge_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/test/rig/testnet"
)

func afterAPost(t *testing.T, test func(*testing.T, *testnet.Network)) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		if _, err := n.Peer(t).Send(testnet.Context(t), "club", nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		test(t, n)
	})
}

// wantWaiting gives the first bridge ample time to get on. With an empty reason it must be cleared.
func wantWaiting(t *testing.T, n *testnet.Network, when, reason string) {
	t.Helper()
	time.Sleep(10 * time.Second)
	if seat := n.Bridges[0].Status("").Shards[0]; seat.Waiting != reason || seat.Cleared != (reason == "") {
		t.Fatalf("%s, the seat is %+v", when, seat.Status)
	}
}

func TestAnEpochBeginsOnlyOnAnOrderForTheSurvivorAsItIs(t *testing.T) {
	t.Parallel()
	afterAPost(t, func(t *testing.T, n *testnet.Network) {
		n.StopEpoch(t, 0, "bridge-0")
		wantWaiting(t, n, "with only the map", replica.WaitingForOrder)
		give := func(order bridge.Order, key ed25519.PrivateKey) {
			signed, err := order.Sign(key)
			if err != nil {
				t.Fatal(err)
			}
			n.Visit(t, "bridge-0").Inspect(t, signed)
		}
		give(n.Order(t, 0), n.Issuer)
		wantWaiting(t, n, "on an issuer's order", replica.WaitingForOrder)
		for what, spoil := range map[string]func(*bridge.Order){
			"for another force":     func(o *bridge.Order) { o.Forced++ },
			"for another copy":      func(o *bridge.Order) { o.Shards[0] = replica.Order{Epoch: 1} },
			"from before a restart": func(*bridge.Order) { n.Restart(t, 0) },
		} {
			order := n.Order(t, 0)
			spoil(&order)
			give(order, n.Key)
			wantWaiting(t, n, "on an order "+what, replica.WaitingForOrder)
		}
		n.BeginEpoch(t, 0)
		wantWaiting(t, n, "on the right order", "")
	})
}

func TestAnOrderEndsWithItsLink(t *testing.T) {
	t.Parallel()
	afterAPost(t, func(t *testing.T, n *testnet.Network) {
		n.StopEpoch(t, 0, "bridge-0")
		wantWaiting(t, n, "with only the map", replica.WaitingForOrder)
		if err := n.Bridges[2].Close(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		n.BeginEpoch(t, 0).Close()
		time.Sleep(time.Second)
		n.Restart(t, 2)
		wantWaiting(t, n, "once the command has gone", replica.WaitingForOrder)
	})
}

func TestAHeldBridgeIsReleasedByAnOrderAndNotByAMap(t *testing.T) {
	t.Parallel()
	afterAPost(t, func(t *testing.T, n *testnet.Network) {
		n.Restart(t, 0, func(config *bridge.Config) { config.Held = true })
		wantWaiting(t, n, "at the start", bridge.WaitingHeld)
		n.StopEpoch(t, 0, "bridge-0")
		wantWaiting(t, n, "with only the map", bridge.WaitingHeld)
		n.BeginEpoch(t, 0)
		wantWaiting(t, n, "on the order", "")
	})
}
