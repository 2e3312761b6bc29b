package store

import (
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// keptGapEnds bounds the IDs that a channel keeps for gaps, since every election makes one.
const keptGapEnds = 16

// raiseGone keeps the last ID before a force or a gap, where a reader's chain may have forked.
func (c *channel) raiseGone(to apply.Mark, gaps apply.Gaps) {
	last := c.gone.ID
	if last.Seq() > 0 && to.ID.Seq() == last.Seq()+1 && (to.ID.Epoch() != last.Epoch() || gapBetween(gaps, last, to.ID)) {
		c.noteEpochEnd(last)
	}
	if to.ID.Seq() > last.Seq() {
		c.gone = to
	}
	if len(c.epochEnds) > keptGapEnds {
		c.dropOldGapEnds()
	}
}

// forkPointsBefore returns those that raiseGone would keep on its way to a stored message, oldest first.
func (f *finder) forkPointsBefore(id chain.ID) (points []chain.ID) {
	for gapEnds := 0; f.err == nil; {
		forks := func(earlier chain.ID) bool {
			return earlier.Seq() < id.Seq() && (earlier.Epoch() != id.Epoch() || gapEnds < keptGapEnds && gapBetween(f.gaps, earlier, id))
		}
		seq := f.count(forks)
		if seq == 0 || seq < f.gone.ID.Seq() {
			break
		}
		point := f.idAt(seq)
		if point.Epoch() == id.Epoch() {
			gapEnds++
		}
		points, id = append(points, point), point
	}
	slices.Reverse(points)
	return points
}

func gapBetween(gaps apply.Gaps, earlier, later chain.ID) bool {
	return slices.ContainsFunc(gaps, func(gap apply.Gap) bool { return earlier.Stamp() <= gap.After && gap.After < later.Stamp() })
}

func (c *channel) dropOldGapEnds() {
	var kept []chain.ID
	next, gapEnds := c.gone.ID, 0
	for _, end := range slices.Backward(c.epochEnds) {
		if end.Epoch() == next.Epoch() {
			gapEnds++
		}
		if end.Epoch() != next.Epoch() || gapEnds <= keptGapEnds {
			kept = append(kept, end)
		}
		next = end
	}
	slices.Reverse(kept)
	c.epochEnds = kept
}

// takeGone gives up what another seat has swept.
func (c *channel) takeGone(other channel) {
	for _, end := range other.epochEnds {
		c.noteEpochEnd(end)
	}
	c.raiseGone(other.gone, nil)
}

func (c *channel) noteEpochEnd(end chain.ID) {
	if n := len(c.epochEnds); n == 0 || c.epochEnds[n-1].Seq() < end.Seq() {
		c.epochEnds = append(slices.Clip(c.epochEnds), end)
	}
}
