package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

const (
	segmentBytes = 1400
	// slowLinkRate is 256 kbit/s, at which the largest message takes 4.1 s.
	slowLinkRate = 32_000
)

// slowLink is a device's link, which all its connections share.
type slowLink struct {
	up, down *rate.Limiter
	dials    atomic.Int32
}

func (l *slowLink) carry(o *shardline.Options) {
	l.up, l.down = rate.NewLimiter(slowLinkRate, segmentBytes), rate.NewLimiter(slowLinkRate, segmentBytes)
	dial := o.Dial
	o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		l.dials.Add(1)
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return sharedConn{conn, l}, nil
	}
}

type sharedConn struct {
	net.Conn
	link *slowLink
}

func (c sharedConn) Read(p []byte) (int, error) {
	count, err := c.Conn.Read(p[:min(len(p), segmentBytes)])
	_ = c.link.down.WaitN(context.Background(), count)
	return count, err
}

func (c sharedConn) Write(p []byte) (int, error) {
	for segment := range slices.Chunk(p, segmentBytes) {
		_ = c.link.up.WaitN(context.Background(), len(segment))
		if _, err := c.Conn.Write(segment); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// overSlowLink gives cross a peer on a slow link and one on a fast link. The slow one must keep its bridges.
func overSlowLink(t *testing.T, cross func(t *testing.T, slow, fast *shardline.Peer, largest []byte)) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 40 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		var link slowLink
		slow, fast := network.Peer(t, link.carry), network.Peer(t)
		time.Sleep(30 * time.Second)
		dials, largest := link.dials.Load(), make([]byte, 128<<10)
		_, _ = rand.Read(largest)
		cross(t, slow, fast, largest)
		if more := link.dials.Load() - dials; more > 0 {
			t.Errorf("the peer dialled %d bridges meanwhile", more)
		}
	})
}

func TestTheLargestMessageComesDownASlowLink(t *testing.T) {
	overSlowLink(t, func(t *testing.T, slow, fast *shardline.Peer, largest []byte) {
		live := subscribe(t, slow, "room", shardline.Now())
		must(fast.Send(testnet.Context(t), "room", largest))(t)
		expectSoon := func(way string, s *shardline.Subscription) {
			began := time.Now()
			if got := next(t, s, shardline.EventMessage).Message; !bytes.Equal(got.Payload, largest) || time.Since(began) > 5*time.Second {
				t.Errorf("%s, %d bytes came after %v", way, len(got.Payload), time.Since(began))
			}
		}
		expectSoon("live", live)
		must(fast.Send(testnet.Context(t), "past", largest))(t)
		time.Sleep(time.Minute)
		expectSoon("as history", subscribe(t, slow, "past", shardline.Start()))
	})
}

func TestTheLargestMessageGoesUpASlowLink(t *testing.T) {
	overSlowLink(t, func(t *testing.T, slow, _ *shardline.Peer, largest []byte) {
		// The first shows how slow the link is, and may have to go twice.
		for _, limit := range []time.Duration{10 * time.Second, 5 * time.Second} {
			began := time.Now()
			if _, err := slow.Send(testnet.Context(t), "room", largest); err != nil || time.Since(began) > limit {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
	})
}
