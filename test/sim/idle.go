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
	// handoverTime and handoverFrames are what a member's move to another seat may take.
	handoverTime, handoverFrames = 3 * time.Second, 12
	// evenTime is how long after the quiet time the seats may go on handing members to one that has come back.
	evenTime = 100 * time.Second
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

func (w *world) recentHandovers() uint64 { return w.lately(wire.PingEvery + handoverTime).Handovers }

// checkQuiet judges the traffic after the quiet time. If seats are still evening out, it runs on until they have
// ended, and judges again with no allowance.
func (w *world) checkQuiet(ctx context.Context, r *Report) error {
	handovers := w.recentHandovers()
	if w.checkIdle(r, handovers); handovers == 0 {
		return nil
	}
	for w.recentHandovers() > 0 {
		if w.now >= w.quietAt()+evenTime {
			r.violate("the seats still hand members over %v after the last post", quietTime+evenTime)
			return nil
		}
		if err := w.runUntil(ctx, w.now+time.Second); err != nil {
			return err
		}
	}
	w.checkIdle(r, 0)
	return nil
}

// checkIdle makes sure that nothing but beats, pings and so many handovers is left of the traffic.
func (w *world) checkIdle(r *Report, handovers uint64) {
	idle := w.lately(wire.PingEvery)
	payloads, frames := idle.Copies+idle.FeedIntake+idle.FromHistory, float64(idle.Frames)-float64(handovers*handoverFrames)
	if peers := float64(w.Peers); payloads > 0 || frames > maxIdleFrames*wire.PingEvery.Seconds()*peers || frames-float64(idle.Beats) > maxIdleOthers*peers {
		r.violate("traffic does not die away: %d payloads and %d frames, %d of them beats, in the %v before %v", payloads, idle.Frames, idle.Beats, wire.PingEvery, w.now)
	}
}
