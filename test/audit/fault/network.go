package fault

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/shardline/shardline/test/rig/shape"
)

// bridgeHost is the loopback address from which bridges dial, so that a listener can tell them from peers.
var bridgeHost = net.IPv4(127, 0, 0, 2)

// DialAsPeer is a peer's dialler. Its conditions know every far end as Peers.
func (n *Node) DialAsPeer(ctx context.Context, address string) (net.Conn, error) {
	return n.dial(ctx, &net.Dialer{}, address, Peers)
}

func (n *Node) dialAsBridge(ctx context.Context, address string) (net.Conn, error) {
	return n.dial(ctx, &net.Dialer{LocalAddr: &net.TCPAddr{IP: bridgeHost}}, address, address)
}

func (n *Node) dial(ctx context.Context, dialler *net.Dialer, address, far string) (net.Conn, error) {
	for slices.Contains(n.get().Mute, far) || slices.Contains(n.get().Deaf, far) {
		select {
		case <-time.After(max(n.get().Redial, poll)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	c, err := dialler.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return n.obey(delay(c, n.get().RoundTrip/2), far, time.Time{}), nil
}

type listener struct {
	net.Listener
	node *Node
}

// Listen puts the links that peers open to a listener under the node's conditions.
func (n *Node) Listen(l net.Listener) net.Listener { return listener{l, n} }

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	roundTrip := l.node.get().RoundTrip
	if c.RemoteAddr().(*net.TCPAddr).IP.Equal(bridgeHost) {
		return delay(c, roundTrip/2), nil
	}
	// A peer process cannot delay its half.
	return l.node.obey(delay(c, roundTrip), Peers, time.Now()), nil
}

func delay(c net.Conn, by time.Duration) net.Conn {
	if by == 0 {
		return c
	}
	return shape.Outbound(c, shape.Path{Delay: by})
}

// obey puts a link under the node's cuts and throttle. One that the node dialled was accepted at the zero time.
func (n *Node) obey(c net.Conn, far string, accepted time.Time) net.Conn {
	in := n.conditions.Way(func(now Conditions) bool {
		return slices.Contains(now.Deaf, far) || !accepted.IsZero() && accepted.Before(now.DeafBefore)
	})
	out := n.conditions.Way(func(now Conditions) bool { return slices.Contains(now.Mute, far) })
	return shape.Gate(throttled{c, n}, in, out)
}

type throttled struct {
	net.Conn
	node *Node
}

func (c throttled) Read(p []byte) (int, error) {
	count, err := c.Conn.Read(p)
	if rate := c.node.get().BytesPerSecond; rate > 0 {
		// One large read takes seconds, and must not outlast the throttle.
		due := time.Now().Add(time.Duration(count) * time.Second / time.Duration(rate))
		for time.Until(due) > 0 && c.node.get().BytesPerSecond > 0 {
			time.Sleep(min(poll, time.Until(due)))
		}
	}
	return count, err
}
