package intake

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// crowd offers small sends from some links in turn, to a bridge that answers them in order.
type crowd struct {
	links int
	// offered and answered are so many a second, at a time.
	offered, answered func(at time.Duration) int
	// way is how long an answer takes at least.
	way time.Duration
}

type tally struct {
	refused, lightRefused int
	lastRefusal, slowest  time.Duration
}

func perSecond(rate int) func(time.Duration) int { return func(time.Duration) int { return rate } }

// during is a rate that is another from second 5 until a given one.
func during(usual, other int, until time.Duration) func(time.Duration) int {
	return func(at time.Duration) int {
		if at >= 5*time.Second && at < until*time.Second {
			return other
		}
		return usual
	}
}

// play runs for 30 s, beside one link that posts every 3 s.
func (c crowd) play() (got tally) {
	const step = 10 * time.Millisecond
	var gate Gate
	var open []time.Duration
	uses, sent, work := make([]Use, c.links+1), 0, WorkOf(new(wire.Content).HeldBytes())
	offer := func(now time.Duration, link int) (refused int) {
		send := &wire.Send{Route: uint64(1 + link), Content: new(wire.Content), DueMs: 1}
		if !gate.Admits(now, send, uses[link].Add(now, send), len(open)*work) {
			got.lastRefusal = now
			return 1
		}
		open = append(open, now)
		return 0
	}
	for now := step; now < 30*time.Second; now += step {
		for range c.offered(now) / 100 {
			got.refused, sent = got.refused+offer(now, sent%c.links), sent+1
		}
		if now%(3*time.Second) == 0 {
			got.lightRefused += offer(now, c.links)
		}
		for left := c.answered(now) / 100; left > 0 && len(open) > 0 && now-open[0] >= c.way; left-- {
			gate.Answered(now, work)
			got.slowest, open = max(got.slowest, now-open[0]), open[1:]
		}
	}
	return got
}

func TestACrowdsFloodIsRefusedAtTheGateAndALightLinkIsNot(t *testing.T) {
	for _, flood := range []int{700, 1500, 5000, 15_000} {
		got := crowd{links: 100, offered: during(100, flood, 15), answered: perSecond(500)}.play()
		if got.slowest > wire.DueTime || got.lightRefused > 0 || got.lastRefusal > 17*time.Second {
			t.Errorf("at %d a second: %+v", flood, got)
		}
	}
}

func TestTheGateRefusesNothingWithoutACrowdsFlood(t *testing.T) {
	for name, c := range map[string]crowd{
		"a stall of 2 s": {links: 100, offered: perSecond(500), answered: during(2000, 0, 7)},
		"a stall of 3 s": {links: 100, offered: perSecond(1000), answered: during(4000, 0, 8)},
		"far leaders":    {links: 100, offered: perSecond(500), answered: perSecond(2000), way: 600 * time.Millisecond},
		"a few senders":  {links: 8, offered: during(100, 5000, 7), answered: perSecond(1000)},
		"many people":    {links: 50_000, offered: during(100, 5000, 7), answered: perSecond(1000)},
	} {
		if got := c.play(); got.refused > 0 {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
