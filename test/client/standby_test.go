package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/testnet"
)

// A peer that is back from a long cut dials its standby only 5 to 15 s later.
func TestAPeerWithNoStandbyYetLeavesASilentBridgeInTime(t *testing.T) {
	const channels = 8
	for roundTrip, limit := range map[time.Duration]time.Duration{
		2 * time.Millisecond: 2500 * time.Millisecond, 300 * time.Millisecond: 4500 * time.Millisecond,
	} {
		// The fault falls at each point between two beats.
		for phase := time.Duration(0); phase < time.Second; phase += 100 * time.Millisecond {
			t.Run(fmt.Sprintf("round trip %v/phase %v", roundTrip, phase), func(t *testing.T) {
				t.Parallel()
				testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: roundTrip}, func(t *testing.T, network *testnet.Network) {
					peer := network.Peer(t)
					network.Cables.Cut(func(from, to string) bool { return from == testnet.Peers || to == testnet.Peers })
					time.Sleep(50 * time.Second)
					network.Cables.Heal()
					testnet.Eventually(t, "the peer is back", func() bool { return peer.Status().Bridge != "" })
					time.Sleep(phase)
					network.Cables.Freeze(peer.Status().Bridge)
					began := time.Now()
					var sends sync.WaitGroup
					for channel := range channels {
						sends.Go(func() {
							if _, err := peer.Send(testnet.Context(t), fmt.Sprint("room", channel), []byte("hello")); err != nil {
								t.Error(err)
							}
						})
					}
					if sends.Wait(); time.Since(began) > limit {
						t.Errorf("over round trips of %v, the last ack took %v", roundTrip, time.Since(began))
					}
				})
			})
		}
	}
}
