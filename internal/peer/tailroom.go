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
	// leastShare of the room keeps the requests within what a link takes at once.
	leastShare = 72 << 10
	// heldPerByte is what an ordinary request holds of the room for each byte that it is likely to bring. Live messages wait behind those.
	heldPerByte = (liveTailBytes + chain.MaxPayloadBytes) / liveTailBytes
)

// keepToShare limits the request for a shard that has caught up, so that many can be asked at once.
func keepToShare(request *wire.Tail, shards int) {
	request.Room = uint32(max(tailRoomBytes/shards, leastShare)) / heldPerByte
	request.Bytes = min(request.Bytes, request.Room/2)
}

// heldBy returns what a request takes of the room.
func heldBy(request *wire.Tail) int64 {
	most := int64(request.Bytes) + chain.MaxPayloadBytes
	if request.Room == 0 {
		return most
	}
	return min(most, int64(request.Room)*heldPerByte)
}

// tailRoom bounds the answers that all of a peer's tails wait for. Live messages wait behind those, so it
// starts small, and is larger only while they come promptly.
type tailRoom struct {
	bytes *semaphore.Weighted
	// forgets is set if it starts small again after each pause, when what it has learned may be hours old.
	forgets bool

	mu       sync.Mutex
	withheld int64
	requests int
}

func newTailRoom(forgets bool) *tailRoom {
	r := &tailRoom{bytes: semaphore.NewWeighted(tailRoomBytes), forgets: forgets, withheld: mostWithheld}
	r.bytes.TryAcquire(mostWithheld)
	return r
}

func (r *tailRoom) take(ctx context.Context, bytes int64) error {
	r.mu.Lock()
	if r.requests++; r.forgets && r.requests == 1 && r.bytes.TryAcquire(mostWithheld-r.withheld) {
		r.withheld = mostWithheld
	}
	r.mu.Unlock()
	err := r.bytes.Acquire(ctx, bytes)
	if err != nil {
		r.free(0, false)
	}
	return err
}

// free ends a request. Its bytes are added to the room, or else taken from it.
func (r *tailRoom) free(bytes int64, widen bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	withheld := min(r.withheld+bytes, mostWithheld)
	if widen {
		withheld = max(r.withheld-bytes, 0)
	}
	r.bytes.Release(bytes + r.withheld - withheld)
	r.withheld, r.requests = withheld, r.requests-1
}
