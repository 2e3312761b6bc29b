package fault

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// distant delays each write, and its close, without slowing the stream.
type distant struct {
	net.Conn
	delay time.Duration

	mu sync.Mutex
	// last is closed once all that was written so far has left.
	last chan struct{}
}

func delay(c net.Conn, by time.Duration) net.Conn {
	if by == 0 {
		return c
	}
	d := &distant{Conn: c, delay: by, last: make(chan struct{})}
	close(d.last)
	return d
}

func (d *distant) later(step func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	before, done := d.last, make(chan struct{})
	d.last = done
	time.AfterFunc(d.delay, func() {
		<-before
		step()
		close(done)
	})
}

func (d *distant) Write(p []byte) (int, error) {
	data := bytes.Clone(p)
	// The reader hears of a failure too.
	d.later(func() { _, _ = d.Conn.Write(data) })
	return len(p), nil
}

func (d *distant) Close() error {
	d.later(func() { _ = d.Conn.Close() })
	return nil
}
