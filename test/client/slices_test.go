package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestACatchUpOnAVerySlowLinkMakesNoLiveMessageLate(t *testing.T) {
	for _, album := range []struct{ count, bytes int }{{6, 100_000}, {300, 2000}} {
		t.Run(fmt.Sprint(album.bytes), func(t *testing.T) {
			onRoomyShard(t, func(t *testing.T, n *testnet.Network) {
				sender, peer := n.Peer(t), n.Peer(t, downlink(128))
				stock(t, sender, "album", album.count, album.bytes)
				live, behind := subscribe(t, peer, "club", shardline.Now()), subscribe(t, peer, "album", shardline.Start())
				defer live.Close()
				defer behind.Close()
				caughtUp, start := make(chan time.Duration, 1), time.Now()
				go func() {
					for event, err := range behind.Events(t.Context()) {
						if err != nil || event.Message.Seq == uint64(album.count) {
							caughtUp <- time.Since(start)
							return
						}
					}
				}()
				// The link needs 38 s for the album.
				var slowest time.Duration
				for i := 1; len(caughtUp) == 0 && time.Since(start) < time.Minute; i++ {
					time.Sleep(time.Second)
					began := time.Now()
					post(t, sender, "club", i, i)
					expect(t, live, "club", i, i)
					slowest = max(slowest, time.Since(began))
				}
				if len(caughtUp) == 0 || slowest > 5*time.Second {
					t.Fatalf("a live message took %v, and the catch-up has ended: %v", slowest, len(caughtUp) > 0)
				}
				t.Logf("a live message took up to %v, and the catch-up %v", slowest, <-caughtUp)
			})
		})
	}
}
