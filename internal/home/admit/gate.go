// Package admit decides what enters a shard's log, and answers each attempt. It does no IO.
package admit

import (
	"math"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/base/meter"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// maxAccounts bounds the users, and the channels, that are remembered. The idlest goes first.
	maxAccounts = 1 << 16

	// Load is recent traffic in units of one small message. It decays with a time constant of a
	// second, so it settles at the rate a second.
	unitBytes = 4 << 10
	// lightLoad is a person talking, who is the last to be refused under strain.
	lightLoad = 8
	// Up to ordinaryLoad, which holds 20 posts a second, and one post of any size besides, a sender
	// may use the reserve of a channel that others have drained.
	ordinaryLoad = 32
	reserve      = 1.0 / 8
	// A refusal cannot settle a send in doubt, and only makes it late. So strain excuses up to
	// doubtBurst of them, which is about all that a peer has in flight, and then lightLoad a second.
	doubtBurst = 1024

	// Past queueDelay a queue is standing, and the rate at which it is saved is all that the disks can do.
	queueDelay = 400 * time.Millisecond
	// Past strainedDelay the heaviest are refused, and past maxDelay or maxQueueBytes everyone is.
	strainedDelay = time.Second
	maxDelay      = 2 * time.Second
	maxQueueBytes = 32 << 20
	// ordinaryBytes holds a burst of 1,000 posts. A shorter queue that waits is waiting for a
	// stall to pass, which refusing would not hasten.
	ordinaryBytes = 2 << 20

	// crowdRate is about 700 posts of 1 KB a second.
	crowdRate = 1 << 20

	maxHint = 10 * time.Second
	// diskHint is short, so that a post that was refused just before space was freed is still on time.
	diskHint = 2 * time.Second
)

// Strain is the state of the shard when a send arrives.
type Strain struct {
	// Delay is how long the oldest unanswered send has waited, and Bytes the size of them all.
	Delay time.Duration
	Bytes int
	// Quickest is the part of Delay that a send would wait even with no queue.
	Quickest time.Duration
	// Saved is the bytes saved in about the last second.
	Saved int
	// Backlog is how far behind the slowest bridge is in serving its peers.
	Backlog time.Duration
	// Backlogged is set if that has lately strained the shard. It shows in no queue here, so a short one proves nothing.
	Backlogged bool
	// Trailing is set while a follower works off a lag in the log.
	Trailing bool
	DiskFull bool
}

// queues reports whether more than an ordinary burst waits, and would take over that long to save.
func (s Strain) queues(seconds int) bool {
	return s.Delay > queueDelay && s.Bytes > seconds*max(s.Saved, ordinaryBytes)
}

// bucket is a token bucket, kept as what has been spent so that its zero value is full.
type bucket struct {
	spent float64
	// promised is the refill that earlier hints have spoken for.
	promised float64
}

func (b *bucket) refill(tokens float64) {
	b.spent, b.promised = max(b.spent-tokens, 0), max(b.promised-tokens, 0)
}

// wait returns zero if cost fits within burst, and else a hint that queues behind earlier hints.
func (b *bucket) wait(cost, burst float64, rate int) time.Duration {
	short := b.spent + cost - max(burst, cost)
	if short <= 0 {
		return 0
	}
	seconds := (short + b.promised) / float64(rate)
	b.promised = min(b.promised+cost, maxHint.Seconds()*float64(rate))
	return min(max(time.Duration(seconds*float64(time.Second)), time.Millisecond), maxHint)
}

type account struct {
	at              time.Duration
	messages, bytes bucket
	// doubts is the load of the attempts in doubt that a user has had excused.
	doubts bucket
	// allowance is a user's own, or that of the user who has spent most of those in a channel.
	allowance allowance
	// largest is the load of a user's largest post, or of a channel's busiest user.
	load, largest float64
}

// modest returns the load up to which a user is not what fills a channel: a given least, or a quarter
// of its busiest user's.
func (a *account) modest(least float64) float64 { return max(least, a.largest/4) }

// Gate holds the budgets of one shard's users and channels.
type Gate struct {
	Limits netmap.Limits

	users, channels *simplelru.LRU[string, *account]
	ceiling         ceiling
	// pool pays for what passes the ceiling, and recalls for the short hints of a swamped shard.
	pool, recalls pool
	// modest is the bytes that are let in from users who have most of their allowance.
	modest   meter.Rate
	refusals int
}

// NewGate returns a Gate with full budgets.
func NewGate(limits netmap.Limits) *Gate {
	// NewLRU fails only for a size below 1.
	users, _ := simplelru.NewLRU[string, *account](maxAccounts, nil)
	channels, _ := simplelru.NewLRU[string, *account](maxAccounts, nil)
	return &Gate{Limits: limits, users: users, channels: channels, ceiling: newCeiling()}
}

// Admit charges a send to its user and channel, or refuses it with a hint and charges nothing.
func (g *Gate) Admit(now time.Duration, send *wire.Send, strain Strain) *wire.Problem {
	if strain.DiskFull {
		return wire.Problemf(wire.Code_CODE_DISK_FULL, "the channel's bridges are short of disk").WithRetry(diskHint)
	}
	g.ceiling.adjust(now, strain)
	limits, size, held := g.Limits, float64(len(send.Payload)), float64(send.HeldBytes())
	user := lookUp(g.users, send.User, now, limits.UserMessageRate, 0)
	load, share, bursts := 1+size/unitBytes, 1-reserve, 1.0
	excused := send.InDoubt && user.doubts.spent+load <= doubtBurst
	swamped := strain.Delay > maxDelay && strain.Bytes >= ordinaryBytes || strain.queues(2)
	if swamped && !excused || strain.Bytes > maxQueueBytes {
		if user.allowance.ample() && g.recalls.draw(now, &user.allowance, held) {
			// The delay is longest just before the queue clears, and a hint that long would make this post late.
			strain.Delay = 0
		}
		return overloaded("the channel's shard is saving all that it can", g.spread(strain)).WithPause()
	}
	channel := lookUp(g.channels, send.Channel, now, limits.ChannelMessageRate, limits.ChannelByteRate)
	if user.load+load-max(user.largest, load) < channel.modest(ordinaryLoad) {
		share = 1
	}
	if excused {
		// It goes before others in a drained channel, and may borrow a burst from the user's next posts.
		share, bursts = max(share, 1-reserve/2), 2
	}
	if wait := user.messages.wait(1, bursts*float64(limits.UserMessageBurst), limits.UserMessageRate); wait > 0 {
		return overloaded("the user is over the limit of messages a second", wait)
	}
	if wait := channel.messages.wait(1, share*float64(limits.ChannelMessageBurst), limits.ChannelMessageRate); wait > 0 {
		return overloaded("the channel is over its limit of messages a second", wait)
	}
	if wait := channel.bytes.wait(size, share*float64(limits.ChannelByteBurst), limits.ChannelByteRate); wait > 0 {
		return overloaded("the channel is over its limit of bytes a second", wait)
	}
	userOver, channelOver := g.ceiling.bindsUser(user.load, load, strain), g.ceiling.bindsChannel(user, channel)
	// The allowance counts what a post costs a disk. It may cost subscribers thousands of times that.
	if !excused && (userOver || channelOver) && (strain.Backlogged || !g.pool.draw(now, &user.allowance, held)) {
		g.ceiling.refusedAt = now
		if user.allowance.refuse(now); userOver {
			return overloaded("the shard is behind, and this user is among its busiest", g.spread(strain)).WithPause()
		}
		return overloaded("the shard is behind, and this channel is among its busiest", g.spread(strain))
	}
	if user.allowance.spend(held); user.allowance.ample() {
		g.modest.Add(now, send.HeldBytes())
	}
	if excused {
		// It does not count against the channel, whose other users would be refused for it.
		user.doubts.spent += load
	} else {
		channel.load += load
	}
	user.messages.spent++
	channel.messages.spent++
	channel.bytes.spent += size
	user.load, user.largest = user.load+load, max(user.largest, load)
	channel.largest = max(channel.largest, user.load)
	channel.allowance.spent = max(channel.allowance.spent, user.allowance.spent)
	g.ceiling.heaviest = max(g.ceiling.heaviest, user.load, channel.load)
	return nil
}

// crowded reports whether modest users together post enough to make a queue. Otherwise a wait is the
// disks' doing or the floods', and their holding back would not shorten it.
func (g *Gate) crowded(now time.Duration) bool { return g.modest.PerSecond(now) > crowdRate }

func lookUp(accounts *simplelru.LRU[string, *account], name string, now time.Duration, messageRate, byteRate int) *account {
	a, ok := accounts.Get(name)
	if !ok {
		a = &account{at: now}
		accounts.Add(strings.Clone(name), a)
	}
	seconds := (now - a.at).Seconds()
	a.messages.refill(seconds * float64(messageRate))
	a.bytes.refill(seconds * float64(byteRate))
	a.doubts.refill(seconds * lightLoad)
	a.allowance.refill(now)
	decay := math.Exp(-seconds)
	a.at, a.load, a.largest = now, a.load*decay, a.largest*decay
	return a
}

// spread scatters hints over once to twice the time that the shard is behind.
func (g *Gate) spread(strain Strain) time.Duration {
	const steps = 64
	g.refusals++
	behind := min(max(strain.Delay, strain.Backlog, strainedDelay/4), maxHint/2)
	return behind + behind*time.Duration(g.refusals%steps)/steps
}

func overloaded(reason string, wait time.Duration) *wire.Problem {
	return (&wire.Problem{Code: wire.Code_CODE_OVERLOADED, Detail: reason}).WithRetry(wait)
}
