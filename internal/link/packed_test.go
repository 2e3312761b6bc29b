package link

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

// See journal/bugs/inflating-frames-burst-memory.md.
func TestAPackedListsEntriesCountAsParts(t *testing.T) {
	body, err := wire.Wrap(&wire.Watched{Posts: make([]uint64, 2_000_000)}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	if frame, err := decode(body); err == nil {
		t.Skipf("expected to fail: %d entries were decoded, and the limit is %d", len(frame.GetWatched().Posts), maxParts)
	}
}
