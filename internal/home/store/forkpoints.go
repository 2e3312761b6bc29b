package store

import (
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// raiseGone keeps the last ID before a force, to which a reader can be reset.
func (c *channel) raiseGone(to apply.Mark) {
	last := c.gone.ID
	if last.Seq() > 0 && to.ID.Seq() == last.Seq()+1 && to.ID.Epoch() != last.Epoch() {
		c.noteEpochEnd(last)
	}
	if to.ID.Seq() > last.Seq() {
		c.gone = to
	}
}

// forkPointsBefore returns those that raiseGone would keep on its way to a stored message, oldest first.
func (f *finder) forkPointsBefore(id chain.ID) (points []chain.ID) {
	for f.err == nil {
		seq := f.count(func(earlier chain.ID) bool { return earlier.Seq() < id.Seq() && earlier.Epoch() != id.Epoch() })
		if seq == 0 || seq < f.gone.ID.Seq() {
			break
		}
		id = f.idAt(seq)
		points = append(points, id)
	}
	slices.Reverse(points)
	return points
}

// takeGone gives up what another seat has swept.
func (c *channel) takeGone(other channel) {
	for _, end := range other.epochEnds {
		c.noteEpochEnd(end)
	}
	c.raiseGone(other.gone)
}

func (c *channel) noteEpochEnd(end chain.ID) {
	if n := len(c.epochEnds); n == 0 || c.epochEnds[n-1].Seq() < end.Seq() {
		c.epochEnds = append(slices.Clip(c.epochEnds), end)
	}
}
