package replica

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Layout is what the map says of one shard.
type Layout struct {
	Version uint64
	Epoch   uint32
	Keys    [netmap.Seats]identity.Key
	Names   [netmap.Seats]string
	// Since, Before, Forced, Begun, Unbegun, Empty and Halted are as in netmap.Shard.
	Since   [netmap.Seats]uint64
	Before  [netmap.Seats]uint64
	Forced  uint64
	Begun   bool
	Empty   bool
	Halted  string
	Unbegun uint32
	// ForcedAt is netmap.Shard.ForcedMs.
	ForcedAt chain.Stamp
	// Survivor is the seat from whose disk the epoch starts, or Nobody.
	Survivor  int
	Retention time.Duration
	// Bridges are all of the network's.
	Bridges []netmap.Bridge
}

// LayoutOf reads a shard's Layout from the map.
func LayoutOf(m *netmap.Map, shard uint32) Layout {
	layout := Layout{
		Bridges:   m.Bridges,
		Version:   m.Version,
		Epoch:     m.Shards[shard].Epoch,
		Names:     m.Shards[shard].Seats,
		Since:     m.Shards[shard].Since,
		Before:    m.Shards[shard].Before,
		Forced:    m.Shards[shard].Forced,
		ForcedAt:  chain.StampAt(time.UnixMilli(m.Shards[shard].ForcedMs)),
		Begun:     m.Shards[shard].Begun(),
		Empty:     m.Shards[shard].Empty,
		Unbegun:   m.Shards[shard].Unbegun,
		Halted:    m.Shards[shard].Halted,
		Survivor:  slices.Index(m.Shards[shard].Seats[:], m.Shards[shard].Survivor),
		Retention: time.Duration(min(m.Limits.RetentionSeconds, century)) * time.Second,
	}
	for seat, bridge := range m.Seated(shard) {
		layout.Keys[seat] = bridge.Key
	}
	return layout
}
