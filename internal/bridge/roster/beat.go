package roster

import (
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// beatSlots spreads the peers' beats over the second.
	beatSlots = 40
	slotTime  = wire.BeatEvery / beatSlots
)

// beats is the round in which every peer is told its channels' heads.
type beats struct {
	slots [beatSlots]ordered.Map[*member, *member]
	next  int
	// beatAt is when the next slot is due.
	beatAt time.Duration
	// resumedAt is when the bridge last came out of a pause, during which it could hear nobody.
	tickedAt, resumedAt time.Duration
	// lateness is how late the beats have been running, which is how far the bridge is behind its work.
	lateness time.Duration
}

// slotAt leaves a gap between slots that are overdue, so that catching up starves no link.
func (b *beats) slotAt() time.Duration { return max(b.beatAt, b.tickedAt+time.Millisecond) }

func (r *Roster) beatNextSlot(now time.Duration) {
	// One long pause of the bridge moves the figure only a little. Lateness must last to count.
	r.lateness += (min(now-r.beatAt, 4*time.Second) - r.lateness) / (2 * beatSlots)
	r.beatAt = max(r.beatAt+slotTime, now-2*wire.BeatEvery)
	if now-r.tickedAt > wire.BeatEvery {
		r.resumedAt, r.beatAt = now, now
	}
	r.tickedAt = now
	networkMs, stale := r.Feeds.NetworkMs(now), r.Feeds.Stale(now)
	for peer := range r.slots[r.next].All {
		r.beat(now, peer, &wire.Beat{TimeMs: networkMs, Stale: stale})
	}
	r.handOutMap()
	for i := r.next; i < r.topics.Len(); i += beatSlots {
		t := r.topics.Values()[i]
		t.review()
		if r.memory.Trim(now, &t.window); t.members > 0 {
			t.usedAt = now
		} else if now-t.usedAt > lingerTime {
			r.release(t)
		}
	}
	if r.next = (r.next + 1) % beatSlots; r.next%int(censusEvery/slotTime) == 0 {
		r.tellCounts(now)
	}
}

func (r *Roster) beat(now time.Duration, peer *member, beat *wire.Beat) {
	for m := range peer.joined.All {
		if !r.stillAllowed(m, beat.TimeMs) || !r.stillOnChain(now, m) {
			continue
		}
		if head := m.topic.window.Head.Seq; !m.eager && head > m.told {
			m.told = head
			beat.Heads = append(beat.Heads, &wire.Head{Channel: m.topic.name, Seq: head})
		}
		r.introduce(now, m)
	}
	switch {
	case r.draining:
		r.dismiss(peer, r.checkSeat(peer.Shard))
	case peer.Rights.Until() <= beat.TimeMs:
		r.dismiss(peer, wire.Problemf(wire.Code_CODE_DENIED, "the grant has expired"))
	case now-max(peer.heard, r.resumedAt) > wire.PeerSilence:
		r.dismiss(peer, nil)
	case peer.primary:
		r.Effects.Send(peer.link, beat)
		r.countSilent(peer, !peer.answering(now))
		r.callBack(now, peer)
	}
}

// stillAllowed ends a membership that no grant covers any more.
func (r *Roster) stillAllowed(m *membership, networkMs int64) bool {
	if m.untilMs > networkMs {
		return true
	}
	m.untilMs = m.peer.Rights.ReadUntil(m.topic.name)
	problem := m.peer.Rights.CheckRead(m.topic.name, networkMs)
	if problem != nil {
		r.Effects.Send(m.peer.link, &wire.Joined{Channel: m.topic.name, Problem: problem})
		r.leave(m)
	}
	return problem == nil
}
