package roster

import (
	"slices"
	"time"
)

// A new parent costs two peers a handshake, which is worth some forty pushes. So only a few are under
// way at once. Meshes then form quickly on machines that have time, and slowly on those that have none,
// as when a crowd has left its orphans behind. Meanwhile the bridge pushes, which costs a peer no more
// than a parent would.
const (
	// An edge may take only the first few places, unless it is likely to carry much.
	fewPlaces, offerPlaces = 2, 48
	// nearOffer is how long an offer takes between idle neighbours. Distant peers get more places in proportion.
	nearOffer = 50 * time.Millisecond
	// offerPatience frees a place in any case. The queue may be the bridge's own, which each edge shortens.
	offerPatience = 250 * time.Millisecond
)

// offering is the offers that have had no answer yet.
type offering struct {
	underWay []*membership
	// quickest is the least time that one has taken, or 0.
	quickest time.Duration
}

// mayOffer takes a large circle, or many pushes since the member had a parent, for a busy channel.
func (o *offering) mayOffer(m *membership) bool {
	places := min(fewPlaces+m.circle.members/2+2*m.pushed, offerPlaces)
	return len(o.underWay) < places*int(max(o.quickest, nearOffer))/int(nearOffer)
}

func (o *offering) beginOffer(now time.Duration, m *membership) {
	m.offeredAt, o.underWay = now, append(o.underWay, m)
}

// endOffer takes the word that a member has a parent.
func (o *offering) endOffer(now time.Duration, m *membership) {
	if m.offeredAt == 0 {
		return
	}
	if took := now - m.offeredAt; o.quickest == 0 || took < o.quickest {
		o.quickest = took
	}
	m.offeredAt = 0
	o.forgetOffers(now)
}

// forgetOffers frees the places of those that are answered or overdue.
func (o *offering) forgetOffers(now time.Duration) {
	o.underWay = slices.DeleteFunc(o.underWay, func(m *membership) bool {
		return m.offeredAt == 0 || now-m.offeredAt > o.quickest+offerPatience
	})
}
