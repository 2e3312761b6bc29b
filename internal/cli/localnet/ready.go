package localnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// readyTime bounds the wait for any one node.
	readyTime = 2 * time.Minute
	// stalledTime is how long a bridge must have asked for an operator, since one roll call can mislead it.
	stalledTime = time.Second
	pollTime    = 20 * time.Millisecond
)

// ChannelIn returns a channel name that begins with prefix and has the given home.
func ChannelIn(m *netmap.Map, shard uint32, prefix string) string {
	for i := 0; ; i++ {
		if channel := fmt.Sprint(prefix, "-", i); m.Home(channel) == shard {
			return channel
		}
	}
}

// await fails as soon as any node dies, since the others may be waiting for it.
func (n *Network) await(ctx context.Context, nodes []Node) error {
	ctx, cancel := context.WithCancelCause(ctx)
	watched := make(chan struct{})
	defer func() { cancel(nil); <-watched }()
	go func() {
		defer close(watched)
		select {
		case death := <-n.Deaths:
			cancel(errors.New(death))
		case <-ctx.Done():
		}
	}()
	// A head is read from a quorum, so an answer for every shard shows that each has a leader, and
	// it leaves nothing in the history.
	var channels []string
	for shard := range uint32(n.plan.Shards) {
		channels = append(channels, ChannelIn(n.plan.network.Map, shard, "probe"))
	}
	for _, node := range nodes {
		for n.held && ctx.Err() == nil && node.Role == RoleBridge && node.probe(ctx, nil) != nil {
			time.Sleep(pollTime)
		}
		if err := node.await(ctx, channels[:min(len(channels), wire.MaxChannels)]); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (n Node) await(ctx context.Context, channels []string) error {
	limited, cancel := context.WithTimeout(ctx, readyTime)
	defer cancel()
	for hopeful := time.Now(); ; {
		err := n.probe(limited, channels)
		if err == nil || !strings.Contains(err.Error(), replica.WaitingForOperator) {
			hopeful = time.Now()
		}
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case time.Since(hopeful) > stalledTime:
			return fmt.Errorf("%s cannot go on (run `shardline up --hold`, and beside it `shardline network force`): %w", n.Name, err)
		case limited.Err() != nil:
			return fmt.Errorf("%s was not ready in %v (its log is %s): %w", n.Name, readyTime, n.Log, err)
		}
		time.Sleep(pollTime)
	}
}

// probe returns nil if a bridge is cleared in all its shards, a gateway is ready, or a peer can read the channels' heads.
func (n Node) probe(ctx context.Context, channels []string) error {
	if n.Role == RolePeer {
		_, err := n.Client().Heads(ctx, channels...)
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.Admin+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if reason, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("/readyz says %q", reason)
	}
	return nil
}
