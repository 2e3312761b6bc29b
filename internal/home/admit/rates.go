package admit

import (
	"cmp"
	"math"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/surge"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// channelReserve is the part of a channel's bursts that only favoured users get.
	channelReserve = 1.0 / 4
	maxHint        = 10 * time.Second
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

func (c charge) refill(now time.Duration) {
	refill := (now - c.at).Seconds() * c.rate
	c.spent, c.promised, c.at = max(c.spent-refill, 0), max(c.promised-refill, 0), now
}

// wait returns zero if the cost fits within the burst, and else a hint that queues behind earlier hints.
func (c charge) wait(now time.Duration) time.Duration {
	c.refill(now)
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
	own      netmap.OwnLimits
	audience Audience
	weather  surge.Weather
	talk     talk
	// posts counts all of the shard's, at 1 each.
	posts surge.Habit
	// maps counts the maps, so that a channel's account can keep its own limits until the next.
	maps       int
	slow       accounts[slowChannel]
	past       past
	succession succession
	// askers has how much of a channel's bursts each user has asked for while those were half spent.
	askers accounts[fading]
	turns  accounts[turn]
}

func (r *rates) limitsOf(name string, c *channel) netmap.ChannelLimits {
	if c.limitsFrom != r.maps {
		c.limits, c.limitsFrom = r.own.For(name), r.maps
	}
	return c.limits
}

func userIn(user, channel string) string { return strconv.Itoa(len(user)) + " " + user + channel }

// admit charges a send to its user and channel, or refuses it with a hint and charges nothing.
func (r *rates) admit(now time.Duration, send *wire.Send, u *user, c *channel, favour float64) *wire.Problem {
	if feature.Of(send.Content.Kind).Cost == feature.OwnRates {
		return r.admitState(now, send, u, c, favour)
	}
	gap := r.slowGap(send.Content.Channel, c, send.Content.Kind)
	if refusal := r.checkGap(now, send.Content, gap); refusal != nil {
		return refusal
	}
	share := 1 - channelReserve*(1-min(favour, r.favourIn(now, send.Content, c)))
	charges := r.charges(send, u, c, share)
	for _, charge := range charges {
		if wait := charge.wait(now); wait > 0 {
			return overloaded(charge.over, wait)
		}
	}
	if refusal := r.admitAudience(now, send, u, c, share); refusal != nil {
		return refusal
	}
	for _, charge := range charges {
		charge.spent += charge.cost
	}
	if gap > 0 {
		r.slowChannel(send.Content.Channel).notePost(now, send.Content.User, gap)
	}
	return nil
}

// favourIn goes by what a user asks of a channel, and ends at a whole burst. One whom a small limit holds back has
// had little, however much it asks.
func (r *rates) favourIn(now time.Duration, send *wire.Content, c *channel) float64 {
	const wholeBurst = 1 << 30
	messageBurst, byteBurst := float64(cmp.Or(c.limits.MessageBurst, r.ChannelMessageBurst)), float64(cmp.Or(c.limits.ByteBurst, r.ChannelByteBurst))
	cost := min(max(1/messageBurst, float64(len(send.Payload))/byteBurst), 1)
	if max(c.messages.spent/messageBurst, c.bytes.spent/byteBurst)+cost <= 0.5 {
		return 1
	}
	asked := r.askers.open(userIn(send.User, send.Channel))
	before := asked.value(now)
	asked.add(now, int(wholeBurst*cost))
	return favour(before, wholeBurst)
}

// charges lists what a send costs, for a user who may have a share of its channel's bursts.
func (r *rates) charges(send *wire.Send, u *user, c *channel, share float64) [4]charge {
	if send.Content.Moderates {
		// A limit that is set against a flood must not hold up its removal, nor that anyone's posts.
		usual, free := netmap.DefaultLimits(), charge{bucket: new(bucket)}
		burst, rate := max(r.UserMessageBurst, usual.UserMessageBurst), max(r.UserMessageRate, usual.UserMessageRate)
		return [...]charge{{&u.deletions, 1, float64(burst), float64(rate), "the moderator is over the limit of deletions a second"}, free, free, free}
	}
	size, bursts, own := float64(len(send.Content.Payload)), 1.0, c.limits
	if send.InDoubt {
		// It may borrow from the user's next posts.
		bursts = 2
	}
	either := func(own, network int) float64 { return float64(cmp.Or(own, network)) }
	// A half is rounded down, so that even a burst of two has a reserve.
	messageBurst := math.Ceil(share*either(own.MessageBurst, r.ChannelMessageBurst) - 0.5)
	return [...]charge{
		{&u.messages, 1, bursts * float64(r.UserMessageBurst), float64(r.UserMessageRate), "the user is over the limit of messages a second"},
		{&u.bytes, size, bursts * float64(r.UserByteBurst), float64(r.UserByteRate), "the user is over the limit of bytes a second"},
		{&c.messages, 1, messageBurst, either(own.MessageRate, r.ChannelMessageRate), "the channel is over its limit of messages a second"},
		{&c.bytes, size, share * either(own.ByteBurst, r.ChannelByteBurst), either(own.ByteRate, r.ChannelByteRate), "the channel is over its limit of bytes a second"},
	}
}

// learnPost keeps a follower's note of a saved post, so that an election ends no habit, and no slow mode's waits.
func (r *rates) learnPost(now time.Duration, user, channel string, bytes int, u *user, c *channel, kind wire.Kind) {
	if wire.IsStateLog(channel) {
		return
	}
	if u.ask(now, bytes); u.occasional(now) {
		r.countAudience(channel, c)
		r.talk.add(now, &r.weather, r.talk.charge(now, &r.weather, c.audience, bytes))
	}
	r.posts.Add(now, &r.weather, 1)
	c.habit.Add(now, &r.weather, c.habit.Cost(now, bytes, r.Tick()))
	if gap := r.slowGap(channel, c, kind); gap > 0 {
		r.slowChannel(channel).notePost(now, user, gap)
	}
	r.succession.follow(now)
}

func overloaded(reason string, wait time.Duration) *wire.Problem {
	return (&wire.Problem{Code: wire.Code_CODE_OVERLOADED, Detail: reason}).WithRetry(wait)
}
