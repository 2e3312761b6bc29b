package group

import (
	"sync/atomic"
	"time"
)

const (
	contactEvery = 500 * time.Millisecond
	// contactTime outlasts an election, so that one does not make every bridge of a shard unready.
	contactTime = 3 * time.Second
	// copyingTime is how long a snapshot counts as advancing after a piece of it was stored.
	copyingTime = 5 * time.Second
)

// contact is a seat's standing proof that it keeps up with a quorum. A seat stays cleared when it
// is cut off, and one that is only mute even goes on hearing its leader.
type contact struct {
	// request is the confirmed read that is awaited, or 0.
	request uint64
	askedAt time.Duration
	// until is when the last proof runs out.
	until time.Duration
	// copyingUntil is the same for a seat that is catching up by a snapshot. It is set outside the loop.
	copyingUntil atomic.Int64
}

func (s *seat) noteCopied() {
	s.contact.copyingUntil.Store(int64(time.Since(s.host.started) + copyingTime))
}

// copying needs more than an open link, since a leader offers a hung disk one snapshot after another.
func (s *seat) copying() bool {
	return s.incoming.Load() != nil && time.Since(s.host.started) < time.Duration(s.contact.copyingUntil.Load())
}

// keepContact reports whether the seat has lately had all that its group had committed.
func (s *seat) keepContact() bool {
	c, now := &s.contact, time.Since(s.host.started)
	if c.request != 0 && s.core.Confirmed() >= c.request {
		c.request, c.until = 0, c.askedAt+s.core.Stretch(contactTime)
	}
	if c.request == 0 && (now >= c.until || now-c.askedAt >= contactEvery) {
		c.request, c.askedAt = s.core.Confirm(), now
	}
	return now < c.until
}

// KeepsUp reports whether the shard can count on the seat. Healing and the probes all go by this.
func (s Status) KeepsUp() bool { return s.Cleared && !s.OutOfTouch }

// Unlinked returns the bridges that share a shard with this one and do not answer its pings.
func (h *Host) Unlinked() (names []string) {
	for _, bridge := range h.netmap.Load().Bridges {
		if p := h.links.partner(bridge.Key); p != nil && p.out.Load() == nil {
			names = append(names, bridge.Name)
		}
	}
	return names
}
