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
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/test/e2e/cluster"
	"github.com/shardline/shardline/test/rig/testnet"
)

// retries is a log that keeps the hint of each read that is asked again, or 0 if it had none.
type retries struct {
	slog.Handler
	mu    sync.Mutex
	hints []time.Duration
	// took is the time from the first read's start to the last one's end.
	took time.Duration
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
func onlyTo(bridge *cluster.Node) link.DialFunc {
	return onlyOver(new(dialRecord).dial, bridge.Address)
}

func onlyOver(dial link.DialFunc, only string) link.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		if address != only {
			return nil, errors.New("out of reach")
		}
		return dial(ctx, address)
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

const crowdReads = 2 * crowd.Places

// readAsACrowd has twice as many reads as a bridge has places begin at once, and checks what each brings.
func readAsACrowd(t *testing.T, sender *shardline.Peer, open func(user string, logger *slog.Logger) *shardline.Peer) *retries {
	const readsEach, messages = 16, crowd.SmallRead + 200
	log := &retries{Handler: slog.DiscardHandler}
	cluster.SaveAll(t, sender, messages, func(i int) (string, []byte) { return "square", []byte(strconv.Itoa(i + 1)) })
	var subscriptions []*shardline.Subscription
	began := time.Now()
	for i := range crowdReads / readsEach {
		peer := open(fmt.Sprint("reader-", i), slog.New(log))
		for range readsEach {
			subscriptions = append(subscriptions, cluster.Must(peer.Subscribe(patient(t), map[string]shardline.Position{"square": shardline.Start()})))
		}
	}
	var readers sync.WaitGroup
	ctx := patient(t)
	for _, s := range subscriptions {
		readers.Go(func() {
			if err := readNumbered(ctx, s, messages); err != nil {
				t.Error(err)
			}
		})
	}
	readers.Wait()
	log.took = time.Since(began)
	return log
}

func TestACrowdThatOverfillsABridgeGetsEverything(t *testing.T) {
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	log := readAsACrowd(t, c.Open(c.Options("sender")), func(user string, logger *slog.Logger) *shardline.Peer {
		options := c.Options(user)
		options.Bridges, options.Dial, options.Logger = []string{c.Bridges[0].Address}, onlyTo(c.Bridges[0]), logger
		return c.Open(options)
	})
	log.mu.Lock()
	defer log.mu.Unlock()
	// A read gives up its place after 10 s, and asks again if its bridge is silent, so a starved machine needs more turns.
	turns := 1 + int(log.took/(10*time.Second))
	if t.Logf("%d reads took %v and %d retries", crowdReads, log.took, len(log.hints)); len(log.hints) > turns*crowdReads {
		t.Error("the reads were asked again more than once each in 10 s")
	}
	if turnedAway := len(slices.DeleteFunc(log.hints, func(hint time.Duration) bool { return hint == 0 })); turnedAway > crowdReads {
		t.Errorf("%d reads were turned away %d times", crowdReads, turnedAway)
	}
	if len(log.hints) > crowdReads && !t.Failed() {
		t.Skip("expected to fail: on a starved machine, the reads are asked again more than once each (journal/bugs/K35.md)")
	}
}

// On the real clock, a busy machine can begin the reads so slowly that they are no crowd.
func TestACrowdThatOverfillsABridgeComesBackInTurn(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		only := network.Map.Bridges[0].Address
		wantTurns(t, readAsACrowd(t, network.Peer(t), func(_ string, logger *slog.Logger) *shardline.Peer {
			return network.Peer(t, func(options *shardline.Options) {
				options.Bridges, options.Dial, options.Logger = []string{only}, onlyOver(options.Dial, only), logger
			})
		}))
	})
}

func wantTurns(t *testing.T, log *retries) {
	log.mu.Lock()
	defer log.mu.Unlock()
	hints := slices.DeleteFunc(slices.Sorted(slices.Values(log.hints)), func(hint time.Duration) bool { return hint == 0 })
	if len(hints) < crowd.Places/8 {
		t.Fatalf("only %d of %d reads were turned away", len(hints), crowdReads)
	}
	t.Logf("%d reads took %d retries, %d on hints from %v to %v", crowdReads, len(log.hints), len(hints), hints[0], hints[len(hints)-1])
	if len(log.hints) > crowdReads {
		t.Errorf("%d reads were asked again %d times", crowdReads, len(log.hints))
	}
	if different := len(slices.Compact(slices.Clone(hints))); different < len(hints)/8 {
		t.Errorf("%d hints named only %d different waits", len(hints), different)
	}
}
