package returns_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/rig/testnet"
)

// awayFor returns the options of a peer that has run before, and has been closed for some time.
func awayFor(t *testing.T, n *testnet.Network, away time.Duration) shardline.Options {
	options := n.Options()
	options.Dir = t.TempDir()
	first := must(shardline.Open(t.Context(), options))(t)
	time.Sleep(5 * time.Second)
	must(0, first.Close())(t)
	time.Sleep(away)
	return options
}

// Each of the three steps of its dial takes over half of the second after which it would try another bridge.
func TestASlowPeerDialsNoSecondBridgeWhileTheFirstAnswers(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		const lap = 600 * time.Millisecond
		options := awayFor(t, n, 20*time.Second)
		var dials atomic.Int32
		dial := options.Dial
		options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			dials.Add(1)
			time.Sleep(lap)
			conn, err := dial(ctx, address)
			return &lateReader{Conn: conn, by: lap}, err
		}
		began := time.Now()
		peer := must(shardline.Open(t.Context(), options))(t)
		defer peer.Close()
		if took := time.Since(began); dials.Load() != 1 || took < 3*lap {
			t.Errorf("it was welcomed after %d dials and %v", dials.Load(), took)
		}
	})
}

// lateReader notices each answer late.
type lateReader struct {
	net.Conn
	by    time.Duration
	asked atomic.Bool
}

func (c *lateReader) Write(p []byte) (int, error) {
	c.asked.Store(true)
	return c.Conn.Write(p)
}

func (c *lateReader) Read(p []byte) (int, error) {
	count, err := c.Conn.Read(p)
	if c.asked.Swap(false) {
		time.Sleep(c.by)
	}
	return count, err
}

func TestAReturnersPostDoesNotWaitForTheHomesOfItsSubscriptions(t *testing.T) {
	t.Parallel()
	const roundTrip = 2 * time.Millisecond
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 6, RoundTrip: roundTrip}, func(t *testing.T, n *testnet.Network) {
		options := awayFor(t, n, 20*time.Second)
		options.NoWait = true
		peer := must(shardline.Open(t.Context(), options))(t)
		defer peer.Close()
		own := uint32(peer.Status().Shard)
		// Nobody hears the far shard's bridges, so the read stays unanswered.
		n.Cables.Cut(func(from, _ string) bool { return n.Map.HasSeat(from, 1-own) })
		go func() {
			_, _ = peer.Subscribe(t.Context(), map[string]shardline.Position{localnet.ChannelIn(n.Map, 1-own, "far"): shardline.Now()})
		}()
		synctest.Wait()
		began := time.Now()
		must(peer.Send(t.Context(), localnet.ChannelIn(n.Map, own, "near"), nil))(t)
		if took := time.Since(began); took > 25*roundTrip {
			t.Errorf("the post was saved after %v", took)
		}
	})
}
