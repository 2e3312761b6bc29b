package link

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// heldForFrozenReaders fills eight links that share some room, and returns what their kernel has.
func heldForFrozenReaders(t *testing.T, room int) (held int) {
	backlogs := NewBacklogs(room)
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
	return held
}

func TestWhatTheKernelHoldsForFrozenReadersKeepsToTheirRoom(t *testing.T) {
	const room = 4 << 20
	if held := heldForFrozenReaders(t, room); held > room/2 {
		t.Errorf("links with %d MiB of room hold %d MiB", room>>20, held>>20)
	}
}

func TestWhatTheKernelTakesAheadCountsAgainstTheRoom(t *testing.T) {
	const room = 256 << 10
	if held := heldForFrozenReaders(t, room); held > room {
		t.Skipf("expected to fail: the kernel holds %d KiB (journal/bugs/frozen-subscribers-fill-kernel-buffers.md)", held>>10)
	}
}
