package surge

import (
	"math"
	"time"
)

const (
	// A post takes about settleLife to count as usual, so that a flood is seen first. It then counts for habitLife of calm.
	settleLife = 2 * time.Second
	habitLife  = time.Minute
	// leastSpan keeps a channel's first burst from passing for its habit.
	leastSpan = 10 * time.Second
	// Under any pressure a channel may cost growth times its habit, or have a post every quietGap.
	growth   = 1.3
	quietGap = 20 * time.Second
	// Talk comes in bursts, so it may save that up for burstTime, and have burstPackets more.
	burstTime    = 2 * time.Second
	burstPackets = 3
	// floodGrowth is more than the backlog of a failover adds.
	floodGrowth = 2.5
	// halvings is how often full pressure halves what a channel may cost beyond its habit.
	halvings = 16
)

// Weather is the pressure that a seat knows of. The zero value is calm.
type Weather struct {
	Pressure float64
	// calm is a clock that stands still under pressure, so a flood neither becomes a habit nor ends one.
	calm, at time.Duration
}

// Set takes the pressure from now on.
func (w *Weather) Set(now time.Duration, pressure float64) {
	*w = Weather{pressure, w.calmAt(now), now}
}

// Learn is for a seat that sees what another has let in. Its first seconds count as calm, or one that starts in
// a surge would know no habits, and as leader refuse nearly all.
func (w *Weather) Learn(now time.Duration) {
	w.calm, w.at = max(w.calmAt(now), min(now, leastSpan)), now
}

func (w *Weather) calmAt(now time.Duration) time.Duration {
	if w.Pressure > 0 {
		return w.calm
	}
	return w.calm + now - w.at
}

// Habit is what a channel has cost each of its members in calm. It tells a flooded channel from a busy one.
type Habit struct {
	// settling is on its way to usual, and span is the seconds that usual is a sum over.
	settling, usual, span float64
	postedAt, calmAt      time.Duration
}

// Cost returns that of a post.
func (h *Habit) Cost(now time.Duration, bytes int, tick time.Duration) float64 {
	return Cost(bytes, now-h.postedAt, tick)
}

// Add counts a post that is saved.
func (h *Habit) Add(now time.Duration, w *Weather, cost float64) {
	calmAt := w.calmAt(now)
	if gap, calm := now-h.postedAt, calmAt-h.calmAt; gap > 0 && h.postedAt != 0 {
		settled, left := h.settling*(1-kept(gap, settleLife)), kept(calm, habitLife)
		h.settling -= settled
		h.usual = h.usual*left + settled*float64(calm)/float64(gap)
		h.span = h.span*left + habitLife.Seconds()*(1-left)
	}
	h.settling, h.postedAt, h.calmAt = h.settling+cost, now, calmAt
}

func (h *Habit) usualRate() float64 { return h.usual / max(h.span, leastSpan.Seconds()) }

// Flooded reports whether the last seconds have cost several times the usual.
func (h *Habit) Flooded(now time.Duration) bool {
	return h.settling*kept(now-h.postedAt, settleLife)/settleLife.Seconds() > floodGrowth*h.usualRate()
}

// Allowance returns the cost a second, and at once, that a channel may have under pressure. In calm it
// could have spare more, of which the pressure leaves a part.
func (h *Habit) Allowance(w *Weather, spare float64) (rate, burst float64) {
	rate = max(growth*h.usualRate(), PacketBytes/quietGap.Seconds())
	if burst = rate*burstTime.Seconds() + burstPackets*PacketBytes; w.Pressure > 0 {
		rate += spare * math.Exp2(-halvings*w.Pressure)
	}
	return rate, burst
}
