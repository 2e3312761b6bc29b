package roster

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/follow"
)

// A new parent costs two peers a handshake, which is worth some forty pushes. So only a few are under
// way at once. Meshes then form quickly on machines that have time, and slowly on those that have none,
// as when a crowd has left its orphans behind. Meanwhile the bridge pushes, which costs a peer no more
// than a parent would.
const (
	// An edge may take only the first few places, unless it is likely to carry much.
	fewPlaces, offerPlaces = 2, 64
	// halfRate, in messages a second, earns a channel half of the other places.
	halfRate = 1.0
	// trafficMemory is about how long a channel's rate is measured over.
	trafficMemory = 10 * time.Second
	// membersPerRate guesses the rate of a channel that has been silent so far: a message a second for so many.
	membersPerRate = 96
	// In a large network, a channel below worthyRate gets an edge only once the bridge has pushed worthyPushes in its place.
	worthyRate, worthyPushes = 0.2, 20
	// nearOffer is how long an offer takes between idle neighbours. Distant peers get more places in proportion.
	nearOffer = 50 * time.Millisecond
	// offerPatience frees a place in any case. It outlasts a handshake between full machines, or those would get as many as idle ones.
	offerPatience = 1500 * time.Millisecond
)

// offering is the offers that have had no answer yet.
type offering struct {
	underWay []*membership
	// quickest is the least time that one has taken, or 0.
	quickest time.Duration
	// sawTraffic is set once any channel has been measured. From then on, one that stays silent is known to be quiet.
	sawTraffic bool
}

// traffic is a channel's rate, in messages a second, as last seen at some head and time.
type traffic struct {
	rate float64
	head uint64
	at   time.Duration
	// begun is whether there is such a head, and measured whether it has ever moved.
	begun, measured bool
}

// rateOf looks at the head only when an offer is in question, so that a push costs nothing more.
func (c *circle) rateOf(now time.Duration, last follow.Head) float64 {
	t, head := &c.traffic, last.Seq
	if !t.begun || head < t.head {
		*t = traffic{head: head, at: now, begun: last.Known}
	}
	if t.measured = t.measured || head > t.head; !t.measured {
		t.rate, t.at = float64(c.members)/membersPerRate, now
	} else if elapsed := now - t.at; elapsed >= slotTime {
		lately := float64(head-t.head) / elapsed.Seconds()
		t.rate, t.head, t.at = lately+(t.rate-lately)*math.Exp(-elapsed.Seconds()/trafficMemory.Seconds()), head, now
	}
	return t.rate
}

// mayOffer gives a busier channel more of the places, so its edges come first. Half of all edges
// would carry only a fortieth of the messages (journal/calm.md).
func (o *offering) mayOffer(now time.Duration, m *membership) bool {
	rate := m.circle.rateOf(now, m.topic.window.Head)
	places := fewPlaces + int((offerPlaces-fewPlaces)*rate/(rate+halfRate))
	return len(o.underWay) < places*int(max(o.quickest, nearOffer))/int(nearOffer)
}

// earnsEdge reports whether a parent is worth its handshake to a member. Most edges of quiet channels would end
// before they had saved as much (journal/calm-peers.md).
func (o *offering) earnsEdge(now time.Duration, m *membership) bool {
	head := m.topic.window.Head
	rate := m.circle.rateOf(now, head)
	if o.sawTraffic = o.sawTraffic || m.circle.traffic.measured; m.earnedAt == 0 {
		m.earnedAt = head.Seq + worthyPushes
	}
	return !o.sawTraffic || rate >= worthyRate || head.Seq >= m.earnedAt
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
