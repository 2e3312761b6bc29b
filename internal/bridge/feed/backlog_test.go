package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// slowSeats has each seat take a while for every channel in a Follow, and read nothing else from the bridge meanwhile.
type slowSeats struct {
	*node
	perChannel time.Duration
	busyUntil  map[string]time.Duration
}

func (s *slowSeats) Ask(to string, message wire.Message) { s.Tell(to, message) }

func (s *slowSeats) Tell(to string, message wire.Message) {
	request := wire.Wrap(message).GetFollow()
	channels := len(request.GetWants()) + len(request.GetWatch())
	s.busyUntil[to] = max(s.busyUntil[to], s.now) + 1 + time.Duration(channels)*s.perChannel
	s.after(s.busyUntil[to]-s.now, func() { s.node.Tell(to, message) })
}

func TestAFeedOfManyChannelsSettlesAfterOnePause(t *testing.T) {
	for name, c := range map[string]struct {
		watched, followed int
		perChannel        time.Duration
		mostMoves         uint64
	}{
		"watched":        {watched: 10_000, perChannel: 300 * time.Microsecond, mostMoves: 1},
		"followed":       {followed: 10_000, perChannel: 300 * time.Microsecond, mostMoves: 1},
		"on a slow disk": {watched: 600, perChannel: 5 * time.Millisecond, mostMoves: 8},
	} {
		n := newNetwork(4, 1, 2*time.Millisecond)
		far := farReader(n)
		w := far.Watch("square", false)
		for i := range c.watched {
			far.Watch(fmt.Sprint(i), false)
		}
		for i := range c.followed {
			far.join(fmt.Sprint(i), 1)
		}
		far.arm()
		n.run(time.Second)
		far.effects = &slowSeats{node: far, perChannel: c.perChannel, busyUntil: map[string]time.Duration{}}
		paused, until := far.Source(0), n.now+3*time.Second
		n.cut = func(from, _ string) bool { return from == paused && n.now < until }
		n.run(30 * time.Second)
		n.post("square")
		n.run(time.Second)
		if moves, stale := far.Counters.Moves, far.Stale(far.time()); moves > c.mostMoves || len(stale) > 0 || w.Posts != 1 {
			t.Errorf("%s: after %d moves, homes %v are stale, and the watch has %d posts", name, moves, stale, w.Posts)
		}
	}
}

func TestAFeedLeavesASeatThatStopsAmidItsChannels(t *testing.T) {
	n := newNetwork(4, 1, 2*time.Millisecond)
	far := farReader(n)
	far.effects = &slowSeats{node: far, perChannel: time.Millisecond, busyUntil: map[string]time.Duration{}}
	for i := range 10_000 {
		far.Watch(fmt.Sprint(i), false)
	}
	far.arm()
	source := far.Source(0)
	if n.run(3 * time.Second); far.Counters.Moves > 0 {
		t.Fatal("it left a seat that was reading what it had asked for")
	}
	n.cut = func(_, to string) bool { return to == source }
	if n.run(1500 * time.Millisecond); far.Source(0) == source {
		t.Error("it is still with a seat that has stopped reading")
	}
}
