package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// This is expected to fail. Only the lateness is excused.
func TestACatchUpOnAVerySlowLinkMakesNoLiveMessageLate(t *testing.T) {
	onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
		sender, peer := n.Peer(t), n.Peer(t, downlink(128))
		stock(t, sender, "album", 6, 100_000)
		live, album := subscribe(t, peer, "club", shardline.Now()), subscribe(t, peer, "album", shardline.Start())
		defer live.Close()
		defer album.Close()
		go func() {
			for _, err := range album.Events(t.Context()) {
				if err != nil {
					return
				}
			}
		}()
		var slowest time.Duration
		for i := 1; i <= 3; i++ {
			time.Sleep(time.Second)
			began := time.Now()
			post(t, sender, "club", i, i)
			expect(t, live, "club", i, i)
			slowest = max(slowest, time.Since(began))
		}
		if slowest <= 5*time.Second {
			t.Fatalf("the rest of journal/bugs/delivery-catch-up-delays-live.md has not shown: the slowest took %v", slowest)
		}
		t.Skip("expected to fail, see journal/bugs/delivery-catch-up-delays-live.md: a live message is late")
	})
}
