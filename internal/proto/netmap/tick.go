package netmap

import (
	"cmp"
	"time"
)

// DefaultTick was chosen in journal/rounds.md.
const (
	DefaultTick = 400 * time.Millisecond
	minTick     = 50 * time.Millisecond
	maxTick     = time.Second
)

// Tick returns the time between a bridge's rounds.
func (l Limits) Tick() time.Duration {
	return cmp.Or(time.Duration(l.TickMs)*time.Millisecond, DefaultTick)
}

// ShardTick returns the time of a shard's first round after now, on a driver's clock. Each shard has
// a phase of its own in network time, which its three bridges share.
func (m *Map) ShardTick(shard uint32, now, network time.Duration) time.Duration {
	tick := m.Limits.Tick()
	return now + tick - (network+tick*time.Duration(shard)/time.Duration(len(m.Shards)))%tick
}

// NextTick returns the next round of a bridge's first shard. Its feeds are written just before that one.
func (m *Map) NextTick(bridge string, now, network time.Duration) time.Duration {
	var first uint32
	if shards := m.ShardsOf(bridge); len(shards) > 0 {
		first = shards[0]
	}
	return m.ShardTick(first, now, network)
}
