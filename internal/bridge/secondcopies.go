package bridge

import (
	"log/slog"
	"sync"
	"time"
)

// secondCopyTime is how long a bridge waits for a file outside its data folder.
const secondCopyTime = 3 * time.Second

// secondCopies writes the files that a bridge can do without. One whose volume hangs is treated like one that fails:
// the bridge goes on, and the latest text is written if the volume comes back.
type secondCopies struct {
	logger *slog.Logger

	mu     sync.Mutex
	byName map[string]*copyWriter
}

// copyWriter runs one file's writes in order.
type copyWriter struct {
	next  func()
	began time.Time
	idle  chan struct{}
}

// write returns once the file is written, or is overdue.
func (c *secondCopies) write(name string, write func()) {
	c.mu.Lock()
	w := c.byName[name]
	if w == nil {
		w = &copyWriter{began: time.Now(), idle: make(chan struct{})}
		c.byName[name] = w
		go func() {
			for next := c.take(name); next != nil; next = c.take(name) {
				next()
			}
			close(w.idle)
		}()
	}
	w.next = write
	c.mu.Unlock()
	select {
	case <-w.idle:
	case <-time.After(secondCopyTime - time.Since(w.began)):
		c.logger.Error("a file outside the data folder hangs, and the bridge goes on without it", "file", name)
	}
}

// overdue reports whether the bridge has gone on without a file that is still being written.
func (c *secondCopies) overdue(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.byName[name]
	return w != nil && time.Since(w.began) >= secondCopyTime
}

// take returns a file's next write, or ends its writer.
func (c *secondCopies) take(name string) (next func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.byName[name]
	if next, w.next = w.next, nil; next == nil {
		delete(c.byName, name)
	}
	return next
}
