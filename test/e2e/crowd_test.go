package e2e

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge/crowd"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// retries is a log that keeps the hint of each read that is asked again, or 0 if it had none.
type retries struct {
	slog.Handler
	mu    sync.Mutex
	hints []time.Duration
}

func (*retries) Enabled(context.Context, slog.Level) bool { return true }

func (r *retries) Handle(_ context.Context, record slog.Record) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for attribute := range record.Attrs {
		if attribute.Key == "hint" {
			r.hints = append(r.hints, attribute.Value.Duration())
		}
	}
	return nil
}

// onlyTo dials one bridge, and fails for the others.
func onlyTo(bridge *cluster.Node) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		if address != bridge.Address {
			return nil, errors.New("out of reach")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
}

func readNumbered(ctx context.Context, s *shardline.Subscription, count int) error {
	defer s.Close()
	next := 1
	for event, err := range s.Events(ctx) {
		switch {
		case err != nil:
			return fmt.Errorf("at message %d: %w", next, err)
		case event.Kind != shardline.EventMessage:
		case event.Message.Seq != uint64(next) || string(event.Message.Payload) != strconv.Itoa(next):
			return fmt.Errorf("message %d came as seq %d: %q", next, event.Message.Seq, event.Message.Payload)
		default:
			next++
		}
		if next > count {
			break
		}
	}
	return nil
}

func TestACrowdThatOverfillsABridgeComesBackInTurn(t *testing.T) {
	const readsEach, reads, messages = 16, 2 * crowd.Places, crowd.SmallRead + 200
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	sender, log := c.Open(c.Options("sender")), &retries{Handler: slog.DiscardHandler}
	var last *shardline.Pending
	for n := range messages {
		last = sender.SendAsync("square", []byte(strconv.Itoa(n+1)))
	}
	cluster.Must(last.Wait(patient(t)))
	var subscriptions []*shardline.Subscription
	for i := range reads / readsEach {
		options := c.Options(fmt.Sprint("reader-", i))
		options.Bridges, options.Dial, options.Logger = []string{c.Bridges[0].Address}, onlyTo(c.Bridges[0]), slog.New(log)
		peer := c.Open(options)
		for range readsEach {
			subscriptions = append(subscriptions, cluster.Must(peer.Subscribe(patient(t), map[string]shardline.Position{"square": shardline.Start()})))
		}
	}
	var readers sync.WaitGroup
	ctx, began := patient(t), time.Now()
	for _, s := range subscriptions {
		readers.Go(func() {
			if err := readNumbered(ctx, s, messages); err != nil {
				t.Error(err)
			}
		})
	}
	readers.Wait()
	log.mu.Lock()
	defer log.mu.Unlock()
	hints := slices.DeleteFunc(slices.Sorted(slices.Values(log.hints)), func(hint time.Duration) bool { return hint == 0 })
	if len(hints) < crowd.Places/8 {
		t.Fatalf("only %d of %d reads were turned away", len(hints), reads)
	}
	t.Logf("%d reads took %v and %d retries, %d on hints from %v to %v", reads, time.Since(began), len(log.hints), len(hints), hints[0], hints[len(hints)-1])
	if len(log.hints) > reads {
		t.Errorf("%d reads were asked again %d times", reads, len(log.hints))
	}
	if different := len(slices.Compact(slices.Clone(hints))); different < len(hints)/8 {
		t.Errorf("%d hints named only %d different waits", len(hints), different)
	}
}
