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
