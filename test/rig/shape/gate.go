package shape

import (
	"net"
	"os"
	"sync"
	"time"
)

// Setting is a value whose changes wake those who wait for them. It begins as the zero value.
type Setting[T any] struct {
	mu      sync.Mutex
	value   T
	changed chan struct{}
}

// Set replaces the value.
func (s *Setting[T]) Set(value T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed != nil {
		close(s.changed)
	}
	s.value, s.changed = value, nil
}

// Get returns the value.
func (s *Setting[T]) Get() T {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.value
}

func (s *Setting[T]) watch() (value T, changed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.value, s.changed
}

// Way returns the way that is cut for as long as cut says so of the value.
func (s *Setting[T]) Way(cut func(T) bool) Way {
	return func() <-chan struct{} {
		if value, changed := s.watch(); cut(value) {
			return changed
		}
		return nil
	}
}

// Way is one direction between two hosts. It returns nil while it is open, and else a channel that is
// closed when it may be.
type Way func() (changed <-chan struct{})

// Await waits until the way is open, and reports false if stop came first.
func (w Way) Await(stop <-chan struct{}) bool {
	for changed := w(); changed != nil; changed = w() {
		select {
		case <-changed:
		case <-stop:
			return false
		}
	}
	return true
}

type gated struct {
	net.Conn
	in, out                     Way
	readDeadline, writeDeadline Setting[time.Time]
	closed                      chan struct{}
	once                        sync.Once
}

// Gate makes a connection behave as TCP does over a cut: nothing passes, nothing is lost, and not
// even a close is heard.
func Gate(conn net.Conn, in, out Way) net.Conn {
	return &gated{Conn: conn, in: in, out: out, closed: make(chan struct{})}
}

func (g *gated) await(way Way, deadline *Setting[time.Time]) error {
	for !closed(g.closed) {
		changed := way()
		if changed == nil {
			return nil
		}
		var expired <-chan time.Time
		at, moved := deadline.watch()
		if !at.IsZero() {
			expired = time.After(time.Until(at))
		}
		select {
		case <-expired:
			return os.ErrDeadlineExceeded
		case <-changed:
		case <-moved:
		case <-g.closed:
		}
	}
	return net.ErrClosed
}

func (g *gated) Read(p []byte) (int, error) {
	count, err := g.Conn.Read(p)
	if held := g.await(g.in, &g.readDeadline); held != nil {
		return 0, held
	}
	return count, err
}

func (g *gated) Write(p []byte) (int, error) {
	if err := g.await(g.out, &g.writeDeadline); err != nil {
		return 0, err
	}
	return g.Conn.Write(p)
}

func (g *gated) SetReadDeadline(t time.Time) error {
	g.readDeadline.Set(t)
	return g.Conn.SetReadDeadline(t)
}

func (g *gated) SetWriteDeadline(t time.Time) error {
	g.writeDeadline.Set(t)
	return g.Conn.SetWriteDeadline(t)
}

func (g *gated) SetDeadline(t time.Time) error {
	_ = g.SetReadDeadline(t)
	return g.SetWriteDeadline(t)
}

func (g *gated) Close() error {
	g.once.Do(func() {
		close(g.closed)
		_ = g.Conn.SetDeadline(time.Unix(1, 0))
		go func() {
			g.out.Await(nil)
			_ = g.Conn.Close()
		}()
	})
	return nil
}
