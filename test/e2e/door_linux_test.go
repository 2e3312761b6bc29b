package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestACrowdLeavesABridgeWithFewDescriptorsItsFiles(t *testing.T) {
	t.Parallel()
	const descriptors, clients = 150, 300
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	writer := c.Open(c.Options("writer"))
	for _, bridge := range c.Bridges {
		bridge.Terminate()
		bridge.Argv = append([]string{"/bin/sh", "-c", fmt.Sprintf(`ulimit -n %d; exec "$@"`, descriptors), "sh"}, bridge.Argv...)
		bridge.Start()
	}
	cluster.Must(writer.Send(patient(t), "room", nil))
	crowded, leave := context.WithCancel(patient(t))
	var crowd sync.WaitGroup
	defer crowd.Wait()
	defer leave()
	for i := range clients {
		options := c.Options(fmt.Sprint("user-", i))
		crowd.Go(func() {
			if peer, err := shardline.Open(crowded, options); err == nil {
				<-crowded.Done()
				_ = peer.Close()
			}
		})
	}
	// That is enough to make the store open new files.
	for i := range 400 {
		cluster.Must(writer.Send(patient(t), fmt.Sprint("room-", i), make([]byte, 32<<10)))
		for _, bridge := range c.Bridges {
			if open := len(cluster.Must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", bridge.PID)))); open > descriptors*3/4 {
				t.Fatalf("%s has %d of its %d descriptors open", bridge.Name, open, descriptors)
			}
		}
	}
	c.AwaitHealthy()
}

func TestWebSocketsPassTheDoorAtItsPace(t *testing.T) {
	t.Parallel()
	// On one thread the pace begins at 200 a second, and doubles in 0.3 s at the soonest.
	const browsers, leastTime = 600, 900 * time.Millisecond
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	bridge := c.Bridges[0]
	bridge.Terminate()
	bridge.Argv = append([]string{"/usr/bin/env", "GOMAXPROCS=1"}, bridge.Argv...)
	bridge.Start()
	ctx, url, began := patient(t), c.Map().Named(bridge.Name).Web, time.Now()
	var crowd sync.WaitGroup
	var upgraded atomic.Int32
	for range browsers {
		crowd.Go(func() {
			if conn, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: new(http.Client)}); err == nil { //nolint:bodyclose // The library does.
				upgraded.Add(1)
				_ = conn.CloseNow()
			}
		})
	}
	crowd.Wait()
	if took := time.Since(began); upgraded.Load() != browsers || took < leastTime*3/4 {
		t.Errorf("%d of %d got in, in %v", upgraded.Load(), browsers, took)
	}
}

func TestABridgeRunsWithTimerSlack(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	for _, thread := range cluster.Must(os.ReadDir(fmt.Sprintf("/proc/%d/task", c.Bridges[0].PID))) {
		slack, err := os.ReadFile(filepath.Join("/proc", thread.Name(), "timerslack_ns"))
		if os.IsPermission(err) {
			t.Skip("only root may see another process's slack")
		}
		if strings.TrimSpace(string(slack)) != "1000000" {
			t.Errorf("thread %s has %q ns: %v", thread.Name(), slack, err)
		}
	}
}

func TestStrangersThatSitInEveryConnectionKeepNoPeerOut(t *testing.T) {
	t.Parallel()
	const descriptors = 150
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	m, endpoint := c.Map(), cluster.Must(link.NewEndpoint(identity.Generate(), nil))
	for _, bridge := range c.Bridges {
		bridge.Terminate()
		bridge.Argv = append([]string{"/bin/sh", "-c", fmt.Sprintf(`ulimit -n %d; exec "$@"`, descriptors), "sh"}, bridge.Argv...)
		bridge.Start()
	}
	for _, bridge := range m.Bridges {
		for range descriptors {
			l, err := endpoint.Dial(patient(t), bridge.Address, bridge.Key)
			if err != nil {
				break
			}
			t.Cleanup(l.Close)
			l.Send(&wire.Hello{Version: wire.Version, Network: m.Network[:], MapVersion: m.Version})
		}
	}
	// A guest's link lasts 30 s.
	began := time.Now()
	cluster.Must(c.Open(c.Options("ada")).Send(patient(t), "room", nil))
	if took := time.Since(began); took > 20*time.Second {
		t.Errorf("a peer got in after %v", took)
	}
}
