// Package shape makes connections slow, narrow or cut. The lab, the audit and the tests' networks
// each decide when and where, and all do it with this.
package shape

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	chunkBytes = 16 << 10
	// bottleneckQueue is how much one line may have waiting at a bottleneck.
	bottleneckQueue = 20 * time.Millisecond
)

// Bottleneck is one direction of a narrow link, which lines can share. Without a rate it holds nothing up.
type Bottleneck struct {
	BytesPerS float64

	mu     sync.Mutex
	freeAt time.Time
}

// pass returns when bytes that arrive now will have passed.
func (b *Bottleneck) pass(count int) time.Time {
	now := time.Now()
	if b == nil || b.BytesPerS == 0 {
		return now
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.freeAt.Before(now) {
		b.freeAt = now
	}
	b.freeAt = b.freeAt.Add(time.Duration(float64(count) / b.BytesPerS * float64(time.Second)))
	return b.freeAt
}

// Path is what bytes go through in one direction.
type Path struct {
	Delay  time.Duration
	Narrow *Bottleneck
	// WindowBytes, if set, bounds what is in flight, as TCP's window would.
	WindowBytes int
}

// Line carries bytes along a path, in order, from one writer to one reader. It waits only on channels
// and timers, so it works on synctest's clock.
type Line struct {
	path Path
	// put and taken wake the other side.
	put, taken       chan struct{}
	ended, abandoned chan struct{}
	end, abandon     sync.Once

	mu     sync.Mutex
	chunks []*chunk
	bytes  int
}

// chunk is bytes, or else the line's end.
type chunk struct {
	data []byte
	err  error
	due  time.Time
}

// NewLine returns an empty line.
func NewLine(path Path) *Line {
	return &Line{path: path, put: make(chan struct{}, 1), taken: make(chan struct{}, 1), ended: make(chan struct{}), abandoned: make(chan struct{})}
}

func wake(other chan<- struct{}) {
	select {
	case other <- struct{}{}:
	default:
	}
}

// add returns when the chunk will have passed the bottleneck.
func (l *Line) add(c *chunk) (passed time.Time) {
	passed = l.path.Narrow.pass(len(c.data))
	l.mu.Lock()
	defer l.mu.Unlock()
	c.due, l.chunks, l.bytes = passed.Add(l.path.Delay), append(l.chunks, c), l.bytes+len(c.data)
	wake(l.put)
	return passed
}

func (l *Line) full() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.path.WindowBytes > 0 && l.bytes >= l.path.WindowBytes
}

// Write puts bytes on their way.
func (l *Line) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, chunkBytes) {
		for l.full() && !closed(l.ended) {
			select {
			case <-l.taken:
			case <-l.ended:
			}
		}
		if closed(l.ended) || !Sleep(time.Until(l.add(&chunk{data: bytes.Clone(part)}))-bottleneckQueue, l.ended) {
			return 0, net.ErrClosed
		}
	}
	return len(p), nil
}

// End stops the writer, and gives the reader an error behind all that was written.
func (l *Line) End(err error) {
	l.end.Do(func() {
		close(l.ended)
		l.add(&chunk{err: err})
	})
}

// Abandon stops the reader at once.
func (l *Line) Abandon() { l.abandon.Do(func() { close(l.abandoned) }) }

// first waits until the oldest chunk has arrived.
func (l *Line) first() (*chunk, error) {
	for !closed(l.abandoned) {
		l.mu.Lock()
		chunks := l.chunks
		l.mu.Unlock()
		if len(chunks) == 0 {
			select {
			case <-l.put:
			case <-l.abandoned:
			}
		} else if Sleep(time.Until(chunks[0].due), l.abandoned) {
			return chunks[0], chunks[0].err
		}
	}
	return nil, net.ErrClosed
}

func (l *Line) take(c *chunk, count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.data, l.bytes = c.data[count:], l.bytes-count; len(c.data) == 0 {
		// Left in the array, it would count in a test of the product's memory.
		l.chunks[0], l.chunks = nil, l.chunks[1:]
	}
	wake(l.taken)
}

// Read takes what has arrived.
func (l *Line) Read(p []byte) (int, error) {
	c, err := l.first()
	if err != nil {
		return 0, err
	}
	count := copy(p, c.data)
	l.take(c, count)
	return count, nil
}

// drainInto writes all that arrives until the line ends. The connection's reader hears of a failure.
func (l *Line) drainInto(w io.Writer) {
	for c, err := l.first(); err == nil; c, err = l.first() {
		_, _ = w.Write(c.data)
		l.take(c, len(c.data))
	}
}

func closed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// Sleep reports false if stop came first.
func Sleep(duration time.Duration, stop <-chan struct{}) bool {
	if duration <= 0 {
		return true
	}
	select {
	case <-time.After(duration):
		return true
	case <-stop:
		return false
	}
}
