package roster

import (
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// beatSlots spreads the peers' beats over time.
	beatSlots    = 64
	slotTime     = wire.BeatEvery / beatSlots
	slotsASecond = int(time.Second / slotTime)
	// pauseTime between two slots shows that the bridge itself was not running.
	pauseTime = 300 * time.Millisecond
)

// wheel is where every peer waits for its next beat. Its turns also pace the roster's other upkeep.
type wheel struct {
	slots [beatSlots]ordered.Map[*member, *member]
	// slot was served last, and turns counts them all.
	slot, turns int
	// beatAt is when the next slot is due.
	beatAt time.Duration
	// resumedAt is when the bridge last came out of a pause, during which it could hear nobody.
	tickedAt, resumedAt time.Duration
}

// slotAt leaves a gap between slots that are overdue, so that catching up starves no link.
func (w *wheel) slotAt() time.Duration { return max(w.beatAt, w.tickedAt+time.Millisecond) }

// turn moves on to the next slot, and returns when that was due.
func (w *wheel) turn(now time.Duration) (due time.Duration) {
	if now-w.tickedAt > pauseTime {
		w.resumedAt = now
	}
	due = w.beatAt
	w.slot, w.turns = (w.slot+1)%beatSlots, w.turns+1
	w.beatAt, w.tickedAt = max(w.beatAt, now-wire.BeatEvery)+slotTime, now
	return due
}

// all yields every peer, in an order that the same seed repeats.
func (w *wheel) all(yield func(*member) bool) {
	for slot := range w.slots {
		for peer := range w.slots[slot].All {
			if !yield(peer) {
				return
			}
		}
	}
}

func (w *wheel) schedule(peer *member, turns int) {
	if slot := (w.slot + turns) % beatSlots; slot != peer.slot || peer.dueTurn == 0 {
		w.slots[peer.slot].Delete(peer)
		w.slots[slot].Put(peer, peer)
		peer.slot = slot
	}
	peer.dueTurn = w.turns + turns
}
