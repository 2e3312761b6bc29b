package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

// Posts expire one after another while a longer retention spreads. One bridge hears nothing from the others meanwhile,
// so it takes the map before its seats have applied the last cutoff, or takes it long after the others.
func TestPreviewsAgreeWithHistoryAfterTheRetentionGrowsAsPostsExpire(t *testing.T) {
	t.Parallel()
	config := fourBridges
	config.Limits = func(limits *netmap.Limits) { limits.RetentionSeconds = 10 }
	for name, first := range map[string]int{"the deaf bridge has the map first": 0, "it has it last": 1} {
		t.Run(name, func(t *testing.T) {
			testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
				author := n.Peer(t)
				var readers []*shardline.Peer
				var channels []string
				for i := range 40 {
					channels = append(channels, localnet.ChannelIn(n.Map, uint32(i%4), fmt.Sprint("club-", i, "-")))
				}
				for i := range 16 {
					readers = append(readers, n.Peer(t, inShard(i%4)))
					watch(t, readers[i], channels...).want(channels[0], "0 of 0")
				}
				began := time.Now()
				for _, channel := range channels {
					post(t, author, channel, 1, 1)
					time.Sleep(50 * time.Millisecond)
				}
				time.Sleep(time.Until(began.Add(11 * time.Second)))
				draft := *n.Map
				n.Cables.Cut(func(from, to string) bool { return draft.Named(from) != nil && to == draft.Bridges[0].Name })
				// Each post moves its shard's cutoff.
				for shard := range uint32(4) {
					busy := localnet.ChannelIn(n.Map, shard, "busy")
					go func() { _, _ = author.Send(t.Context(), busy, []byte("x")) }()
				}
				time.Sleep(50 * time.Millisecond)
				draft.Version, draft.Limits.RetentionSeconds = draft.Version+1, 3600
				n.Map = must(netmap.Sign(draft, n.Key))(t)
				n.Visit(t, draft.Bridges[first].Name)
				time.Sleep(300 * time.Millisecond)
				n.Cables.Heal()
				time.Sleep(5 * time.Second)
				wantPreviewsOfWhatIsKept(t, readers, channels)
			})
		})
	}
}

func wantPreviewsOfWhatIsKept(t *testing.T, readers []*shardline.Peer, channels []string) {
	previews := map[string]string{}
	for _, channel := range channels {
		for message, err := range readers[0].History(t.Context(), shardline.Query{Channel: channel}).Messages() {
			previews[channel] = ": " + string(must(message, err)(t).Payload)
		}
	}
	if len(previews) == 0 || len(previews) == len(channels) {
		t.Fatalf("%d of %d posts are kept, so the change met no expiry", len(previews), len(channels))
	}
	for _, reader := range readers {
		s := watch(t, reader, channels...)
		for _, channel := range channels {
			s.wantFirst(channel, "1 of 1"+previews[channel])
		}
	}
}
