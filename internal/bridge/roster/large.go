package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/timing"
)

// largeNetwork is the number of peers in a bridge's shards from which it saves them packets and handshakes, at the price of
// a longer wait in busy channels. That ends below three quarters of them (journal/calm-peers.md).
const largeNetwork = 2000

// reviewSize takes the number of peers in the bridge's shards.
func (f *fanout) reviewSize(members int) {
	f.large = members >= largeNetwork || f.large && members >= largeNetwork*3/4
}

// sparse reports whether only every second tick has a round. A peer has its busy channels from several parents, and each
// writes to it in every round. Many phones are spaced out one by one instead, and the two waits must not add up.
func (f *fanout) sparse() bool { return f.large && !f.cadence.on() }

// roundFor returns the tick at which a held message of some age goes.
func (f *fanout) roundFor(now, age time.Duration) time.Duration {
	next, tick := f.netmap.NextTick(f.Name, now), f.netmap.Limits.Tick()
	if f.sparse() && next/tick%2 == 1 && age+next+tick-now <= timing.Holds {
		return next + tick
	}
	return next
}

// members counts the peers of all the bridge's shards.
func (hc *headcounts) members(now time.Duration) (members int) {
	for shard := range hc.byShard {
		_, total := hc.places(now, shard)
		members += total
	}
	return members
}
