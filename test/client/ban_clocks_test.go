package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestARevocationOutlastsClocksThatWereAhead(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		var ahead atomic.Int64
		for i := range n.Bridges {
			n.Restart(t, i, func(config *bridge.Config) {
				config.Clock = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
			})
			n.AwaitReady(t)
		}
		issued, backend := time.Now(), n.Peer(t)
		must(backend.Revoke(t.Context(), must(access.Revoke(n.Issuer, "eve", nil, issued, time.Hour))(t)))(t)
		must(0, backend.Close())(t)
		ahead.Store(int64(48 * time.Hour))
		time.Sleep(5 * time.Minute)
		wantAdmitted(t, n, "ada", issued, false)
		ahead.Store(0)
		time.Sleep(30 * time.Second)
		wantAdmitted(t, n, "ada", issued, true)
		wantAdmitted(t, n, "eve", issued, false)
		wantAdmitted(t, n, "eve", time.Now(), true)
	})
}
