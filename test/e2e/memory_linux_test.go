package e2e

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
	"github.com/shardline/shardline/test/rig/shape"
)

func peakResidentMiB(node *cluster.Node) int {
	status := cluster.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID)))
	return cluster.Must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))) >> 10
}

const budgetMiB = 256

// fillSmallBridges fills the channels' windows and the store's cache, on bridges with that budget.
func fillSmallBridges(t *testing.T) (*cluster.Cluster, map[string]shardline.Position) {
	const channels, posts = 128, 10
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	c.Operate("network", "set", "--user-byte-burst", "1000000000")
	for _, bridge := range c.Bridges {
		bridge.Terminate()
		bridge.Argv = append(bridge.Argv, "--memory", fmt.Sprint(budgetMiB, "MiB"))
		bridge.Start()
	}
	ctx, writer := t.Context(), c.Open(c.Options("writer"))
	rooms := roomsFromNow(0, channels)
	live := cluster.Must(writer.Subscribe(ctx, rooms))
	go func() {
		for range live.Events(ctx) { //nolint:revive,errcheck // Only the bridge's side of it matters.
		}
	}()
	for range posts {
		for room := range rooms {
			cluster.Must(writer.Send(patient(t), room, make([]byte, shardline.MaxPayloadBytes)))
		}
	}
	return c, rooms
}

// Two readers of the posts also fill the cache of pages.
func TestABridgeKeepsToItsMemoryBudget(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it saves and reads hundreds of megabytes")
	}
	c, rooms := fillSmallBridges(t)
	var readers sync.WaitGroup
	for i := range 4 {
		reader := c.Open(c.Options(fmt.Sprint("reader", i)))
		readers.Go(func() {
			for room := range rooms {
				for _, err := range reader.History(t.Context(), shardline.Query{Channel: room}).Messages() {
					if err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	readers.Wait()
	for _, bridge := range c.Bridges {
		if peak := peakResidentMiB(bridge); peak > budgetMiB {
			t.Errorf("%s took %d MiB", bridge.Name, peak)
		} else {
			t.Logf("%s took %d MiB", bridge.Name, peak)
		}
	}
	wantFailure(t, cluster.Try(t, "", append(c.Bridges[0].Argv[1:], "--admin", cluster.FreeAddress(t), "--web", "", "--memory", "100MB")...), "needs 256 MiB")
}

var slowReaders = flag.Int("slow-readers", 0, "how many peers TestSlowReadersKeepABridgeToItsMemoryBudget has")

func dialAtOneMegabit(ctx context.Context, address string) (net.Conn, error) {
	const bufferBytes = 64 << 10
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	must(conn.(*net.TCPConn).SetReadBuffer(bufferBytes))
	return shape.Inbound(conn, shape.Path{Narrow: &shape.Bottleneck{BytesPerS: 1e6 / 8}, WindowBytes: bufferBytes}), nil
}

func TestSlowReadersKeepABridgeToItsMemoryBudget(t *testing.T) {
	if *slowReaders == 0 {
		t.Skip("it would take the timed tests' processors, so it runs only with -slow-readers")
	}
	c, rooms := fillSmallBridges(t)
	channels, readers := slices.Sorted(maps.Keys(rooms)), make([]*shardline.Peer, *slowReaders)
	for i := range readers {
		options := c.Options(fmt.Sprint("reader", i))
		options.Dial = dialAtOneMegabit
		readers[i] = c.Open(options)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var reads sync.WaitGroup
	const readsEach = 20
	for i := range readsEach * len(readers) {
		reads.Go(func() {
			query := shardline.Query{Channel: channels[i%len(channels)]}
			for range readers[i/readsEach].History(ctx, query).Messages() { //nolint:revive,errcheck // Only the bridge's side of it matters.
			}
		})
	}
	reads.Wait()
	peak := 0
	for _, bridge := range c.Bridges {
		peak = max(peak, peakResidentMiB(bridge))
	}
	if t.Logf("a bridge took %d MiB", peak); peak > budgetMiB {
		t.Error("that is over its budget")
	}
}
