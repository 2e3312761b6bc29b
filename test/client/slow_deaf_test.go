package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// Each post takes 0.4 s to arrive, so the link is idle for half of the time, and a ping is given twice its second.
func TestSlowLiveMessagesHideNoDeafBridge(t *testing.T) {
	onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t, downlink(800))
		sender := n.Peer(t, func(o *shardline.Options) { o.Dial = n.Cables.Dial("sender") })
		stock(t, sender, "club", 1, 10)
		subscribe(t, peer, "square", shardline.Now())
		time.Sleep(5 * time.Second)
		for i := range 10 {
			time.AfterFunc(time.Duration(i)*800*time.Millisecond, func() { sender.SendAsync("square", make([]byte, 40_000)) })
		}
		bridge, began := peer.Status().Bridge, time.Now()
		n.Cables.Cut(func(from, to string) bool { return from == testnet.Peers && to == bridge })
		if wantHistory(t, peer, shardline.Query{Channel: "club"}, 1); time.Since(began) > 3500*time.Millisecond {
			t.Errorf("the read took %v", time.Since(began))
		}
	})
}

func TestAReadBehindABacklogOfLiveMessagesKeepsItsBridge(t *testing.T) {
	onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
		peer, sender := n.Peer(t, downlink(800)), n.Peer(t)
		stock(t, sender, "club", 1, 10)
		subscribe(t, peer, "square", shardline.Now())
		time.Sleep(5 * time.Second)
		bridge := peer.Status().Bridge
		stock(t, sender, "square", 25, 40_000)
		if wantHistory(t, peer, shardline.Query{Channel: "club"}, 1); peer.Status().Bridge != bridge {
			t.Errorf("the peer has moved from %s to %s", bridge, peer.Status().Bridge)
		}
	})
}
