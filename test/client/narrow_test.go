package client_test

import (
	"context"
	"crypto/rand"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/test/rig/shape"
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

// queueMeter works out the longest wait at a narrow link whose queue has no limit.
type queueMeter struct {
	shape.Bottleneck
	mu      sync.Mutex
	freeAt  time.Time
	longest time.Duration
}

type queuedConn struct {
	net.Conn
	meter *queueMeter
}

func (c queuedConn) Write(p []byte) (int, error) {
	m := c.meter
	m.mu.Lock()
	wait := max(time.Until(m.freeAt), 0)
	m.longest, m.freeAt = max(m.longest, wait), time.Now().Add(wait+time.Duration(len(p))*time.Second/time.Duration(m.BytesPerS))
	m.mu.Unlock()
	return c.Conn.Write(p)
}

// The link has 30 Mbit/s, and needs 7 s for the copy.
func TestARefillLeavesANarrowLinksQueueShort(t *testing.T) {
	t.Parallel()
	const posts = 3 * replica.MostKeepBytes / shardline.MaxPayloadBytes
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, Limits: roomy}, func(t *testing.T, n *testnet.Network) {
		ada, meter := n.Peer(t), &queueMeter{Bottleneck: shape.Bottleneck{BytesPerS: 30e6 / 8}}
		stock(t, ada, "club", posts, shardline.MaxPayloadBytes)
		must(0, ada.Close())(t)
		for _, b := range n.Bridges {
			must(0, b.Close())(t)
		}
		for i := range 2 {
			n.Restart(t, i, func(config *bridge.Config) {
				dial := config.Dial
				config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := dial(ctx, address)
					if err != nil || address != n.Map.Bridges[2].Address {
						return conn, err
					}
					// A bottleneck holds its writer up, which would keep the queue short. The line before it never does.
					narrow := shape.Outbound(conn, shape.Path{Narrow: &meter.Bottleneck})
					return queuedConn{shape.Outbound(narrow, shape.Path{}), meter}, nil
				}
			})
		}
		n.Restart(t, 2, func(config *bridge.Config) { config.Dir = t.TempDir() })
		began := time.Now()
		n.AwaitReady(t)
		meter.mu.Lock()
		if t.Logf("the refill took %v, and live traffic would have waited %v", time.Since(began), meter.longest); meter.longest > time.Second || time.Since(began) > 15*time.Second {
			t.Fail()
		}
		meter.mu.Unlock()
		wantHistory(t, peerAt(t, n, "bridge-2"), shardline.Query{Channel: "club"}, posts)
	})
}
