package roster

import (
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A beat tells a peer that its bridge is there, and the heads of the channels that it gets from a parent.
// Most of a bridge's packets would be beats, so they are as rare as the 5 s allow, and ride on pushes
// where they can. What cannot wait is told at once: a home that turns stale, a seat that falls silent.

const (
	// beatSlots spreads the peers' beats over time.
	beatSlots    = 64
	slotTime     = wire.BeatEvery / beatSlots
	slotsASecond = int(time.Second / slotTime)
	// pauseTime between two slots shows that the bridge itself was not running.
	pauseTime = 300 * time.Millisecond
)

// beats is the wheel on which every peer waits for its next beat.
type beats struct {
	slots [beatSlots]ordered.Map[*member, *member]
	// slot was served last, and turns counts them all.
	slot, turns int
	// beatAt is when the next slot is due.
	beatAt time.Duration
	// resumedAt is when the bridge last came out of a pause, during which it could hear nobody.
	tickedAt, resumedAt time.Duration
}

// slotAt leaves a gap between slots that are overdue, so that catching up starves no link.
func (b *beats) slotAt() time.Duration { return max(b.beatAt, b.tickedAt+time.Millisecond) }

func (r *Roster) beatNextSlot(now time.Duration) {
	if now-r.tickedAt > pauseTime {
		r.resumedAt = now
	}
	due := r.beatAt
	r.slot, r.turns = (r.slot+1)%beatSlots, r.turns+1
	r.beatAt, r.tickedAt = max(r.beatAt, now-wire.BeatEvery)+slotTime, now
	r.tellOutages(now)
	for peer := range r.slots[r.slot].All {
		if r.turns >= peer.dueTurn {
			r.beatAndWait(now, peer, due)
		}
	}
	r.handOutMap()
	r.hintSilentSeats(now)
	for i := r.turns % slotsASecond; i < r.topics.Len(); i += slotsASecond {
		t := r.topics.Values()[i]
		t.review()
		if r.memory.Trim(now, &t.window); t.members > 0 {
			t.usedAt = now
		} else if idle := now - t.usedAt; idle > keepTime || idle > lingerTime && r.topics.Len() > manyTopics {
			r.release(t)
		}
	}
	if r.slot%int(censusEvery/slotTime) == 0 {
		r.tellCounts(now)
	}
}

// rideAlong adds a beat that is half due to a write that is leaving anyway.
func (r *Roster) rideAlong(now time.Duration, peer *member) {
	if ahead := peer.dueTurn - r.turns; ahead > 0 && ahead <= (beatSlots+int(r.slack/slotTime))/2 {
		r.beatAndWait(now, peer, now)
	}
}

// beatAndWait beats, and puts the peer where the wheel will be when its next beat is due.
func (r *Roster) beatAndWait(now time.Duration, peer *member, due time.Duration) {
	turns := beatSlots
	if peer.brisk = peer.alone; peer.brisk {
		turns /= 2
	}
	r.schedule(peer, turns+r.slackTurns())
	r.beat(now, peer, due)
}

func (r *Roster) schedule(peer *member, turns int) {
	if slot := (r.slot + turns) % beatSlots; slot != peer.slot || peer.dueTurn == 0 {
		r.slots[peer.slot].Delete(peer)
		r.slots[slot].Put(peer, peer)
		peer.slot = slot
	}
	peer.dueTurn = r.turns + turns
}

func (r *Roster) beat(now time.Duration, peer *member, due time.Duration) {
	r.tellBans(peer)
	peer.held = peer.primary && r.mustHold(peer.Shard)
	beat := &wire.Beat{
		TimeMs: r.Feeds.NetworkMs(now), Stale: r.stale, Everywhere: r.count(peer.Shard).everywhere,
		DueMs: uint32(due.Milliseconds()), Brisk: peer.brisk, Hold: peer.held, SlackMs: uint32(r.slack.Milliseconds()),
	}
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
		r.dismiss(peer, peer.Rights.Ended())
	case now-max(peer.heard, r.resumedAt) > wire.PeerSilence:
		r.dismiss(peer, nil)
	case peer.primary:
		r.Effects.Send(peer.link, beat)
		r.countSilent(peer, !peer.answering(now))
		r.callBack(now, peer)
	}
}

func (r *Roster) echo(now time.Duration, peer *member, stamp uint64) *wire.Beat {
	r.tellBans(peer)
	beat := &wire.Beat{TimeMs: r.Feeds.NetworkMs(now), Echo: stamp, SlackMs: uint32(r.slack.Milliseconds())}
	if peer.primary {
		beat.Stale = r.Feeds.Stale(now)
		beat.Everywhere = r.staleEverywhere(now, peer.Shard, beat.Stale)
	} else {
		beat.Stale = r.Feeds.Doubtful(now)
	}
	return beat
}
