package mesh

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// beatFor gives the node the same beat at the usual pace, and returns the time after the last.
func (r *rig) beatFor(from, length time.Duration, beat *wire.Beat) time.Duration {
	for now := from; now < from+length; now += wire.BeatEvery {
		r.FromBridge(now, wire.Wrap(beat))
	}
	return from + length
}

func TestOnlyAPeerThatStaysStarvedBesideAnIdleBridgeLeavesItsMeshes(t *testing.T) {
	for name, c := range map[string]struct {
		length time.Duration
		beat   *wire.Beat
		rests  bool
	}{
		"starved":                 {6 * time.Second, &wire.Beat{}, true},
		"paused once":             {4 * time.Second, &wire.Beat{}, false},
		"the queue is a bridge's": {time.Minute, &wire.Beat{SlackMs: 300}, false},
		"its bridge has a crowd":  {time.Minute, &wire.Beat{Hold: true}, false},
	} {
		r := newRig()
		r.lag = time.Second
		r.beatFor(time.Minute, c.length, c.beat)
		if ch := r.channels.Get("club"); ch.fed() != c.rests || ch.reported.resting != c.rests {
			t.Errorf("%s: it told its bridge %+v", name, ch.reported)
		}
	}
}

func TestARestEndsWithItsTimeOrWithTheBridgesEase(t *testing.T) {
	for name, c := range map[string]struct {
		length, lag time.Duration
		beat        *wire.Beat
		rests       bool
	}{
		"soon after":             {restTime / 2, 0, &wire.Beat{}, true},
		"much later":             {2 * restTime, 0, &wire.Beat{}, false},
		"later, and still slow":  {3 * restTime, time.Second, &wire.Beat{}, true},
		"the bridge is strained": {time.Second, time.Second, &wire.Beat{SlackMs: 300}, false},
	} {
		r := newRig()
		r.lag = time.Second
		now := r.beatFor(time.Minute, 8*time.Second, &wire.Beat{})
		r.lag = c.lag
		if r.beatFor(now, c.length, c.beat); r.channels.Get("club").reported.resting != c.rests || r.Lagging() != (c.rests || c.lag > 0) {
			t.Errorf("%s: it told its bridge %+v", name, r.channels.Get("club").reported)
		}
	}
}
