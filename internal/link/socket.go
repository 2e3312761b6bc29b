package link

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
)

// socket makes a connection's writes return at once. What the kernel will not take waits in
// memory for a goroutine that lives only until it has gone, so an idle link costs no writer and
// a busy one no wake-up.
type socket struct {
	net.Conn
	direct *direct
	unsent atomic.Int64

	mu      sync.Mutex
	waiting []byte
	// draining is set while the goroutine runs, and closed when it ends.
	draining chan struct{}
	failure  error
}

func newSocket(conn net.Conn) *socket { return &socket{Conn: conn, direct: newDirect(conn)} }

func (s *socket) Read(p []byte) (int, error) {
	if s.direct == nil {
		return s.Conn.Read(p)
	}
	return s.direct.read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return 0, s.failure
	}
	rest := p
	if s.draining == nil && s.direct != nil {
		rest = p[s.direct.tryWrite(p):]
	}
	if len(rest) > 0 {
		s.waiting = append(s.waiting, rest...)
		s.unsent.Add(int64(len(rest)))
		if s.draining == nil {
			s.draining = make(chan struct{})
			go s.drain()
		}
	}
	return len(p), nil
}

func (s *socket) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.waiting) > 0 && s.failure == nil {
		chunk := s.waiting
		s.waiting = nil
		s.mu.Unlock()
		if _, err := s.Conn.Write(chunk); err != nil {
			s.fail(err)
		}
		s.unsent.Add(-int64(len(chunk)))
		s.mu.Lock()
	}
	close(s.draining)
	s.waiting, s.draining = nil, nil
}

func (s *socket) backlog() int { return int(s.unsent.Load()) }

func (s *socket) drained(ctx context.Context) error {
	s.mu.Lock()
	draining := s.draining
	s.mu.Unlock()
	if draining != nil {
		select {
		case <-draining:
		case <-ctx.Done():
		}
	}
	return s.cause(ctx.Err())
}

// fail closes the connection in the background, since closing a WebSocket can wait on the network.
func (s *socket) fail(reason error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.failure = reason
		go func() { _ = s.Close() }()
	}
}

// cause returns why the socket was closed from this end, or else err.
func (s *socket) cause(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return s.failure
	}
	return err
}
