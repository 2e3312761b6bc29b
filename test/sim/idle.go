package sim

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// maxIdleFrames is a peer's frames a second in a quiet network: a beat, and now and then a ping.
	maxIdleFrames = 1.5
	// maxIdleOthers is a peer's other frames between two pings, so that an average hides no burst.
	maxIdleOthers = 1.5
	// A member's move to another seat, and its return to one mesh after a rest, each take so many frames and so long.
	handoverFrames, rejoinFrames, moveTime = 12, 4, 3 * time.Second
	// settleTime is how long after the quiet time those may go on. Both are slow by design.
	settleTime = 100 * time.Second
)

// lately sums the whole seconds of the run's last stretch.
func (w *world) lately(stretch time.Duration) *Figures {
	sum := &Figures{}
	for at := w.now - stretch; at+time.Second <= w.now; at += time.Second {
		for _, region := range w.regions {
			sum.add(region.second(at))
		}
	}
	return sum
}

// settlingFrames is what the latest handovers and returns from a rest may have added to the traffic.
func (w *world) settlingFrames() uint64 {
	recent := w.lately(wire.PingEvery + moveTime)
	return recent.Handovers*handoverFrames + recent.Rejoins*rejoinFrames
}

// checkQuiet judges the traffic after the quiet time. If the network is still settling, it runs on until that has
// ended, and judges again with no allowance.
func (w *world) checkQuiet(ctx context.Context, r *Report) error {
	allowance := w.settlingFrames()
	if w.checkIdle(r, allowance); allowance == 0 {
		return nil
	}
	for w.settlingFrames() > 0 {
		if w.now >= w.quietAt()+settleTime {
			r.violate("members still move %v after the last post", quietTime+settleTime)
			return nil
		}
		if err := w.runUntil(ctx, w.now+time.Second); err != nil {
			return err
		}
	}
	w.checkIdle(r, 0)
	w.takeViolations(r)
	return nil
}

// checkIdle makes sure that nothing but beats, pings and an allowance of frames is left of the traffic.
func (w *world) checkIdle(r *Report, allowance uint64) {
	idle := w.lately(wire.PingEvery)
	payloads, frames := idle.Copies+idle.FeedIntake+idle.FromHistory, float64(idle.Frames)-float64(allowance)
	if peers := float64(w.Peers); payloads > 0 || frames > maxIdleFrames*wire.PingEvery.Seconds()*peers || frames-float64(idle.Beats) > maxIdleOthers*peers {
		r.violate("traffic does not die away: %d payloads and %d frames, %d of them beats, in the %v before %v", payloads, idle.Frames, idle.Beats, wire.PingEvery, w.now)
	}
}
