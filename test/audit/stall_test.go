package main

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

// A phone adds channels one by one, and their shard stalls while it is catching up on them.
func TestCatchUpsInAStalledShardHoldUpNoOtherChannel(t *testing.T) {
	const channels, backlog = 6, 150
	n := testnet.Start(t, testnet.Config{Shards: 4, Bridges: 4, Limits: func(l *netmap.Limits) { l.ChannelByteBurst = 1 << 30 }})
	seats := n.Map.Shards[0].Seats
	healthy := 1
	for n.Map.HasSeat(seats[0], uint32(healthy)) && n.Map.HasSeat(seats[1], uint32(healthy)) {
		healthy++
	}
	peer := n.Peer(t, func(o *shardline.Options) { o.Shard = &healthy })
	check := func(_ any, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	wanted := localnet.ChannelIn(n.Map, uint32(healthy), "healthy")
	check(peer.Send(t.Context(), wanted, []byte("hello")))
	var stalling []string
	for i := range channels {
		stalling = append(stalling, localnet.ChannelIn(n.Map, 0, fmt.Sprint("stalling", i)))
		for range backlog {
			check(peer.Send(t.Context(), stalling[i], make([]byte, shardline.MaxPayloadBytes)))
		}
	}

	// Saving the backlog is not what is timed: under the race detector it can take a minute.
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	subscription, err := peer.Subscribe(ctx, nil)
	check(nil, err)
	add := func(channel string) {
		check(nil, subscription.Add(ctx, map[string]shardline.Position{channel: shardline.Start()}))
	}
	for _, channel := range stalling {
		add(channel)
		events := 0
		for _, err := range subscription.Events(ctx) {
			if check(nil, err); events == 20 {
				break
			}
			events++
		}
	}
	for i, bridge := range n.Map.Bridges {
		if bridge.Name == seats[0] || bridge.Name == seats[1] {
			check(nil, n.Bridges[i].Close())
		}
	}
	// The reader stops for long enough that its downloads must be located again.
	time.Sleep(6 * time.Second)
	add(wanted)
	for event, err := range subscription.Events(ctx) {
		if err != nil {
			t.Fatalf("the message of a healthy shard never came: %v", err)
		}
		if event.Kind == shardline.EventMessage && event.Channel == wanted {
			return
		}
	}
}
