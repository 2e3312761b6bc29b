package bridge

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A bridge that starts may have missed a map, or lost one. So it admits no peer and lets no message expire until it
// has heard from most bridges, whose maps come ahead of all else on their links.

// WaitingHeld is what each seat of a held bridge waits for.
const WaitingHeld = replica.WaitingForOperator + "the bridge was started with --hold, so force this shard, or restart it without that"

// WaitingContested is what a shard waits for once rival forces have met. Only one's messages can be kept, so neither may save more.
const WaitingContested = replica.WaitingForOperator + "this shard was forced twice, and neither force knew of the other, so force it from the bridge whose messages are to stay"

// mapForSeats is m less what the seats must not act on yet. It needs adopting to be locked.
func (b *Bridge) mapForSeats(m *netmap.Map) *netmap.Map {
	restrained := *m
	if m.Limits.RetentionSeconds > 0 && !b.caughtUp.Load() {
		// With no retention at all, the seats would take the messages' age from their clocks.
		restrained.Limits.RetentionSeconds = math.MaxInt64
	}
	restrained.Shards = slices.Clone(m.Shards)
	for number, shard := range m.Shards {
		restrained.Shards[number].Halted = b.whyHalted(uint32(number), shard)
	}
	return &restrained
}

func (b *Bridge) whyHalted(number uint32, shard netmap.Shard) string {
	switch {
	case shard.Contested:
		return WaitingContested
	case b.config.Held && !b.orders.hadOne(number):
		return WaitingHeld
	}
	return ""
}

// catchUp takes the bridge's map for the newest, unless its own data shows that it is not.
func (b *Bridge) catchUp() {
	if b.caughtUp.Load() || b.lostMap() != "" {
		return
	}
	b.adopting.Lock()
	defer b.adopting.Unlock()
	b.caughtUp.Store(true)
	b.host.SetMap(b.mapForSeats(b.netmap.Load()))
}

// heardFromMost counts a bridge that has lost its own notes only if every seated one has answered.
func (b *Bridge) heardFromMost() bool {
	seatings := b.seatings()
	b.hub.LockBehind()
	defer b.hub.Unlock()
	return b.bans.recovery.HeardFromMost(b.netmap.Load(), seatings)
}
