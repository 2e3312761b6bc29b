//go:build linux

package play

import (
	"context"
	"time"

	"github.com/shardline/shardline/test/lab/node"
)

const (
	// stillTime is longer than a busy moment for which the bridges put standbys off.
	stillTime = 12 * time.Second
	// One link in settledShare does not matter.
	settledShare = 100
)

// awaitStandbys waits until nearly all peers have two links, or the bridges take no more. A peer has joined before it
// dials its standby, and a short run would count those handshakes as the cost of its deliveries.
func (m *machine) awaitStandbys(ctx context.Context) {
	if m.Settle == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, m.Settle)
	defer cancel()
	all, most, grewAt := 2*int64(len(m.processOf)), m.links(), time.Now()
	for m.links() < all-all/settledShare && time.Since(grewAt) < stillTime && node.Sleep(ctx, time.Second) == nil {
		if links := m.links(); links > most+most/settledShare {
			most, grewAt = links, time.Now()
		}
	}
	m.say("the bridges have %d links", m.links())
}

func (m *machine) links() (links int64) {
	for _, local := range m.bridges {
		if counts := local.child.counts.Load(); counts != nil {
			links += counts.Links
		}
	}
	return links
}
