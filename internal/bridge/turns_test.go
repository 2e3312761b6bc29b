package bridge_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// waitsOfAReturn counts the waits for the lock on all bridges, from a peer's dial until it has the one message
// that it has missed in each channel. If others follow those, it is in the bridge's memory.
func waitsOfAReturn(t *testing.T, n *testnet.Network, channels int, followed bool) (waits uint64) {
	ctx, author, from := testnet.Context(t), n.Peer(t), map[string]shardline.Position{}
	for i := range channels {
		from["club-"+strconv.Itoa(i)] = shardline.Now()
	}
	for i := 0; followed && i < 12; i++ {
		if _, err := n.Peer(t).Subscribe(ctx, from); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(5 * time.Second)
	for channel := range from {
		if _, err := author.Send(ctx, channel, []byte("missed")); err != nil {
			t.Fatal(err)
		}
		from[channel] = shardline.Start()
	}
	time.Sleep(time.Second)
	for _, b := range n.Bridges {
		waits -= b.Waits()
	}
	subscription, err := n.Peer(t).Subscribe(ctx, from)
	if err != nil {
		t.Fatal(err)
	}
	for event, err := range subscription.Events(ctx) {
		if err != nil {
			t.Fatal(err)
		}
		if event.Kind == shardline.EventMessage {
			if channels--; channels == 0 {
				break
			}
		}
	}
	for _, b := range n.Bridges {
		waits += b.Waits()
	}
	return waits
}

func TestAReturnTakesFewTurnsAtTheLock(t *testing.T) {
	const channels, few = 50, 25
	for name, c := range map[string]struct {
		followed bool
		most     uint64
	}{"from disk": {false, few}, "from memory": {true, few + channels}} {
		t.Run(name, func(t *testing.T) {
			testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
				waits := waitsOfAReturn(t, n, channels, c.followed)
				if t.Logf("%d turns", waits); waits > c.most {
					t.Errorf("a return to %d channels took over %d turns", channels, c.most)
				}
			})
		})
	}
}
