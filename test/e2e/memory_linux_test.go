package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func peakResidentMiB(node *cluster.Node) int {
	status := cluster.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID)))
	return cluster.Must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))) >> 10
}

// The posts fill the channels' windows and the store's cache, and two readers of them the cache of pages.
func TestABridgeKeepsToItsMemoryBudget(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it saves and reads hundreds of megabytes")
	}
	const budgetMiB, channels, posts = 256, 128, 10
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
	var readers sync.WaitGroup
	for i := range 4 {
		reader := c.Open(c.Options(fmt.Sprint("reader", i)))
		readers.Go(func() {
			for room := range rooms {
				for _, err := range reader.History(ctx, shardline.Query{Channel: room}).Messages() {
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
