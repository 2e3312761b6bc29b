package client_test

import (
	"sync"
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
		wantHistory(t, peer, shardline.Query{Channel: "club"}, 1)
		if took := time.Since(began); took > 3500*time.Millisecond {
			t.Errorf("the read took %v, which is more than the open bug explains", took)
		} else if took > 2500*time.Millisecond {
			t.Skipf("expected to fail: the read took %v (journal/bugs/phones-busy-channel-hides-deaf-bridge.md)", took)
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

// The posts take two thirds of the link. A download from the standby would not yield to them.
func TestADownloadThatBeginsBehindLiveMessagesMakesNoneLate(t *testing.T) {
	onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
		const pictures, backlog, later = 30, 7, 60
		peer, sender := n.Peer(t, downlink(800)), n.Peer(t)
		stock(t, sender, "album", pictures, 100_000)
		live := subscribe(t, peer, "square", shardline.Now())
		time.Sleep(5 * time.Second)
		stock(t, sender, "square", backlog, 40_000)
		var download sync.WaitGroup
		defer download.Wait()
		download.Go(func() { wantHistory(t, peer, shardline.Query{Channel: "album"}, pictures) })
		for i := range later {
			time.AfterFunc(time.Duration(i)*600*time.Millisecond, func() { sender.SendAsync("square", make([]byte, 40_000)) })
		}
		for range backlog + later {
			if message := next(t, live, shardline.EventMessage).Message; time.Since(message.Time) > 5*time.Second {
				t.Fatalf("post %d took %v", message.Seq, time.Since(message.Time))
			}
		}
	})
}
