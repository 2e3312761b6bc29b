package e2e

import (
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// stutter lets a node run for only a moment at a time, as on a host that is far too busy.
func stutter(ctx context.Context, node *cluster.Node) {
	for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		node.Signal(syscall.SIGSTOP)
		time.Sleep(200 * time.Millisecond)
		node.Signal(syscall.SIGCONT)
	}
}

func TestALateBridgeGetsNoPostToAnotherShardRefused(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 4, Bridges: 4})
	late, shard := c.Bridges[0], 0
	for c.Map().HasSeat(late.Name, uint32(shard)) {
		shard++
	}
	options := c.Options("ada")
	options.Shard = &shard
	peer, channel := c.Open(options), c.Channels("club")[shard]
	ctx, stop := context.WithTimeout(t.Context(), 18*time.Second)
	defer stop()
	var sends []*shardline.Pending
	posted := make(chan struct{})
	go func() {
		defer close(posted)
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			sends = append(sends, peer.SendAsync(channel, make([]byte, 1<<10)))
		}
	}()
	stutter(ctx, late)
	<-posted
	for i, send := range sends {
		if _, err := send.Wait(patient(t)); err != nil {
			t.Fatalf("post %d of %d: %v", i, len(sends), err)
		}
	}
}

func TestAnOperatorSlowsAChannelAndSeesWhoIsRefused(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3})
	c.Operate("network", "limit", "stage/", "--prefix", "--slow", "1m")
	wantText(t, c.Operate("network", "show"), "stage/", "user-places")
	ada, bob := c.Open(c.Options("ada")), c.Open(c.Options("bob"))
	cluster.Must(ada.Send(patient(t), "stage/main", []byte("first")))
	cluster.Must(bob.Send(patient(t), "stage/main", []byte("first")))
	cluster.Must(bob.Send(patient(t), "lobby", make([]byte, 100_000)))
	_, err := ada.Send(patient(t), "stage/main", []byte("second"))
	if refused, ok := errors.AsType[*shardline.RefusedError](err); !ok || refused.RetryAfter < 30*time.Second {
		t.Fatalf("a second post got %v", err)
	}
	status := c.Operate("status")
	for _, row := range []string{`REFUSED USER.*\nbob .* 0\.0\nada .* 0\.1\n`, `REFUSED CHANNEL.*\nlobby .* 0\.0\nstage/main .* 0\.1\n`} {
		if !regexp.MustCompile(row).MatchString(status) {
			t.Errorf("no %s in:\n%s", row, status)
		}
	}
	c.Operate("network", "limit", "stage/", "--prefix", "--remove")
	cluster.Must(ada.Send(patient(t), "stage/main", []byte("second")))
}

func TestOneUserCannotTakeAShardsPlaces(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	c.Operate("network", "set", "--user-places", "6")
	var devices sync.WaitGroup
	var placed atomic.Int32
	for range 12 {
		options := c.Options("mallory")
		devices.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			defer cancel()
			if peer, err := shardline.Open(ctx, options); err == nil {
				placed.Add(1)
				t.Cleanup(func() { _ = peer.Close() })
			}
		})
	}
	if devices.Wait(); placed.Load() < 4 || placed.Load() > 6 {
		t.Errorf("%d of 12 devices got one of 6 places", placed.Load())
	}
	cluster.Must(c.Open(c.Options("ada")).Send(patient(t), "club", nil))
}

func TestAUsersDevicesShareTheirBudgetOfReads(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	c.Operate("network", "set", "--user-read-rate", "1")
	channels := slices.Collect(maps.Keys(roomsFromNow(0, shardline.MaxChannels)))
	heads := func(user string) error {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		peer := c.Open(c.Options(user))
		defer peer.Close()
		_, err := peer.Heads(ctx, channels)
		return err
	}
	// Each of three bridges has a burst of four such calls.
	for calls := 0; heads("mallory") == nil; calls++ {
		if calls == 12 {
			t.Fatal("new devices get new budgets")
		}
	}
	must(heads("ada"))
}

func TestASubscriberThatIsLateShowsInItsBridgesMetrics(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	ledger := cluster.NewLedger(t)
	reader, writer := ledger.Subscribe(c.Peers[0], "club"), c.Open(c.Options("ada"))
	cluster.Must(writer.Send(patient(t), "club", nil))
	awaitDeliveries(t, reader, 1)
	c.Peers[0].Pause()
	cluster.Must(writer.Send(patient(t), "club", nil))
	time.Sleep(1200 * time.Millisecond)
	c.Peers[0].Resume()
	counts := regexp.MustCompile(`shardline_delivery_lag_seconds_bucket\{le="(?:1|\+Inf)"} (\d+)`)
	cluster.Eventually(t, func() error {
		for _, bridge := range c.Bridges {
			if found := counts.FindAllStringSubmatch(cluster.Must(bridge.Get("/metrics")), 2); found[0][1] != found[1][1] {
				return nil
			}
		}
		return errors.New("no bridge counts a lag of over a second")
	})
}
