package fault

import (
	"context"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"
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
	for n.mute(far) || n.deaf(far) {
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
	return &conn{Conn: delay(c, n.get().RoundTrip/2), node: n, far: far}, nil
}

func (n *Node) mute(far string) bool { return slices.Contains(n.get().Mute, far) }
func (n *Node) deaf(far string) bool { return slices.Contains(n.get().Deaf, far) }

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
	return &conn{Conn: delay(c, roundTrip), node: l.node, far: Peers, accepted: time.Now()}, nil
}

// conn behaves as TCP does over a cut: nothing is lost, nothing passes, and not even a close is heard.
type conn struct {
	net.Conn
	node                        *Node
	far                         string
	accepted                    time.Time
	closed                      atomic.Bool
	readDeadline, writeDeadline atomic.Pointer[time.Time]
}

func (c *conn) hold(cut func(string) bool, deadline *atomic.Pointer[time.Time]) error {
	for ; !c.closed.Load(); time.Sleep(poll) {
		if !cut(c.far) {
			return nil
		}
		if at := deadline.Load(); at != nil && !at.IsZero() && time.Now().After(*at) {
			return os.ErrDeadlineExceeded
		}
	}
	return net.ErrClosed
}

func (c *conn) deaf(far string) bool {
	return c.node.deaf(far) || !c.accepted.IsZero() && c.accepted.Before(c.node.get().DeafBefore)
}

func (c *conn) Read(p []byte) (int, error) {
	count, err := c.Conn.Read(p)
	if rate := c.node.get().BytesPerSecond; rate > 0 {
		// One large read takes seconds, and must not outlast the throttle.
		due := time.Now().Add(time.Duration(count) * time.Second / time.Duration(rate))
		for time.Until(due) > 0 && c.node.get().BytesPerSecond > 0 {
			time.Sleep(min(poll, time.Until(due)))
		}
	}
	if held := c.hold(c.deaf, &c.readDeadline); held != nil {
		return 0, held
	}
	return count, err
}

func (c *conn) Write(p []byte) (int, error) {
	if err := c.hold(c.node.mute, &c.writeDeadline); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.readDeadline.Store(&t)
	return c.Conn.SetReadDeadline(t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.writeDeadline.Store(&t)
	return c.Conn.SetWriteDeadline(t)
}

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *conn) Close() error {
	if c.closed.Swap(true) {
		return nil
	}
	go func() {
		for c.node.mute(c.far) {
			time.Sleep(poll)
		}
		_ = c.Conn.Close()
	}()
	return c.Conn.SetDeadline(time.Now())
}
