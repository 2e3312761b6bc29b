package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// bareLink is a peer's link without the peer, so that a test can write its own attempts.
func bareLink(t *testing.T, network *testnet.Network, key ed25519.PrivateKey, user string) (l *link.Link) {
	t.Helper()
	grant := must(network.Grant(user, access.Everything(), time.Hour)(t.Context(), identity.Of(key).String()))(t)
	endpoint, bridge := must(link.NewEndpoint(key, nil))(t), network.Map.Bridges[0]
	testnet.Eventually(t, "the bridge welcomes the link", func() bool {
		l = must(endpoint.Dial(t.Context(), bridge.Address, bridge.Key))(t)
		t.Cleanup(l.Close)
		l.Send(&wire.Hello{
			Version: wire.Version, Network: network.Map.Network[:], Role: wire.Role_ROLE_STANDBY,
			MapVersion: network.Map.Version, Grants: []string{grant},
		})
		return must(l.ReadWithin(testnet.Patience))(t).GetWelcome() != nil
	})
	return l
}

// slowPath holds what a peer writes, and delivers it even after the peer has gone.
type slowPath struct {
	mu      sync.Mutex
	holding bool
	conns   []*slowConn
}

type slowConn struct {
	net.Conn
	path *slowPath
	held bytes.Buffer
}

func (p *slowPath) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns = append(p.conns, &slowConn{Conn: conn, path: p})
	return p.conns[len(p.conns)-1], nil
}

func (c *slowConn) Write(data []byte) (int, error) {
	c.path.mu.Lock()
	defer c.path.mu.Unlock()
	if c.path.holding {
		return c.held.Write(data)
	}
	return c.Conn.Write(data)
}

func (c *slowConn) Close() error { return c.SetReadDeadline(time.Now()) }

func (p *slowPath) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

func TestADeadPeersSendIsNotSavedAfterFourSeconds(t *testing.T) {
	t.Parallel()
	network, path := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), new(slowPath)
	peer := network.Peer(t, func(o *shardline.Options) { o.Dial = path.dial })
	must(peer.Send(t.Context(), "club", []byte("alive")))(t)
	path.locked(func() { path.holding = true })
	peer.SendAsync("club", make([]byte, 4096))
	testnet.Eventually(t, "the attempt is on its way", func() (held bool) {
		path.locked(func() {
			for _, c := range path.conns {
				held = held || c.held.Len() > 4096
			}
		})
		return held
	})
	must(0, peer.Close())(t)

	time.Sleep(4 * time.Second)
	path.locked(func() {
		for _, c := range path.conns {
			t.Cleanup(func() { _ = c.Conn.Close() })
			_, _ = c.held.WriteTo(c.Conn)
		}
	})
	reader := network.Peer(t)
	testnet.Eventually(t, "a bridge has found the attempt expired", func() (expired bool) {
		for _, bridge := range network.Bridges {
			expired = expired || bridge.Status("").Counters.Problems[wire.Code_CODE_EXPIRED.Label()] > 0
		}
		if head := must(reader.Heads(t.Context(), []string{"club"}))(t)[0]; head.Seq != 1 {
			t.Fatalf("the head is %d", head.Seq)
		}
		return expired
	})
}

func TestAPeersWrongClockPlaysNoPart(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{-400 * 24 * time.Hour, -time.Minute, time.Minute, 400 * 24 * time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			t.Parallel()
			network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Ahead: ahead})
			sender, reader := network.Peer(t, asRelay(t)), network.Peer(t)
			live := subscribe(t, reader, "club", shardline.Now())
			began := time.Now().Add(ahead)
			acks := post(t, sender, "club", 1, 5)
			time.Sleep(10 * time.Millisecond)
			acks = append(acks, post(t, sender, "club", 6, 10)...)
			expect(t, live, "club", 1, 10)
			if at := acks[0].ID.Time(); at.Before(began.Add(-time.Second)) || at.After(time.Now().Add(ahead+time.Second)) {
				t.Errorf("a post of %v, in the network's time, is stamped %v", began, at)
			}
			next := uint64(6)
			for message, err := range reader.History(testnet.Context(t), shardline.Query{Channel: "club", Since: acks[5].ID.Time()}).Messages() {
				if err != nil || message.Seq != next {
					t.Fatalf("want message %d, got %d, %v", next, message.Seq, err)
				}
				next++
			}
			if next != 11 {
				t.Errorf("the query ended before message %d", next)
			}
		})
	}
}
