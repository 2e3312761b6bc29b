package roster

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/shardline/shardline/internal/base/prefetch"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// This file is what the workers do for meshless members.

// departure is one topic's part in a round.
type departure struct {
	topic   *topic
	run     chain.Run
	frame   *wire.Run
	through uint64
	sentAt  time.Duration
	// undone is the topic's at the time.
	undone int
	// owed is set if a tick has passed over a member, and repeated once it waits for another tick.
	owed     atomic.Bool
	repeated bool
}

// unpushed is a push that a worker has left.
type unpushed struct {
	membership *membership
	departure  *departure
}

// riders adds beats to the workers' writes.
type riders interface {
	rideInSection(now time.Duration, peer *member)
	beatTheRest(now, due time.Duration)
	beatAhead(now, within time.Duration)
}

// pushMeshless sends a round to the meshless members of its topics. A spaced one passes over those that another has just written to.
func (f *fanout) pushMeshless(now time.Duration, departures []*departure, spaced bool) {
	members, networkMs := 0, f.Feeds.NetworkMs(now)
	for _, d := range departures {
		members += d.topic.meshlessCount()
	}
	if members == 0 {
		return
	}
	f.rounds++
	f.sections.each(members, func(s *section) { f.pushSection(now, networkMs, s, departures, spaced) })
	for _, s := range f.sections.list {
		drain(&s.unpushed, func(left unpushed) {
			if m := left.membership; f.rights.stillAllowed(m, networkMs) {
				f.pushOrServe(m, left.departure)
			}
		})
		f.addRiders(now, s, spaced)
		f.Counters.Pushed, s.pushed = f.Counters.Pushed+s.pushed, 0
	}
	f.riders.beatTheRest(now, now)
}

func (f *fanout) pushSection(now time.Duration, networkMs int64, s *section, departures []*departure, spaced bool) {
	for _, d := range departures {
		owed := false
		members := d.topic.meshlessIn(s)
		for i, m := range members {
			prefetchAfter(members, i)
			switch {
			case d.repeated && m.placed && m.has >= d.through:
			case spaced && now < m.peer.spacedUntil:
				owed, m.peer.quiet.pushedAt = true, now
			case m.untilMs > networkMs && d.continues(m):
				f.pushTo(m, d)
			default:
				s.unpushed = append(s.unpushed, unpushed{m, d})
			}
		}
		if owed {
			d.owed.Store(true)
		}
	}
	f.addRiders(now, s, spaced)
}

func prefetchAfter(members []*membership, i int) {
	if i+2*lookAhead < len(members) {
		prefetch.Start(members[i+2*lookAhead], unsafe.Offsetof(members[0].eager))
	}
	if i+lookAhead < len(members) {
		members[i+lookAhead].peer.prefetch()
	}
}

func (d *departure) continues(m *membership) bool {
	return m.placed && m.has == d.frame.After && m.has < d.through
}

func (f *fanout) pushTo(m *membership, d *departure) {
	peer, s := m.peer, m.peer.section
	f.Effects.Send(peer.link, d.frame)
	if peer.writtenIn != f.rounds {
		peer.writtenIn, s.written = f.rounds, append(s.written, peer)
	}
	m.has, s.pushed = d.through, s.pushed+d.through-m.has
}

func (f *fanout) pushOrServe(m *membership, d *departure) {
	if d.continues(m) {
		f.pushTo(m, d)
	} else {
		f.Counters.Pushed += f.serve(m, new(answerBytes))
	}
}

func (f *fanout) addRiders(now time.Duration, s *section, spaced bool) {
	drain(&s.written, func(peer *member) {
		if spaced {
			f.space(peer)
		}
		f.riders.rideInSection(now, peer)
	})
}

// routine lets a meshless member's beats skip its channels, which have no heads to name and no parents to find.
// Whatever changes its channels or its rights must clear it.
type routine struct {
	// untilMs is when the first of its rights ends, and undos the roster's count of rollbacks when all its channels were vouched.
	untilMs int64
	undos   int
}

// noteRoutine follows a beat that has looked at everything.
func (h *heartbeats) noteRoutine(peer *member) {
	if !peer.Meshless {
		return
	}
	untilMs := peer.Rights.Until()
	for m := range peer.joined.All {
		if !m.eager || !m.vouched() {
			return
		}
		untilMs = min(untilMs, m.untilMs)
	}
	peer.routine = routine{untilMs, h.channels.undos}
}

// isRoutine reports whether a member's beat can change nothing but that member.
func (h *heartbeats) isRoutine(now time.Duration, peer *member) bool {
	networkMs, watching := h.Feeds.NetworkMs(now), &peer.watchlist
	return peer.routine.untilMs > networkMs && peer.routine.undos == h.channels.undos && !h.directory.draining && !h.directory.cutOff &&
		!peer.silent && (peer.answering(now) || !peer.primary && now-peer.heard <= wire.PeerSilence) &&
		(len(watching.byNumber) == 0 || watching.allowedMs > networkMs)
}

// beatInSection is beatAndWait for a worker.
func (h *heartbeats) beatInSection(now time.Duration, peer *member, due time.Duration) {
	if !h.isRoutine(now, peer) {
		peer.section.unbeaten = append(peer.section.unbeaten, peer)
		return
	}
	h.wheel.schedule(peer, h.turnsToBeat(peer))
	if told := h.watches.tell(now, peer); peer.primary {
		h.send(now, peer, h.beginBeat(now, peer, due, &peer.section.beats.draft), told || peer.quiet.pushedAt == now)
	}
}

// rideInSection is rideAlong for a worker.
func (h *heartbeats) rideInSection(now time.Duration, peer *member) {
	peer.quiet.notePush(now)
	if h.mayRide(peer) {
		h.beatInSection(now, peer, now)
	}
}

// beatTheRest beats the members that the workers have left.
func (h *heartbeats) beatTheRest(now, due time.Duration) {
	for _, s := range h.sections.list {
		drain(&s.unbeaten, func(peer *member) { h.beatAndWait(now, peer, due) })
	}
}
