// Package bridges runs Shardline as a store: real bridges from `shardline up`, used through the public package.
package bridges

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/baselines/internal/store"
	"github.com/shardline/shardline/test/rig/launch"
)

type cluster struct {
	up      *localnet.Process
	network *operate.Network
	nodes   []localnet.Node
}

// Start runs `up` from the shardline program at a path, with its data in dir.
func Start(ctx context.Context, program, dir string, shards int) (store.Cluster, error) {
	up, nodes, err := launch.Up(ctx, program, dir, launch.Size{Shards: shards, Bridges: store.Servers})
	if err != nil {
		return nil, err
	}
	c := &cluster{up: up, nodes: nodes}
	if err := c.prepare(ctx, dir); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *cluster) prepare(ctx context.Context, dir string) (err error) {
	if c.network, err = operate.Open(dir); err != nil {
		return err
	}
	return c.network.Change(ctx, liftBudgets, func(string) {})
}

// liftBudgets leaves admission to the bridges' own load, since JetStream has no budgets either.
func liftBudgets(draft *netmap.Map) error {
	const unlimited = 1 << 30
	limits := &draft.Limits
	limits.UserMessageRate, limits.UserMessageBurst = unlimited, unlimited
	limits.ChannelMessageRate, limits.ChannelMessageBurst = unlimited, unlimited
	limits.ChannelByteRate, limits.ChannelByteBurst = unlimited, unlimited
	return nil
}

func (c *cluster) Connect(ctx context.Context, number int) (store.Client, error) {
	options := shardline.Options{Network: c.network.Map.Network.String(), Identity: identity.Generate()}
	for _, node := range c.nodes {
		options.Bridges = append(options.Bridges, node.Address)
	}
	options.Grant = func(context.Context, string) (string, error) {
		rights := access.Grant{Identity: identity.Of(options.Identity), Read: access.Everything(), Post: access.Everything()}
		return c.network.Grant("user-"+strconv.Itoa(number), rights, time.Hour)
	}
	peer, err := shardline.Open(ctx, options)
	if err != nil {
		return nil, err
	}
	return client{peer}, nil
}

func (c *cluster) PIDs() (pids []int) {
	for _, node := range c.nodes {
		pids = append(pids, node.PID)
	}
	return pids
}

func (c *cluster) Doom(ctx context.Context, channel string) (int, error) {
	survey, err := c.network.Survey(ctx, "")
	if err != nil {
		return 0, err
	}
	leader := survey.Leader(c.network.Map, c.network.Map.Home(channel))
	index := slices.IndexFunc(c.nodes, func(node localnet.Node) bool { return node.Name == leader })
	if index < 0 {
		return 0, fmt.Errorf("the home of %s has no leader", channel)
	}
	return c.nodes[index].PID, nil
}

func (c *cluster) Close() { c.up.Stop() }
