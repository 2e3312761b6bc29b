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
	// messageBytes has the default budget hold ten posts of 1 KB a second, where target load is seven.
	messageBytes = 12 << 10
)

// MessageCost is what some messages cost each member of a channel, by the price that takes no account of packets.
func MessageCost(messages, bytes int) float64 { return float64(bytes + messages*messageBytes) }

// Prices are two costs to the mean peer, in bytes a second.
type Prices struct {
	// ByPacket is what a load takes of the peers' processors. A flood, whose posts share packets, comes to little
	// more of that than target load does in lone posts. ByMessage tells those apart.
	ByPacket, ByMessage float64
}

// Plus adds another home's.
func (p Prices) Plus(other Prices) Prices {
	return Prices{p.ByPacket + other.ByPacket, p.ByMessage + other.ByMessage}
}

// Least is what counts against the budget.
func (p Prices) Least() float64 { return min(p.ByPacket, p.ByMessage) }

// Load is a recent cost.
type Load struct {
	prices Prices
	at     time.Duration
}

// At returns the load at a time.
func (l *Load) At(now time.Duration) Prices {
	left := kept(now-l.at, meterLife)
	return Prices{l.prices.ByPacket * left, l.prices.ByMessage * left}
}

// Saved is some of a channel's messages, and the network that gets them.
type Saved struct {
	Messages, Bytes, Audience, Peers int
}

// Add counts messages in a home's load, and in their channel's.
func (l *Load) Add(now time.Duration, channel *Load, saved Saved, limits netmap.Limits) {
	share, before := float64(saved.Audience)/float64(max(saved.Peers, leastPeers)), channel.At(now)
	rise := func(cost, before float64) float64 {
		return min(share*cost/meterLife.Seconds(), max(channelShare*float64(limits.PeerDeliveryRate)-before, 0))
	}
	added := Prices{
		rise(Cost(saved.Bytes, now-channel.at, limits.Tick()), before.ByPacket),
		rise(MessageCost(saved.Messages, saved.Bytes), before.ByMessage),
	}
	*l, *channel = Load{l.At(now).Plus(added), now}, Load{before.Plus(added), now}
}
