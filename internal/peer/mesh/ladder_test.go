package mesh

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestALateFailoverFindsASilentParentBeforeAMessageNeedsIt(t *testing.T) {
	const failover = awayTime + time.Second
	for name, c := range map[string]struct {
		answers, kept bool
		lag           time.Duration
	}{
		"a silent parent":    {},
		"one that answers":   {answers: true, kept: true},
		"a congested peer's": {lag: 200 * time.Millisecond, kept: true},
	} {
		r := newRig()
		r.lag = c.lag
		if r.SetBridge(failover, nextBridge, 0); c.answers {
			r.FromNeighbour(failover, parent, wire.Wrap(&wire.Have{}))
		}
		if r.Tick(failover + silenceTime); (len(r.closed) == 0) != c.kept {
			t.Errorf("%s: it closed %v", name, r.closed)
		}
	}
}

func TestAParentThatKeepsSpeakingMayLagByABeat(t *testing.T) {
	const saved, step = time.Minute, 10 * time.Millisecond
	for name, c := range map[string]struct {
		speaks, sparse bool
		from, to       time.Duration
	}{
		"it speaks":                           {true, false, slowTime, slowTime + 300*time.Millisecond},
		"it is silent":                        {false, false, pauseTime, pauseTime + 300*time.Millisecond},
		"it is silent, and rounds are sparse": {false, true, pauseTime + pushTime, pauseTime + pushTime + 300*time.Millisecond},
	} {
		r := newRig()
		r.Checker = trusting{}
		r.FromNeighbour(saved, parent, wire.Wrap(twoSavedAt(t, saved).Frame("club", nil)))
		r.FromBridge(saved, wire.Wrap(&wire.Beat{Heads: []*wire.Head{{Channel: "club", Seq: 3}}, Sparse: c.sparse}))
		waited := time.Duration(0)
		for ; r.channels.Get("club").ladder.step == awaitingParent && waited < time.Minute; waited += step {
			if c.speaks {
				r.FromNeighbour(saved+waited, parent, wire.Wrap(&wire.Have{}))
			}
			r.Tick(saved + waited)
		}
		if waited < c.from || waited > c.to {
			t.Errorf("%s: the bridge was asked after %v", name, waited)
		}
	}
}

func TestTheWaitForAParentCountsFromTheBridgesPush(t *testing.T) {
	const told, ms = time.Minute, time.Millisecond
	const stagger = parentTime + 2*hopTime
	for name, c := range map[string]struct{ age, lag, wait time.Duration }{
		"a new message":                 {0, 0, stagger},
		"an old one":                    {1500 * ms, 0, parentTime},
		"a new one, behind a queue":     {0, 200 * ms, queuesCrossed*200*ms + stagger},
		"a new one, behind a long one":  {0, 900 * ms, slowTime - pushTime + stagger},
		"an old one, behind a long one": {1500 * ms, 900 * ms, parentTime},
	} {
		r := newRig()
		r.lag = c.lag
		r.FromBridge(told, wire.Wrap(&wire.Beat{Heads: []*wire.Head{{Channel: "club", Seq: 1, AgeMs: uint32(c.age / ms)}}}))
		if wait := r.Deadline() - told; wait != c.wait {
			t.Errorf("%s: it waits %v, not %v", name, wait, c.wait)
		}
		if r.Tick(told + c.wait); r.channels.Get("club").ladder.step != askedBridge {
			t.Errorf("%s: the bridge was not asked", name)
		}
	}
}
