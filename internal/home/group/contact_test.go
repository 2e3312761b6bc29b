package group

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
)

func TestACopyCountsOnlyWhilePiecesAreStored(t *testing.T) {
	s := &seat{host: &Host{started: time.Now()}}
	s.incoming.Store(new(link.Link))
	if s.copying() {
		t.Error("an open link passes for a copy")
	}
	if s.noteCopied(); !s.copying() {
		t.Error("a stored piece does not count")
	}
	if s.host.started = s.host.started.Add(-copyingTime); s.copying() {
		t.Error("a copy that has stopped still counts")
	}
}

func TestHealingDoesNotCountOnASeatThatIsOutOfTouch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	host := c.nodes[0].host.Load()
	c.await("healing to count on the seat", func() bool { return host.Condition().Seats[0].Cleared })
	c.stop(c.nodes[1:]...)
	c.await("healing not to count on the seat", func() bool { return host.Status()[0].OutOfTouch && !host.Condition().Seats[0].Cleared })
}
