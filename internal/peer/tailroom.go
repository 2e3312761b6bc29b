package peer

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// tailRoomBytes is well within a link's queue.
	tailRoomBytes = 4 << 20
	// mostWithheld leaves room for the largest answer.
	mostWithheld = tailRoomBytes - wire.MaxTailBytes - chain.MaxPayloadBytes
)

// tailRoom bounds the answers that all of a peer's tails wait for. Live messages wait behind those, so it
// starts small, and is larger only while they come promptly.
type tailRoom struct {
	*semaphore.Weighted
	mu       sync.Mutex
	withheld int64
}

func newTailRoom() *tailRoom {
	r := &tailRoom{Weighted: semaphore.NewWeighted(tailRoomBytes), withheld: mostWithheld}
	_ = r.Acquire(context.Background(), mostWithheld)
	return r
}

// free ends a request. Its bytes are added to the room, or else taken from it.
func (r *tailRoom) free(bytes int64, widen bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	withheld := min(r.withheld+bytes, mostWithheld)
	if widen {
		withheld = max(r.withheld-bytes, 0)
	}
	r.Release(bytes + r.withheld - withheld)
	r.withheld = withheld
}
