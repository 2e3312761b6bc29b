package groupsim

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
)

func TestEachSeatSaysOnceWhyItLostTheLeader(t *testing.T) {
	for name, test := range map[string]struct {
		strike           func(w *world, a, b, c *bridge)
		leader, follower replica.Reason
	}{
		"no fault": {func(*world, *bridge, *bridge, *bridge) {}, "", ""},
		"killed":   {func(_ *world, a, _, _ *bridge) { a.kill() }, "", replica.LinkClosed},
		"restarted": {func(_ *world, a, _, _ *bridge) {
			a.crash()
			a.start()
		}, "", replica.Restarted},
		"cut off": {func(w *world, a, _, _ *bridge) { w.isolate(a) }, replica.NoQuorum, replica.Silent},
		"deaf": {func(w *world, a, b, c *bridge) {
			w.block(b, a, true)
			w.block(c, a, true)
		}, replica.NoQuorum, replica.Resigned},
		"drained": {func(_ *world, a, _, _ *bridge) { a.do(a.process, a.process.Core.Drain) }, replica.Draining, replica.LaterTerm},
		"low on disk": {func(_ *world, a, _, _ *bridge) {
			a.do(a.process, func() { a.process.Core.SetSpace(savepb.Space_SPACE_LOW) })
		}, replica.LowDisk, replica.LaterTerm},
		"slow write": {func(w *world, a, _, _ *bridge) {
			a.slowness = time.Second
			w.attempt(a, w.newSend(0, nil))
		}, replica.SlowWrite, replica.LaterTerm},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, fair, func(w *world, a, b, c *bridge) {
				w.run(time.Second)
				term := a.status().Term
				a.losses, b.losses, c.losses = nil, nil, nil
				test.strike(w, a, b, c)
				w.run(3 * time.Second)
				for i, reason := range []replica.Reason{test.leader, test.follower, test.follower} {
					var want []replica.Loss
					if reason != "" {
						want = []replica.Loss{{Term: term, Reason: reason}}
					}
					if got := w.bridges[i].losses; !slices.Equal(got, want) {
						broken("b%d says %v, not %v", i, got, want)
					}
				}
				a.slowness = 0
			})
		})
	}
}
