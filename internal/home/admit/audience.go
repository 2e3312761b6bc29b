package admit

import (
	"time"

	"github.com/shardline/shardline/internal/proto/surge"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// However large its audience, a channel may carry leastChannelRate bytes a second in calm, which is over
	// twice a town square's peak. It may save up what its audience allows for deliveryBurstTime.
	leastChannelRate  = 80 << 10
	deliveryBurstTime = 10 * time.Second
	// Sends in doubt may borrow a second burst of their channel's habit, and borrowedTime of its audience.
	// A user's may do so up to excusedBytes and excusedRate, which is all that a false claim gains.
	borrowedTime = 2 * time.Second
	excusedBytes = 64 << 10
	excusedRate  = 1 << 10
	// A flooder feels floodersFirst times the pressure, so one that causes it is held while others still have room.
	floodersFirst = 8
)

// Audience returns about how many peers get a channel's messages, unless that would take a wait.
type Audience func(channel string) (peers int, known bool)

func (r *rates) countAudience(name string, c *channel) {
	if peers, known := r.audience(name); known {
		c.audience = peers
	}
}

// admitAudience holds a channel to what its own audience can take and, while the network is under
// pressure, near its habit. It charges the send, or refuses it and charges nothing.
func (r *rates) admitAudience(now time.Duration, send *wire.Send, u *user, c *channel, share float64) *wire.Problem {
	r.countAudience(send.Content.Channel, c)
	bytes, spare := float64(send.HeldBytes()), float64(r.ChannelDeliveryRate)/float64(max(c.audience, 1))
	rate, burst := c.habit.Allowance(&r.weather, spare)
	// This is counted in seconds, so that a crowd's arrival does not turn the last posts into a debt.
	alone := charge{&c.deliveries, bytes / max(spare, leastChannelRate), share * deliveryBurstTime.Seconds(), 1, "the channel is over the limit for an audience of its size"}
	// This also runs down in calm, so the posts that make the pressure have used up their channels' bursts.
	together := charge{&c.surges, c.habit.Cost(now, send.HeldBytes(), r.Tick()), share * burst, rate, "the network is delivering all that it can, and the channel is busier than usual"}
	debt := 2 * burst
	if r.weather.Pressure == 0 {
		debt = burst
	}
	c.surges.spent, c.withFloods.spent = min(c.surges.spent, debt), min(c.withFloods.spent, debt)
	// A refusal cannot settle a send in doubt, so it goes first. It is still charged, since slow answers put a whole crowd in doubt.
	excuse := charge{&u.excuses, bytes, excusedBytes, excusedRate, ""}
	excused := send.InDoubt && excuse.wait(now) == 0
	if excused {
		alone.burst, together.burst = deliveryBurstTime.Seconds()+borrowedTime.Seconds(), 2*burst
	}

	wait, over := alone.wait(now), alone.over
	u.ask(now, send.HeldBytes())
	// A flood that is spread over many shards is slow to show in each. Until then it is known by asking twice running,
	// unless the channel has a flooder already.
	if c.lastAsker == u && !c.repeater.floods(now) {
		c.repeater = u
	}
	afterFlood := c.lastAsker != nil && c.lastAsker == c.repeater && c.repeater.refusals.value(now) > 1
	c.lastAsker = u
	floods := (u.floods(now) || c.repeater == u) && !excused
	// A flood gets only what the channel's other users leave, and they are measured only against each other.
	floodRate, _ := c.habit.Allowance(&surge.Weather{Pressure: floodersFirst * r.weather.Pressure}, spare)
	all, counted := charge{&c.withFloods, together.cost, 0, floodRate, ""}, together
	if !u.floods(now) {
		all.burst = together.burst
	}
	if send.InDoubt {
		// It may be past refusing, so a harder hold would only make it late.
		all.rate = rate
	}
	if all.refill(now); floods {
		counted = all
	} else if afterFlood {
		// The pressure that follows a flooder's bursts is not its neighbours' doing.
		// The flood makes room for a large post, since small ones would never leave any.
		together.cost = min(together.cost, surge.PacketBytes+ordinaryPost)
		counted.burst, counted.cost = 2*burst, together.cost
	}
	post, talks := r.talk.charge(now, &r.weather, c.audience, send.HeldBytes()), u.occasional(now)
	if surgeWait := counted.wait(now); r.weather.Pressure == 0 || talks && post.spent+post.cost <= post.burst {
		counted.promised = 0
	} else if surgeWait > wait && (wait > 0 || !r.succession.excuse(now, send)) {
		wait, over = surgeWait, together.over
	}
	if c.limits.ByteRate == 0 {
		solvent := counted.spent <= burst && alone.spent <= deliveryBurstTime.Seconds()
		if wait > 0 && !u.floods(now) {
			wait = r.takeTurn(now, send.Content, &c.line, wait, repayment(alone, counted), solvent)
		}
		if wait > 0 {
			return overloaded(over, wait)
		}
		if alone.spent, all.spent = alone.spent+alone.cost, all.spent+all.cost; !floods && !u.floods(now) {
			together.spent += together.cost
		}
	}
	if excused {
		excuse.spent += excuse.cost
	}
	if talks {
		r.talk.add(now, &r.weather, post)
	}
	r.posts.Add(now, &r.weather, 1)
	c.habit.Add(now, &r.weather, all.cost)
	return nil
}
