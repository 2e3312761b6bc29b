package group

import (
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
)

// bottleneck is a link of 30 Mbit/s with one queue, which has no limit.
type bottleneck struct {
	mu      sync.Mutex
	freeAt  time.Time
	longest time.Duration
}

// cross returns when some bytes that are queued now arrive.
func (b *bottleneck) cross(bytes int) time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	wait := max(time.Until(b.freeAt), 0)
	b.longest, b.freeAt = max(b.longest, wait), time.Now().Add(wait+time.Duration(bytes)*8*time.Second/30e6)
	return b.freeAt
}

type crossing struct {
	data []byte
	at   time.Time
}

type narrowConn struct {
	net.Conn
	link  *bottleneck
	queue *queue[crossing]
}

func (c narrowConn) Write(p []byte) (int, error) {
	c.queue.put(crossing{slices.Clone(p), c.link.cross(len(p))})
	return len(p), nil
}

func (c narrowConn) Close() error {
	c.queue.close()
	return c.Conn.Close()
}

func (c narrowConn) carry() {
	for range c.queue.ready {
		for _, piece := range c.queue.take() {
			time.Sleep(time.Until(piece.at))
			if _, err := c.Conn.Write(piece.data); err != nil {
				return
			}
		}
	}
}

// The wait is worked out from the bytes in the queue, so a busy machine only shortens it.
func TestARefillLeavesANarrowLinksQueueShort(t *testing.T) {
	t.Parallel()
	c, narrow := startOnDisk(t, 3), new(bottleneck)
	ids, lost := c.fill("club"), c.nodes[2]
	c.wantHistory("club", ids, c.nodes[:2]...)
	c.stop(c.nodes...)
	must(0, os.RemoveAll(lost.dir))
	for _, n := range c.nodes[:2] {
		config := c.config(n)
		config.Endpoint = must(link.NewEndpoint(n.key, func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil || address != lost.listener.Addr().String() {
				return conn, err
			}
			slowed := narrowConn{conn, narrow, newQueue[crossing]()}
			go slowed.carry()
			return slowed, nil
		}))
		n.host.Store(must(Open(config)))
	}
	c.start(lost)
	c.wantHistory("club", ids, lost)
	narrow.mu.Lock()
	defer narrow.mu.Unlock()
	if t.Log("live traffic would have waited", narrow.longest); narrow.longest > time.Second {
		t.Fail()
	}
}
