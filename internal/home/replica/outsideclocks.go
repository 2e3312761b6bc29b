package replica

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

// The seats' clocks can be wrong alike. So when they differ, or would move a shard's time by a step, its leader polls the other
// bridges, and goes by the median of all. While the seats agree with the time so far, nobody is asked.

const (
	// clockPollTicks lie between the polls for as long as the seats' clocks are in question.
	clockPollTicks = 100
	// outsiderSampleAge outlasts two polls that fail.
	outsiderSampleAge = 35 * time.Second
)

// outsideClocks is the part of a clock that holds the other bridges'.
type outsideClocks struct {
	outsiders map[identity.Key]sample
	// unpolled is set from the start until the outsiders have had their say, and questioned while a leader needs that.
	unpolled, questioned bool
	// pollAt is the tick of the next poll.
	pollAt int
	// split is set while only two seats are in touch, and their clocks differ. The leader may then have been paused.
	split bool
	// awaitedUntil ends the wait for a poll after a leap, and outvotedUntil that for the times to follow the median.
	awaitedUntil, outvotedUntil time.Duration
}

func (o *outsideClocks) forgetOutsiders() { o.outsiders, o.pollAt = nil, 0 }

// awaitFreshOutsiders drops samples that may have stood still with this seat's clocks. A poll that is under way will do.
func (c *clock) awaitFreshOutsiders() {
	if len(c.outsiders) > 0 {
		c.forgetOutsiders()
	}
	c.awaitedUntil = c.elapsed + sampleAge
}

// mayHavePaused reports whether the leader of two seats has yet to learn, or to make up, how much time it has lost.
func (c *clock) mayHavePaused() bool {
	return c.tied || c.split && (len(c.outsiders) == 0 && c.elapsed < c.awaitedUntil || c.elapsed < c.outvotedUntil)
}

func (c *clock) sampleOutsider(bridge identity.Key, wall chain.Stamp) {
	if c.outsiders == nil {
		c.outsiders = map[identity.Key]sample{}
	}
	c.outsiders[bridge] = sample{wall: wall, at: c.elapsed}
}

// overrule takes the seats' wall clocks and what they agree on, if anything. It returns the median of all bridges' if that differs.
func (c *clock) overrule(walls []chain.Stamp, agreed chain.Stamp, vouched bool) (chain.Stamp, bool) {
	disputed := c.running && !vouched && len(walls) > 1
	c.split = disputed && len(walls) == 2
	c.questioned = !c.running || disputed || vouched && !agree(agreed, c.trusted)
	if !c.questioned {
		c.forgetOutsiders()
		return agreed, vouched
	}
	all := slices.Clone(walls)
	for _, s := range c.outsiders {
		if age := c.elapsed - s.at; age <= outsiderSampleAge || !c.running {
			all = append(all, s.wall+span(age))
		}
	}
	if len(all) == len(walls) {
		return agreed, vouched
	}
	if median := c.median(all); !vouched || !agree(median, agreed) {
		return median, !disputed || isSeconded(median, all)
	}
	return agreed, true
}

// isSeconded reports whether one of the wall clocks has another that agrees with it.
func isSeconded(one chain.Stamp, walls []chain.Stamp) bool {
	i := slices.Index(walls, one)
	agrees := func(other chain.Stamp) bool { return agree(one, other) }
	return slices.ContainsFunc(walls[:i], agrees) || slices.ContainsFunc(walls[i+1:], agrees)
}

// median settles a tie by the time so far. At a start it takes the earlier, which can be made up, unless that is far behind the log.
func (c *clock) median(walls []chain.Stamp) chain.Stamp {
	slices.Sort(walls)
	early, late := walls[(len(walls)-1)/2], walls[len(walls)/2]
	if c.running && c.trusted > early+(late-early)/2 || !c.running && early+span(startWait) < c.now {
		return late
	}
	return early
}

// awaitsOutsiders holds back a first time that is far from the log's, and that only the seats vouch for.
func (c *clock) awaitsOutsiders() bool {
	return c.unpolled && !c.running && max(c.trusted, c.now)-min(c.trusted, c.now) > span(startWait)
}

// withholdsReads reports whether this leader must confirm no read yet, since grants are judged by the time in the answer.
func (r *Replica) withholdsReads() bool {
	return (r.clock.awaitsOutsiders() || r.clock.mayHavePaused()) && r.Leads()
}

func (r *Replica) pollClocks() {
	c := &r.clock
	if !c.questioned || !r.Leads() {
		return
	}
	if r.pace.ticks >= c.pollAt {
		c.pollAt = r.pace.ticks + clockPollTicks
		r.poll.begin()
	}
	c.unpolled = c.unpolled && !r.poll.triedAll() && r.poll.age() <= stragglerTicks
}
