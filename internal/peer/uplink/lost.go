package uplink

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A peer whose seats fail it asks other bridges, as a guest, where its shard has gone.
const (
	// lostFailures is how many refusals in a row suggest that the map is out of date.
	lostFailures = 2 * netmap.Seats
	seedEvery    = 10 * time.Second
)

// lost reports whether no seat has answered, or they keep refusing the peer.
func (u *Uplink) lost() bool {
	return u.primary.failures >= lostFailures || u.primary.failures >= netmap.Seats && u.Refusal == nil
}

// guestAt returns when a peer that has a map asks another bridge.
func (u *Uplink) guestAt() time.Duration {
	due := max(u.guest.dialAt, u.search.guestRestUntil)
	switch _, hasRefuge := u.refuge(); {
	case u.gateways.stranger != "" && !u.Answering():
		return u.guest.dialAt
	case u.gateways.scout.asked && u.primary.welcomed:
		return u.guest.dialAt
	case u.lost(), hasRefuge && u.doubting:
		return due
	case hasRefuge && u.primary.link != 0 && !u.primary.welcomed:
		return max(due, u.primary.opened+returnStagger)
	}
	return wire.Never
}

// refuge returns a shard with another URL, for a peer on WebSockets whose own has only one. Any shard can serve it.
func (u *Uplink) refuge() (shard uint32, exists bool) {
	if !u.Web || u.Shard != nil || u.Answering() || u.viaGateways() || int(u.Membership.Shard) >= len(u.netmap.Shards) {
		return 0, false
	}
	urls := func(shard uint32) (all []string) {
		for _, seat := range u.netmap.Seated(shard) {
			if seat.Web != "" {
				all = append(all, seat.Web)
			}
		}
		return all
	}
	if own := urls(u.Membership.Shard); len(own) == 1 {
		for _, shard := range u.netmap.Placement(u.Self, u.Channels) {
			if slices.ContainsFunc(urls(shard), func(url string) bool { return url != own[0] }) {
				return shard, true
			}
		}
	}
	return 0, false
}

// leaveLoneSeat follows a guest's welcome. That shows that the peer's own network works, so its only seat has failed.
func (u *Uplink) leaveLoneSeat(now time.Duration) {
	if shard, exists := u.refuge(); exists {
		u.hangUp(&u.standby)
		u.placement = []uint32{shard}
		u.moveTo(shard)
		u.primary.failures = 0
		u.drop(now, &u.primary, 0)
	}
}

// noteCut rests the guest after a silence, which is more likely a cut than an old map. A seat that refuses the
// connection at once shows that the cut is over.
func (u *Uplink) noteCut(now time.Duration, c *conn) {
	switch silent := now-c.opened > hedgeTime; {
	case c == &u.guest && silent && u.netmap != nil:
		if c.awaitsLateAnswer() {
			// Its wait was its rest.
			now = min(now, c.opened+connectedTime)
		}
		u.search.guestRestUntil = now + seedEvery
	case c != &u.guest && !silent && c.end == closed:
		if guest := &u.guest; guest.awaitsLateAnswer() && now-guest.opened > connectedTime {
			u.hangUp(guest)
			guest.failures++
		}
		u.search.guestRestUntil = 0
	}
}

// informant returns the address to ask after so many tries. The seeds and the map's other bridges take turns. The
// shard's own seats have just failed, so they get one try in each round.
func (u *Uplink) informant(tries int) string {
	turn := func(addresses []string, n int) string { return addresses[(u.Self.Spread()+n)%len(addresses)] }
	if u.netmap == nil {
		return turn(u.Seeds, tries)
	}
	var seats, seatURLs, others []string
	for _, bridge := range u.netmap.Bridges {
		switch {
		case u.netmap.HasSeat(bridge.Name, u.Membership.Shard):
			seats, seatURLs = append(seats, bridge.Address), append(seatURLs, bridge.Web)
		case !u.Web || bridge.Web != "":
			others = append(others, bridge.Address)
		}
	}
	seeds := slices.DeleteFunc(slices.Clone(u.Seeds), func(seed string) bool {
		return slices.Contains(seats, seed) || slices.Contains(seatURLs, seed)
	})
	if round := len(seeds) + len(others) + 1; len(seats) > 0 {
		if tries%round == round-1 {
			return turn(seats, tries/round)
		}
		tries -= tries / round
	}
	switch {
	case len(seeds) == 0:
		return turn(others, tries)
	case len(others) == 0:
		return turn(seeds, tries)
	case tries%2 == 0:
		return turn(seeds, tries/2)
	}
	return turn(others, tries/2)
}
