package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

// liveBesideCatchUp returns the longest wait for a live message, while a peer catches up on an album for up to a minute.
func liveBesideCatchUp(t *testing.T, n *testnet.Network, kbit float64, count, bytes int) (slowest time.Duration, ended bool) {
	sender, peer := n.Peer(t), n.Peer(t, downlink(kbit))
	stock(t, sender, "album", count, bytes)
	live, behind := subscribe(t, peer, "club", shardline.Now()), subscribe(t, peer, "album", shardline.Start())
	defer live.Close()
	defer behind.Close()
	caughtUp, start := make(chan time.Duration, 1), time.Now()
	go func() {
		for event, err := range behind.Events(t.Context()) {
			if err != nil || event.Message.Seq == uint64(count) {
				caughtUp <- time.Since(start)
				return
			}
		}
	}()
	for i := 1; len(caughtUp) == 0 && time.Since(start) < time.Minute; i++ {
		time.Sleep(time.Second)
		began := time.Now()
		post(t, sender, "club", i, i)
		expect(t, live, "club", i, i)
		slowest = max(slowest, time.Since(began))
	}
	return slowest, len(caughtUp) > 0
}

// The link needs 38 s for each album.
func TestACatchUpOnAVerySlowLinkMakesNoLiveMessageLate(t *testing.T) {
	for _, album := range []struct{ count, bytes int }{{6, 100_000}, {300, 2000}} {
		t.Run(fmt.Sprint(album.bytes), func(t *testing.T) {
			onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
				if slowest, ended := liveBesideCatchUp(t, n, 128, album.count, album.bytes); !ended || slowest > 5*time.Second {
					t.Errorf("a live message took %v, and the catch-up has ended: %v", slowest, ended)
				}
			})
		})
	}
}

func TestACatchUpAt64KbitMakesNoLiveMessageLate(t *testing.T) {
	onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
		if slowest, ended := liveBesideCatchUp(t, n, 64, 2, 100_000); !ended || slowest > 5*time.Second {
			t.Skipf("expected to fail: a live message took %v, and the catch-up has ended: %v (journal/bugs/delivery-catch-up-delays-live.md)", slowest, ended)
		}
	})
}

// The link needs 16 s. A median phone's two days are 65 times as much.
func TestKnownACatchUpOnASlowLinkEndsWithinSeconds(t *testing.T) {
	onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
		stock(t, n.Peer(t), "club", 20, 100_000)
		peer, began := n.Peer(t, downlink(1000)), time.Now()
		wantHistory(t, peer, shardline.Query{Channel: "club"}, 20)
		if took := time.Since(began); took > 10*time.Second {
			t.Skipf("expected to fail: 2 MB took %v at 1 Mbit/s (journal/bugs/K34.md)", took)
		}
		t.Error("the bug no longer shows, so make this an ordinary test")
	})
}
