package group

import (
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/test/rig/shape"
)

func (n *node) transfersRunning() int {
	s, count := n.host.Load().seat(0), make(chan int, 1)
	s.do(func() { count <- len(s.sending) })
	return <-count
}

// The transfer would take four minutes, and its receiver would then turn it down.
func TestALeaderThatHandsOverEndsItsTransfer(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	c := newCluster(t, 3, 1)
	leader, heir, behind := c.nodes[0], c.nodes[1], c.nodes[2]
	for _, n := range c.nodes {
		n.fs, n.dir = vfs.Default, filepath.Join(root, n.name)
	}
	leader.endpoint = must(link.NewEndpoint(leader.key, func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil && address == behind.listener.Addr().String() {
			conn = shape.Outbound(conn, shape.Path{Delay: time.Millisecond, Narrow: &shape.Bottleneck{BytesPerS: 1e5}})
		}
		return conn, err
	}))
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	// It is handed the lead only while all three run.
	c.await("the first seat to lead", func() bool { return c.leader(0) == leader })
	c.stop(behind)
	c.fill("club")
	c.await("the first seat to lead", func() bool { return c.leader(0) == leader })
	c.start(behind)
	c.await("the transfer to begin", func() bool { return counted(leader.host.Load().metrics.snapshotBytes) > 0 })
	// A transfer from the heir would end the first as well.
	heir.host.Load().seat(0).doubt.Store("a test")
	if err := leader.host.Load().HandOver(t.Context()); err != nil {
		t.Fatal(err)
	}
	c.await("the transfer to end", func() bool { return leader.transfersRunning() == 0 })
}
