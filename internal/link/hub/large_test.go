package hub

import (
	"testing"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/heap"
)

func TestALargeRunIsNotCopiedForEachOfAFewLinks(t *testing.T) {
	h, run := New(idle{}), &wire.Run{Records: make([]byte, 256<<10)}
	defer h.Shutdown()
	h.Lock()
	defer h.Unlock()
	before := heap.LiveBytes()
	for range fewFrames {
		near, _ := link.Pipe(identity.Key{})
		id := h.Add(near)
		h.ServeInBackground(id, near, func(wire.LinkID, *wire.Frame) error { return nil }, func() {})
		h.Send(id, run)
	}
	if held := heap.LiveBytes() - before; held > 8<<20 {
		t.Errorf("the links' queues hold %d KiB", held>>10)
	}
}
