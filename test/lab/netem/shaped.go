package netem

import (
	"bytes"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	chunkBytes = 16 << 10
	// windowChunks bounds what is in flight each way, as TCP's window would.
	windowChunks = 512
	// bottleneckQueue is how much one connection may have waiting at a capped link.
	bottleneckQueue = 20 * time.Millisecond
)

// bottleneck is one direction of a peer's link, shared by its connections.
type bottleneck struct {
	bytesPerS float64
	mu        sync.Mutex
	freeAt    time.Time
}

// pass returns when bytes that arrive now will have passed.
func (b *bottleneck) pass(count int) time.Time {
	now := time.Now()
	if b.bytesPerS == 0 {
		return now
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.freeAt.Before(now) {
		b.freeAt = now
	}
	b.freeAt = b.freeAt.Add(time.Duration(float64(count) / b.bytesPerS * float64(time.Second)))
	return b.freeAt
}

type chunk struct {
	data []byte
	err  error
	due  time.Time
}

// shaped holds back what crosses a connection, each way, by a delay and a bottleneck.
type shaped struct {
	net.Conn
	delay   time.Duration
	up      *bottleneck
	in, out chan chunk
	reading chunk
	closed  chan struct{}
	once    sync.Once
}

func newShaped(conn net.Conn, delay time.Duration, down, up *bottleneck) *shaped {
	s := &shaped{Conn: conn, delay: delay, up: up, closed: make(chan struct{}),
		in: make(chan chunk, windowChunks), out: make(chan chunk, windowChunks)}
	go s.receive(down)
	go s.transmit()
	return s
}

// enter puts a chunk on its way. It reports false if the connection closed first.
func (s *shaped) enter(line chan<- chunk, narrow *bottleneck, data []byte, err error) bool {
	passed := narrow.pass(len(data))
	select {
	case line <- chunk{data: bytes.Clone(data), err: err, due: passed.Add(s.delay)}:
		return sleep(time.Until(passed)-bottleneckQueue, s.closed)
	case <-s.closed:
		return false
	}
}

func (s *shaped) receive(down *bottleneck) {
	buffer := make([]byte, chunkBytes)
	for {
		count, err := s.Conn.Read(buffer)
		if !s.enter(s.in, down, buffer[:count], err) || err != nil {
			return
		}
	}
}

// transmit ends the connection behind what was written before Close. A failed write shows as a
// failed read.
func (s *shaped) transmit() {
	for {
		select {
		case next := <-s.out:
			time.Sleep(time.Until(next.due))
			_, _ = s.Conn.Write(next.data)
		case <-s.closed:
			if len(s.out) == 0 {
				time.Sleep(s.delay)
				_ = s.Conn.Close()
				return
			}
		}
	}
}

func (s *shaped) Read(p []byte) (int, error) {
	for len(s.reading.data) == 0 {
		if s.reading.err != nil {
			return 0, s.reading.err
		}
		select {
		case s.reading = <-s.in:
		case <-s.closed:
			return 0, net.ErrClosed
		}
		if !sleep(time.Until(s.reading.due), s.closed) {
			return 0, net.ErrClosed
		}
	}
	count := copy(p, s.reading.data)
	s.reading.data = s.reading.data[count:]
	return count, nil
}

func (s *shaped) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, chunkBytes) {
		if !s.enter(s.out, s.up, part, nil) {
			return 0, net.ErrClosed
		}
	}
	return len(p), nil
}

func (s *shaped) Close() error {
	s.once.Do(func() { close(s.closed) })
	return nil
}
