package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// Each beat wakes a phone's radio. A peer that has a standby hears of a frozen bridge from that, so it may ask
// that beats with no news be left out for some time. It then takes longer to notice a broken path (journal/quiet-phones.md).

// quiet is a member's rest from beats.
type quiet struct {
	// asked is the time that it wants between beats.
	asked time.Duration
	// endsTurn is the turn of the wheel by which its last beat has promised the next, or 0 if that was an ordinary one.
	endsTurn int
	// pushedAt is when a round last wrote to it, and busy whether that soon followed another.
	pushedAt time.Duration
	busy     bool
}

func (q *quiet) ask(ms uint32) { q.asked = min(time.Duration(ms)*time.Millisecond, wire.LongestQuiet) }

func (q *quiet) notePush(now time.Duration) {
	q.busy, q.pushedAt = now-q.pushedAt < wire.BeatEvery/2, now
}

// mayBeQuiet reports whether a beat has no news, and the other seats would warn the peer if this one froze.
func (h *heartbeats) mayBeQuiet(now time.Duration, peer *member, beat *wire.Beat) bool {
	return peer.quiet.asked > wire.BeatEvery && len(beat.Heads) == 0 && beat.SlackMs == 0 && !peer.follows(beat.Stale) &&
		!peer.watchlist.follows(beat.Stale) && h.strain.hearsAll(now, peer.Shard)
}

// send leaves a beat out if it has no news and is not owed yet. One that goes with another write costs nothing.
func (h *heartbeats) send(now time.Duration, peer *member, beat *wire.Beat, rides bool) {
	signalled := h.listeners.tell(now, peer)
	q, mayBeQuiet := &peer.quiet, h.mayBeQuiet(now, peer, beat)
	if left := q.endsTurn - h.wheel.turns; left > 0 && mayBeQuiet && !rides && !signalled {
		h.wheel.schedule(peer, min(left, beatSlots))
		return
	}
	// While pushes follow each other closely, their end is the quickest sign of a broken path.
	if q.endsTurn = 0; mayBeQuiet && (!q.busy || q.pushedAt != now) {
		q.endsTurn, beat.QuietMs = h.wheel.turns+int(q.asked/slotTime), uint32(q.asked.Milliseconds())
	}
	h.Effects.Send(peer.link, peer.section.beats.settle(beat))
}
