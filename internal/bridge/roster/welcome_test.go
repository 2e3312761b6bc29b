package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// welcoming is a rig whose bridge started at a network time of one minute.
type welcoming struct {
	*rig
	last *wire.Welcome
}

func (w *welcoming) NetworkMs(now time.Duration) int64 { return (time.Minute + now).Milliseconds() }

func (w *welcoming) GapsSince(ms int64) []*wire.Gap { return []*wire.Gap{{UntilMs: ms}} }

func (w *welcoming) Send(_ wire.LinkID, m wire.Message) {
	if welcome, ok := m.(*wire.Welcome); ok {
		w.last = welcome
	}
}

func TestAYoungBridgeSaysWhenItStarted(t *testing.T) {
	for age, want := range map[time.Duration]int64{6 * time.Second: time.Minute.Milliseconds(), time.Minute: 0} {
		w := &welcoming{rig: newRig(netmap.DefaultLimits())}
		w.Effects, w.Feeds, w.now = w, w, age
		if w.admit(1, true, false); w.last == nil || w.last.StartedMs != want {
			t.Errorf("after %v it said %v", age, w.last)
		}
	}
}

func TestAWelcomeHasTheGapsThatThePeersJoinDoesNotShutOut(t *testing.T) {
	w := &welcoming{rig: newRig(netmap.DefaultLimits())}
	w.Effects, w.Feeds, w.now = w, w, time.Minute
	if w.admit(1, true, false); len(w.last.GetGaps()) != 1 || w.last.Gaps[0].UntilMs != w.NetworkMs(w.now-windowAge) {
		t.Errorf("it said %v", w.last)
	}
}
