package sim

import (
	"cmp"
	"testing"
	"time"
)

// costOf returns what an event adds to a calm run, for each peer that it moves or brings back.
// If the script counts the peers' links that it ends, the handshakes in all are for each of those.
func costOf(t *testing.T, script func(w *world, at time.Duration, endedLinks *float64)) (atOnce, inAll eventCost) {
	t.Helper()
	const at = 45 * time.Second
	config := Config{Seed: 1, Peers: 300, Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, Warmup: 15 * time.Second, Duration: 57 * time.Second}
	calm := must(play(t.Context(), config, &Scenario{script: func(*world) {}}))
	var endedLinks float64
	stirred := must(play(t.Context(), config, &Scenario{script: func(w *world) { script(w, at, &endedLinks) }}))
	first := stirred.Between(at, at+time.Second)
	events := float64(first.Failovers) + float64(first.CatchUp.Count())
	if events < 40 || stirred.Wrong > 0 {
		t.Fatal(events, stirred)
	}
	within := func(length time.Duration, diallers float64) eventCost {
		with, without := stirred.Between(at, at+length), calm.Between(at, at+length)
		return eventCost{(float64(with.Segments) - float64(without.Segments)) / events, (float64(with.Handshakes) - float64(without.Handshakes)) / diallers}
	}
	return within(time.Second, events), within(27*time.Second, cmp.Or(endedLinks, events))
}

type eventCost struct{ segments, handshakes float64 }

func (c eventCost) over(limit eventCost) bool {
	return c.segments > limit.segments || c.handshakes > limit.handshakes
}

// The simulated bridge does not gather its first answer, so a return costs it four segments more than a real one.
// About eight more are the reports on new edges of the mesh. BenchmarkReturn in test/e2e counts real segments.
func TestWhatReturnsAndFailoversCostTheBridges(t *testing.T) {
	const away = 20 * time.Second
	for name, c := range map[string]struct {
		script        func(w *world, at time.Duration, endedLinks *float64)
		atOnce, inAll eventCost
	}{
		"a return": {func(w *world, at time.Duration, _ *float64) { w.inflict(upon(0.2, false, killPeer), at-away, away) }, eventCost{24, 1}, eventCost{34, 2.05}},
		// A seat's loss takes standbys too, and each is dialled again.
		"a failover": {func(w *world, at time.Duration, endedLinks *float64) {
			w.at(at, func() {
				for e := range w.victim().ends.All {
					if e.far != nil && !e.far.host.isBridge {
						*endedLinks++
					}
				}
				killBridge(w)
			})
		}, eventCost{8, 0.2}, eventCost{23, 1.15}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atOnce, inAll := costOf(t, c.script)
			if t.Logf("%+.2v in its first second, and %+.3v in all", atOnce, inAll); atOnce.over(c.atOnce) || inAll.over(c.inAll) {
				t.Errorf("the limits are %v and %v", c.atOnce, c.inAll)
			}
		})
	}
}
