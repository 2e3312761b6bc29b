package link

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

type discarding struct{ *socket }

func (discarding) Write(p []byte) (int, error) { return len(p), nil }

// Each round uses every outbox again, so the collector never frees what one keeps.
func TestPagesBetweenRoundsLeaveNoLargeBufferWithEachLink(t *testing.T) {
	links := make([]*Link, 400)
	for i := range links {
		links[i] = newLink(discarding{}, new(socket))
	}
	push, page, kept := Share(&wire.Run{}), &wire.Run{Records: make([]byte, 256<<10)}, 0
	for round := range links {
		links[round].Send(page)
		kept = 0
		for _, l := range links {
			l.QueueShared(push)
			kept += cap(l.queued.own)
		}
		FlushAll(links[round:])
		FlushAll(links[:round])
	}
	if kept > len(links)*(4<<10) {
		t.Errorf("a round's outboxes keep %d KiB", kept>>10)
	}
}
