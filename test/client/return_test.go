package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/test/rig/testnet"
)

// countedConn counts its writes.
type countedConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestAPeerThatReturnsSoonIsServedFromMemoryInOneRoundTrip(t *testing.T) {
	t.Parallel()
	const roundTrip = 20 * time.Millisecond
	testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 12, RoundTrip: roundTrip}, func(t *testing.T, n *testnet.Network) {
		from, writer := map[string]shardline.Position{}, n.Peer(t)
		for shard := range uint32(4) {
			channel := localnet.ChannelIn(n.Map, shard, "talk")
			from[channel] = shardline.At(shardline.CursorAt(post(t, writer, channel, 1, 1)[0].ID))
		}
		for seats := map[string]bool{}; len(seats) < 3; {
			leaving := n.Peer(t, inShard(0))
			must(leaving.Subscribe(t.Context(), from))(t)
			seats[leaving.Status().Bridge] = true
			must(0, leaving.Close())(t)
		}
		time.Sleep(20 * time.Second)
		for channel := range from {
			post(t, writer, channel, 2, 30)
		}
		time.Sleep(time.Minute)

		var writes atomic.Int64
		var attached atomic.Bool
		peer := n.Peer(t, inShard(0), func(o *shardline.Options) {
			dial := o.Dial
			o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := dial(ctx, address)
				if attached.Load() {
					// The standby's handshake comes at a random moment.
					return conn, err
				}
				return countedConn{conn, &writes}, err
			}
		})
		attached.Store(true)
		before, began := writes.Load(), time.Now()
		s := must(peer.Subscribe(t.Context(), from))(t)
		for seqs, got := map[string]uint64{}, 0; got < 4*29; got++ {
			m := next(t, s, shardline.EventMessage).Message
			if seqs[m.Channel]++; m.Seq != seqs[m.Channel]+1 || string(m.Payload) != string(payload(m.Channel, int(m.Seq))) {
				t.Fatalf("got %+v", m)
			}
		}
		// One round trip each to the bridge and the home, and two each for the quorum's check and a quiet home's time.
		if took, wrote := time.Since(began), writes.Load()-before; took > 7*roundTrip || wrote > 2 {
			t.Errorf("it took %v, and the peer wrote %d times", took, wrote)
		}
		for _, b := range n.Bridges {
			if status := b.Status(""); status.Counters.PagesFetched > 0 || status.Counters.Pushed > 0 {
				t.Errorf("%s has counted %+v", status.Name, status.Counters)
			}
		}
	})
}
