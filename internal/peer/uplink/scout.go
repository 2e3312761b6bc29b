package uplink

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// A gateway that hears no bridge cannot tell its own cut from an outage of them all. So it asks some of its peers to
// visit another server as guests, and only a peer that finds a better one leaves.
type scout struct {
	// asked is whether the primary has asked, since its last beat, for a visit that has yet to begin, and sent whether the last visit was one.
	asked, sent bool
	// found is whether that has met a bridge, or a gateway that tells the time, as only one in touch with the bridges does.
	found              bool
	visits, seedVisits int
}

// nextToScout returns the address for a visit that has been asked for, or "". Bridges and seeds take turns, and a bridge
// goes first, since that dial costs nobody anything while all are down.
func (u *Uplink) nextToScout() string {
	s := &u.gateways.scout
	if s.asked, s.sent = false, s.asked; !s.sent {
		return ""
	}
	bridges := slices.DeleteFunc(slices.Clone(u.netmap.Bridges), func(b netmap.Bridge) bool { return b.Web == "" })
	if s.visits++; s.visits%2 == 1 && len(bridges) > 0 {
		return bridges[u.Rand.IntN(len(bridges))].Address
	}
	seeds := u.free(u.Seeds)
	if s.seedVisits++; len(seeds) == 0 {
		seeds = u.Seeds
	}
	return seeds[(u.Self.Spread()+s.seedVisits)%len(seeds)]
}

// leaveCutOffGateway follows a guest's welcome. The peer then looks for a server as after any failure.
func (u *Uplink) leaveCutOffGateway(now time.Duration) {
	if u.gateways.scout.sent && u.gateways.scout.found {
		u.hangUp(&u.standby)
		u.drop(now, &u.primary, 0)
	}
}
