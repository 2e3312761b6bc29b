package bridge

import (
	"log/slog"
	"sync"
	"time"
)

// secondCopyTime is how long a bridge waits for a file outside its data folder.
const secondCopyTime = 3 * time.Second

// copyRetryTime is short, since a command is waiting for its answer.
const copyRetryTime = 250 * time.Millisecond

// secondCopies writes the files that a bridge can do without. One whose volume hangs is treated like one that fails:
// the bridge goes on, and the latest text is written if the volume comes back.
type secondCopies struct {
	logger *slog.Logger

	mu     sync.Mutex
	byName map[string]*copyWriter
	// failed has each file's latest write, if that gave an error.
	failed map[string]func() error
}

// copyWriter runs one file's writes in order.
type copyWriter struct {
	next  func() error
	began time.Time
	idle  chan struct{}
}

// write returns once the file is written, or is overdue.
func (c *secondCopies) write(name string, write func() error) {
	c.mu.Lock()
	w := c.queue(name, write)
	c.mu.Unlock()
	if !w.endsWithin(secondCopyTime) {
		c.logger.Error("a file outside the data folder hangs, and the bridge goes on without it", "file", name)
	}
}

// queue needs the lock.
func (c *secondCopies) queue(name string, write func() error) *copyWriter {
	w := c.byName[name]
	if w == nil {
		w = &copyWriter{began: time.Now(), idle: make(chan struct{})}
		c.byName[name] = w
		go func() {
			for next := c.take(name); next != nil; next = c.take(name) {
				c.run(name, next)
			}
			close(w.idle)
		}()
	}
	w.next = write
	return w
}

func (c *secondCopies) run(name string, write func() error) {
	err := write()
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.failed, name); err != nil {
		c.failed[name] = write
	}
}

func (w *copyWriter) endsWithin(limit time.Duration) bool {
	select {
	case <-w.idle:
		return true
	case <-time.After(limit - time.Since(w.began)):
		return false
	}
}

// retry repeats a file's latest write, if that has failed.
func (c *secondCopies) retry(name string) {
	c.mu.Lock()
	if c.failed[name] == nil || c.byName[name] != nil {
		c.mu.Unlock()
		return
	}
	w := c.queue(name, c.failed[name])
	c.mu.Unlock()
	w.endsWithin(copyRetryTime)
}

// behind reports whether the bridge has gone on without a file, because its write hangs or has failed.
func (c *secondCopies) behind(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.byName[name]
	return c.failed[name] != nil || w != nil && time.Since(w.began) >= secondCopyTime
}

// take returns a file's next write, or ends its writer.
func (c *secondCopies) take(name string) (next func() error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.byName[name]
	if next, w.next = w.next, nil; next == nil {
		delete(c.byName, name)
	}
	return next
}
