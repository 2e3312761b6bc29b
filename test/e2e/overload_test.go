package e2e

import (
	"context"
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
