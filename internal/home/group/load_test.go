package group

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

// load is senders that each save one message after another in a channel of their own, on shard 0.
type load struct {
	*cluster
	cancel  context.CancelFunc
	senders sync.WaitGroup
	count   atomic.Int64
	saved   [4][]chain.ID
}

func loadChannel(sender int) string { return fmt.Sprint("load-", sender) }

func (c *cluster) startLoad() *load {
	ctx, cancel := context.WithCancel(context.Background())
	l := &load{cluster: c, cancel: cancel}
	c.t.Cleanup(l.stop)
	for sender := range l.saved {
		l.senders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				send := newSend(loadChannel(sender), fmt.Sprint(len(l.saved[sender])), make([]byte, 1024))
				if ack := c.trySave(ctx, 0, send); len(ack.GetSavedBy()) >= 2 {
					l.saved[sender] = append(l.saved[sender], chain.IDFromBytes(ack.Id))
					l.count.Add(1)
				} else if ack != nil && ack.Problem.Permanent() {
					c.t.Errorf("a send under load: %v", ack)
				}
			}
		})
	}
	l.flows()
	return l
}

func (l *load) stop() {
	l.cancel()
	l.senders.Wait()
}

// flows waits for more messages to be saved.
func (l *load) flows() {
	l.t.Helper()
	goal := l.count.Load() + 40
	l.await("saving to go on", func() bool { return l.count.Load() >= goal })
}

// check ends the load. Each node must have what was acknowledged, and at most each sender's
// unanswered last send besides.
func (l *load) check(nodes ...*node) {
	l.t.Helper()
	l.stop()
	for sender, saved := range l.saved {
		for _, n := range nodes {
			records := l.history(n, loadChannel(sender))
			if len(records) < len(saved) || len(records) > len(saved)+1 ||
				!slices.EqualFunc(records[:len(saved)], saved, func(r chain.Record, id chain.ID) bool { return r.ID() == id }) {
				l.t.Fatalf("%s has %d messages of sender %d, which are not the %d saved", n.name, len(records), sender, len(saved))
			}
		}
	}
}
