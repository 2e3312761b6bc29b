package link

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestWhatTheKernelHoldsForFrozenReadersKeepsToTheirRoom(t *testing.T) {
	const room = 4 << 20
	backlogs, held := NewBacklogs(room), 0
	for range 8 {
		sender, _, _ := pair(t, nil)
		sender.CountAgainst(backlogs)
		for err := error(nil); err == nil; {
			sender.Send(&wire.Run{Records: make([]byte, 16<<10)})
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			err = sender.Drained(ctx)
			cancel()
		}
		held += sender.Unacknowledged()
	}
	if held > room/2 {
		t.Errorf("links with %d MiB of room hold %d MiB", room>>20, held>>20)
	}
}
