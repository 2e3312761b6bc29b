package roster

import (
	"iter"
	"math/rand/v2"
	"time"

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
	sections *sections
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
	for slot := range beatSlots {
		for peer := range w.at(slot) {
			if !yield(peer) {
				return
			}
		}
	}
}

// at yields a slot's peers. The loop may remove or schedule the one that it is visiting.
func (w *wheel) at(slot int) iter.Seq[*member] {
	return func(yield func(*member) bool) {
		for _, s := range w.sections.list {
			for peer := range s.at(slot) {
				if !yield(peer) {
					return
				}
			}
		}
	}
}

func (s *section) at(slot int) iter.Seq[*member] {
	return func(yield func(*member) bool) {
		for i := len(s.slots[slot]) - 1; i >= 0; i = min(i, len(s.slots[slot])) - 1 {
			if i >= lookAhead {
				s.slots[slot][i-lookAhead].prefetch()
			}
			if !yield(s.slots[slot][i]) {
				return
			}
		}
	}
}

func (w *wheel) countAt(slot int) (peers int) {
	for _, s := range w.sections.list {
		peers += len(s.slots[slot])
	}
	return peers
}

// anySlot returns the peers of a random slot in a random section.
func (w *wheel) anySlot(random *rand.Rand) []*member {
	drawn := random.IntN(beatSlots * len(w.sections.list))
	return w.sections.list[drawn/beatSlots].slots[drawn%beatSlots]
}

// remove moves the slot's last peer into the gap.
func (w *wheel) remove(peer *member) {
	slot := &peer.section.slots[peer.slot]
	last := len(*slot) - 1
	if peer.index > last || (*slot)[peer.index] != peer {
		return
	}
	moved := (*slot)[last]
	(*slot)[peer.index], moved.index = moved, peer.index
	(*slot)[last] = nil
	*slot = (*slot)[:last]
}

func (w *wheel) schedule(peer *member, turns int) {
	if slot := (w.slot + turns) % beatSlots; slot != peer.slot || peer.dueTurn == 0 {
		w.remove(peer)
		peer.slot, peer.index = slot, len(peer.section.slots[slot])
		peer.section.slots[slot] = append(peer.section.slots[slot], peer)
	}
	peer.dueTurn = w.turns + turns
}
