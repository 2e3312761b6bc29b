package admit

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// channelReserve is the part of a channel's bursts that only favoured users get.
	channelReserve = 1.0 / 4
	// However large its audience, a channel may carry leastChannelRate bytes a second, which is over
	// twice a town square's peak. It may save up what its audience allows for deliveryBurstTime.
	leastChannelRate  = 80 << 10
	deliveryBurstTime = 10 * time.Second
	maxHint           = 10 * time.Second
)

// bucket is a token bucket, kept as what has been spent so that its zero value is full.
type bucket struct {
	spent float64
	// promised is the refill that earlier hints have spoken for.
	promised float64
	at       time.Duration
}

// charge is what a send costs in one bucket.
type charge struct {
	*bucket
	cost, burst, rate float64
	over              string
}

// wait returns zero if the cost fits within the burst, and else a hint that queues behind earlier hints.
func (c charge) wait(now time.Duration) time.Duration {
	refill := (now - c.at).Seconds() * c.rate
	c.spent, c.promised, c.at = max(c.spent-refill, 0), max(c.promised-refill, 0), now
	short := c.spent + c.cost - max(c.burst, c.cost)
	if short <= 0 {
		return 0
	}
	seconds := (short + c.promised) / c.rate
	c.promised = min(c.promised+c.cost, maxHint.Seconds()*c.rate)
	return min(max(time.Duration(seconds*float64(time.Second)), time.Millisecond), maxHint)
}

// rates holds one shard's users and channels to the map's limits.
type rates struct {
	netmap.Limits
	audience Audience
}

// Audience returns about how many peers get a channel's messages, unless that would take a wait.
type Audience func(channel string) (peers int, known bool)

// admit charges a send to its user and channel, or refuses it with a hint and charges nothing.
func (r *rates) admit(now time.Duration, send *wire.Send, u *user, c *channel, favour float64) *wire.Problem {
	size, share, bursts := float64(len(send.Payload)), 1-channelReserve*(1-favour), 1.0
	if send.InDoubt {
		// It may borrow from the user's next posts.
		bursts = 2
	}
	if peers, known := r.audience(send.Channel); known {
		c.audience = peers
	}
	deliveryRate := max(float64(r.DeliveryRate())/float64(max(c.audience, 1)), leastChannelRate)
	charges := [...]charge{
		{&u.messages, 1, bursts * float64(r.UserMessageBurst), float64(r.UserMessageRate), "the user is over the limit of messages a second"},
		{&c.messages, 1, math.Ceil(share * float64(r.ChannelMessageBurst)), float64(r.ChannelMessageRate), "the channel is over its limit of messages a second"},
		{&c.bytes, size, share * float64(r.ChannelByteBurst), float64(r.ChannelByteRate), "the channel is over its limit of bytes a second"},
		// This one counts in seconds, so that a crowd's arrival does not turn the last posts into a debt.
		{&c.deliveries, float64(send.HeldBytes()) / deliveryRate, share * deliveryBurstTime.Seconds(), 1, "the channel is over the limit for an audience of its size"},
	}
	for _, charge := range charges {
		if wait := charge.wait(now); wait > 0 {
			return overloaded(charge.over, wait)
		}
	}
	for _, charge := range charges {
		charge.spent += charge.cost
	}
	return nil
}

func overloaded(reason string, wait time.Duration) *wire.Problem {
	return (&wire.Problem{Code: wire.Code_CODE_OVERLOADED, Detail: reason}).WithRetry(wait)
}
