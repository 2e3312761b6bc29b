package testnet

import (
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/link"
)

// Cables are TCP in memory. With them a whole network runs on synctest's clock, so a test can hold
// it to a time on any machine. Hosts are known by name.
type Cables struct {
	roundTrip time.Duration

	mu        sync.Mutex
	listeners map[string]*listener
	cut       func(from, to string) bool
	frozen    string
	// recut is closed and replaced when cut changes.
	recut chan struct{}
}

// OnVirtualTime runs a test on a network with a RoundTrip, whose clock moves only while all of it waits.
// Under the race detector the test runs in a process of its own, so all its checks belong inside this call.
func OnVirtualTime(t *testing.T, config Config, test func(*testing.T, *Network)) {
	if ranApart(t) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		// The clock stops with the test, and what has been closed may still have timers to wait for.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t, Start(t, config))
	})
}

func newCables(roundTrip time.Duration) *Cables {
	c := &Cables{roundTrip: roundTrip, listeners: map[string]*listener{}, recut: make(chan struct{})}
	c.Heal()
	return c
}

// Cut holds up what one host sends another, until the next Cut or Heal. As over TCP, nothing is
// lost, and not even a close is heard.
func (c *Cables) Cut(cut func(from, to string) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.recut)
	c.cut, c.frozen, c.recut = cut, "", make(chan struct{})
}

// Freeze cuts a host off, except that it still accepts connections, as a stopped process does.
func (c *Cables) Freeze(host string) {
	c.Cut(func(from, to string) bool { return from == host || to == host })
	c.mu.Lock()
	defer c.mu.Unlock()
	c.frozen = host
}

// Heal ends the cut.
func (c *Cables) Heal() { c.Cut(func(string, string) bool { return false }) }

// pass waits until the way is open, and reports false if ctx ends first.
func (c *Cables) pass(ctx context.Context, from, to string) bool {
	for ctx.Err() == nil {
		c.mu.Lock()
		cut, recut := c.cut(from, to), c.recut
		c.mu.Unlock()
		if !cut {
			return true
		}
		select {
		case <-recut:
		case <-ctx.Done():
		}
	}
	return false
}

type listener struct {
	host    string
	address net.Addr
	arrived chan net.Conn
	ctx     context.Context
	close   context.CancelFunc
}

func (c *Cables) listen(host string) net.Listener {
	c.mu.Lock()
	defer c.mu.Unlock()
	address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(len(c.listeners)+1))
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
		l, frozen := c.listeners[address], c.frozen
		c.mu.Unlock()
		if l == nil {
			return nil, syscall.ECONNREFUSED
		}
		reached := l.host == frozen || c.pass(ctx, host, l.host) && c.pass(ctx, l.host, host)
		if !reached || !sleep(ctx, c.roundTrip) {
			return nil, ctx.Err()
		}
		out, back := c.newWay(host, l.host), c.newWay(l.host, host)
		select {
		case l.arrived <- &end{in: out, out: back, address: l.address}:
			return &end{in: back, out: out, address: l.address}, nil
		case <-l.ctx.Done():
			return nil, syscall.ECONNREFUSED
		}
	}
}

func sleep(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
		return true
	case <-ctx.Done():
		return false
	}
}

// way is one direction of a connection.
type way struct {
	cables   *Cables
	from, to string
	written  chan struct{}
	// ctx ends when the reader closes.
	ctx   context.Context
	close context.CancelFunc

	mu       sync.Mutex
	segments []*segment
}

// segment is a write, or without bytes a close.
type segment struct {
	bytes     []byte
	arrivesAt time.Time
}

func (c *Cables) newWay(from, to string) *way {
	w := &way{cables: c, from: from, to: to, written: make(chan struct{}, 1)}
	w.ctx, w.close = context.WithCancel(context.Background())
	return w
}

func (w *way) put(bytes []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.segments = append(w.segments, &segment{bytes, time.Now().Add(w.cables.roundTrip / 2)})
	select {
	case w.written <- struct{}{}:
	default:
	}
}

// first waits for the oldest segment that has not been read whole. It returns nil once the reader has closed.
func (w *way) first() *segment {
	for {
		w.mu.Lock()
		for len(w.segments) > 0 && w.segments[0].bytes != nil && len(w.segments[0].bytes) == 0 {
			// Left in the array, it would count in a test of the product's memory.
			w.segments[0], w.segments = nil, w.segments[1:]
		}
		segments := w.segments
		w.mu.Unlock()
		if len(segments) > 0 {
			return segments[0]
		}
		select {
		case <-w.written:
		case <-w.ctx.Done():
			return nil
		}
	}
}

// end is one end of a connection. Links set no deadline that matters, so it ignores them.
type end struct {
	in, out *way
	address net.Addr
}

func (e *end) Read(p []byte) (int, error) {
	w := e.in
	s := w.first()
	if s == nil || !sleep(w.ctx, time.Until(s.arrivesAt)) || !w.cables.pass(w.ctx, w.from, w.to) {
		return 0, net.ErrClosed
	}
	if s.bytes == nil {
		return 0, io.EOF
	}
	count := copy(p, s.bytes)
	s.bytes = s.bytes[count:]
	return count, nil
}

func (e *end) Write(p []byte) (int, error) {
	e.out.put(slices.Clone(p))
	return len(p), nil
}

func (e *end) Close() error {
	e.in.close()
	e.out.put(nil)
	return nil
}

func (e *end) LocalAddr() net.Addr              { return e.address }
func (e *end) RemoteAddr() net.Addr             { return e.address }
func (e *end) SetDeadline(time.Time) error      { return nil }
func (e *end) SetReadDeadline(time.Time) error  { return nil }
func (e *end) SetWriteDeadline(time.Time) error { return nil }
