package testnet

import (
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/shape"
	"github.com/shardline/shardline/test/rig/slow"
)

// Cables are TCP in memory. With them a whole network runs on synctest's clock, so a test can hold
// it to a time on any machine. Hosts are known by name.
type Cables struct {
	roundTrip   time.Duration
	windowBytes int

	mu        sync.Mutex
	listeners map[string]*listener
	cut       shape.Setting[cut]
}

type cut struct {
	between func(from, to string) bool
	frozen  string
}

// OnVirtualTime runs a test on a network with a RoundTrip, whose clock moves only while all of it waits.
// Under the race detector the test runs in a process of its own, so all its checks belong inside this call.
func OnVirtualTime(t *testing.T, config Config, test func(*testing.T, *Network)) {
	slow.Test(t)
	if ranApart(t) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		// The clock stops with the test, and what has been closed may still have timers to wait for.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t, Start(t, config))
	})
}

func newCables(roundTrip time.Duration, windowBytes int) *Cables {
	c := &Cables{roundTrip: roundTrip, windowBytes: windowBytes, listeners: map[string]*listener{}}
	c.Heal()
	return c
}

// Cut holds up what one host sends another, until the next Cut or Heal. As over TCP, nothing is
// lost, and not even a close is heard.
func (c *Cables) Cut(between func(from, to string) bool) { c.cut.Set(cut{between: between}) }

// Freeze cuts a host off, except that it still accepts connections, as a stopped process does.
func (c *Cables) Freeze(host string) {
	c.cut.Set(cut{func(from, to string) bool { return from == host || to == host }, host})
}

// Heal ends the cut.
func (c *Cables) Heal() { c.Cut(func(string, string) bool { return false }) }

func (c *Cables) way(from, to string) shape.Way {
	return c.cut.Way(func(now cut) bool { return now.between(from, to) })
}

type listener struct {
	host    string
	address net.Addr
	arrived chan net.Conn
	ctx     context.Context
	close   context.CancelFunc
}

// Listen opens a port of a host.
func (c *Cables) Listen(host string) net.Listener {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.listenAt(host, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(len(c.listeners)+1)))
}

// Replug starts a closed bridge again on Cables, behind a changed listener.
func (n *Network) Replug(t T, i int, change func(net.Listener) net.Listener) {
	t.Helper()
	n.configs[i].Listener = change(n.Cables.listenAgain(n.Map.Bridges[i]))
	n.start(t, i)
}

func (c *Cables) listenAgain(closed netmap.Bridge) net.Listener {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.listenAt(closed.Name, netip.MustParseAddrPort(closed.Address))
}

func (c *Cables) listenAt(host string, address netip.AddrPort) net.Listener {
	l := &listener{host: host, address: net.TCPAddrFromAddrPort(address), arrived: make(chan net.Conn)}
	l.ctx, l.close = context.WithCancel(context.Background())
	c.listeners[address.String()] = l
	return l
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Close() error {
	l.close()
	return nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.arrived:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Dial returns a host's dialler.
func (c *Cables) Dial(host string) link.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		c.mu.Lock()
		l := c.listeners[address]
		c.mu.Unlock()
		if l == nil {
			return nil, syscall.ECONNREFUSED
		}
		there, back := c.way(host, l.host), c.way(l.host, host)
		reached := l.host == c.cut.Get().frozen || there.Await(ctx.Done()) && back.Await(ctx.Done())
		if !reached || !shape.Sleep(c.roundTrip, ctx.Done()) {
			return nil, ctx.Err()
		}
		path := shape.Path{Delay: c.roundTrip / 2, WindowBytes: c.windowBytes}
		out, in := shape.NewLine(path), shape.NewLine(path)
		select {
		case l.arrived <- newEnd(out, in, there, l.address):
			return newEnd(in, out, back, l.address), nil
		case <-l.ctx.Done():
			return nil, syscall.ECONNREFUSED
		}
	}
}

// end is one end of a connection. Links set no deadline that matters, so it ignores them.
type end struct {
	in, out *shape.Line
	inward  shape.Way
	address net.Addr
	ctx     context.Context
	close   context.CancelFunc
}

func newEnd(in, out *shape.Line, inward shape.Way, address net.Addr) *end {
	e := &end{in: in, out: out, inward: inward, address: address}
	e.ctx, e.close = context.WithCancel(context.Background())
	return e
}

func (e *end) Read(p []byte) (int, error) {
	count, err := e.in.Read(p)
	if !e.inward.Await(e.ctx.Done()) {
		return 0, net.ErrClosed
	}
	return count, err
}

func (e *end) Write(p []byte) (int, error) { return e.out.Write(p) }

func (e *end) Close() error {
	e.close()
	e.in.Abandon()
	e.out.End(io.EOF)
	return nil
}

func (e *end) LocalAddr() net.Addr              { return e.address }
func (e *end) RemoteAddr() net.Addr             { return e.address }
func (e *end) SetDeadline(time.Time) error      { return nil }
func (e *end) SetReadDeadline(time.Time) error  { return nil }
func (e *end) SetWriteDeadline(time.Time) error { return nil }
