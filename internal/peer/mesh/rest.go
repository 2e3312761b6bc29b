package mesh

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A starved peer leaves its meshes for a while. Its bridge then sends it all its channels in one write a
// tick, and it relays, checks and dials nothing, which leaves it about a third of its packets (journal/mesh-cost.md).
const (
	// starvedTime of lagging is more than one pause leaves behind.
	starvedTime = 4 * time.Second
	// restTime is drawn up to twice as long, so that the peers of one machine come back a few at a time.
	restTime = 30 * time.Second
)

type rest struct {
	// Each is 0 unless the peer lags, or rests.
	laggingSince, until time.Duration
}

func (r rest) resting() bool { return r.until != 0 }

// reviewRest takes a beat. The queue may be the bridge's own, so one that has slack ends a rest, and one
// that holds its peers back begins none.
func (n *Node) reviewRest(now time.Duration, beat *wire.Beat) {
	if n.Uplink.Lag() < relayLag {
		n.rest.laggingSince = 0
	} else if n.rest.laggingSince == 0 {
		n.rest.laggingSince = now
	}
	switch lagging := n.rest.laggingSince != 0; {
	case beat.SlackMs > 0 || !lagging && now >= n.rest.until:
		n.rest = rest{}
	case lagging && !n.rest.resting() && now-n.rest.laggingSince >= starvedTime && !beat.Hold:
		n.rest.until = now + restTime + time.Duration(n.Rand.Int64N(int64(restTime)))
		for other := range n.neighbours.All {
			n.disconnect(now, other)
		}
	}
}
