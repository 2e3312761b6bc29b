package sim

import (
	"slices"

	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// shardSizes counts the running peers by the shard that they are in, or are trying.
func (w *world) shardSizes() []int {
	sizes := make([]int, w.Shards)
	for _, p := range w.peers {
		if p.process != nil {
			sizes[p.core.Uplink.Membership.Shard]++
		}
	}
	return sizes
}

func (w *world) capLargestShard() {
	w.publish(func(m *netmap.Map) { m.Limits.ShardPeers = slices.Max(w.shardSizes()) })
}

// takePlaces has a quarter of the largest shard leave, newcomers fill it to its cap, and the members return at once.
func takePlaces(w *world) {
	w.inflict(func(*world) func() {
		sizes := w.shardSizes()
		shard := uint32(slices.Index(sizes, slices.Max(sizes)))
		leaving := sizes[shard] / 4
		free := w.current().Limits.ShardPeers - sizes[shard] + leaving
		var away []*peer
		for _, p := range w.peers {
			switch member := p.core.Uplink.Membership.Shard == shard; {
			case member && len(away) < leaving:
				p.stop()
				away = append(away, p)
			case !member && free > 0:
				free--
				p.stop()
				// A pass that no bridge signed makes it try that shard first, as a newcomer.
				p.membership = uplink.Membership{Shard: shard, Pass: &wire.Ticket{}}
				p.start()
			}
		}
		return func() {
			for _, p := range away {
				p.start()
			}
		}
	}, w.Warmup+w.Duration/10, w.Duration/3)
}
