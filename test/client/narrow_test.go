package client_test

import (
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/testnet"
)

// megabitListener gives connections that each bring 1 Mbit/s, and counts their bytes.
type megabitListener struct {
	net.Listener
	carried *atomic.Int64
}

type megabitConn struct {
	net.Conn
	carried *atomic.Int64
}

func (l megabitListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return megabitConn{conn, l.carried}, err
}

func (c megabitConn) Read(p []byte) (int, error) {
	count, err := c.Conn.Read(p[:min(len(p), 8<<10)])
	c.carried.Add(int64(count))
	time.Sleep(time.Duration(count) * 8 * time.Microsecond)
	return count, err
}

func TestABridgeThatRestartsBehindANarrowLinkGetsWhatItMissedOnce(t *testing.T) {
	t.Parallel()
	const shards, posts, postBytes = 6, 60, 100_000
	testnet.OnVirtualTime(t, testnet.Config{Shards: shards, Bridges: 3, RoundTrip: 200 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		must(0, network.Bridges[2].Close())(t)
		ada, payload := network.Peer(t), make([]byte, postBytes)
		for i := range uint32(posts) {
			rand.Read(payload)
			must(ada.Send(t.Context(), channelIn(network.Map, i%shards), payload))(t)
		}
		must(0, ada.Close())(t)
		var carried atomic.Int64
		network.Replug(t, 2, func(l net.Listener) net.Listener { return megabitListener{l, &carried} })
		for began := time.Now(); !network.Bridges[2].Status("").Ready; time.Sleep(time.Second) {
			if time.Since(began) > 2*time.Minute {
				t.Fatalf("it is not ready after two minutes, and %d bytes", carried.Load())
			}
		}
		if carried.Load() > posts*postBytes*3/2 {
			t.Errorf("it had missed %d bytes, and was sent %d", posts*postBytes, carried.Load())
		}
	})
}
