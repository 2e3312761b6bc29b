package surge

import (
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// meterLife is short, since a flood of thirty times makes a second's work in each thirtieth.
	meterLife = 250 * time.Millisecond
	// A smaller network has the budget of leastPeers, since its bridges are no weaker.
	leastPeers = 2000
	// channelShare of the budget is the most that one channel counts for. So a flood in a few, which
	// their own limits hold, presses no other.
	channelShare = 1.0 / 4
)

// Load is a recent cost to the mean peer, in bytes a second.
type Load struct {
	rate float64
	at   time.Duration
}

// At returns the load at a time.
func (l *Load) At(now time.Duration) float64 { return l.rate * kept(now-l.at, meterLife) }

// Saved is some of a channel's messages, and the network that gets them.
type Saved struct {
	Bytes, Audience, Peers int
}

// Add counts messages in a home's load, and in their channel's.
func (l *Load) Add(now time.Duration, channel *Load, saved Saved, limits netmap.Limits) {
	share := float64(saved.Audience) / float64(max(saved.Peers, leastPeers))
	added := share * Cost(saved.Bytes, now-channel.at, limits.Tick()) / meterLife.Seconds()
	before := channel.At(now)
	added = min(added, max(channelShare*float64(limits.PeerDeliveryRate)-before, 0))
	*l, *channel = Load{l.At(now) + added, now}, Load{before + added, now}
}
