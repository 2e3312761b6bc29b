package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/testnet"
)

func TestBesideAStalledShardTheCallerTakesARevocationToBridgesWithoutSeats(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 7, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		n.Cables.Cut(func(from, to string) bool { return from != testnet.Peers && to != testnet.Peers })
		time.Sleep(10 * time.Second)
		if _, err := revokeByMap(t, n, "eve"); err != nil {
			t.Errorf("with every bridge in reach, a revocation gave %v", err)
		}
		for _, spare := range n.Bridges[5:] {
			must(0, spare.Close())(t)
		}
		if _, err := revokeByMap(t, n, "mallory"); err == nil || !strings.Contains(err.Error(), "all but one") {
			t.Errorf("with two bridges down that have no seat, a revocation gave %v", err)
		}
	})
}
