package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// A new parent costs two peers a handshake, which is worth some forty pushes. So offers have a pace, or
// the orphans of a crowd that has left would fill their machines. And they go first to the edges that will
// carry most. Meanwhile the bridge pushes, which costs a peer no more than a parent would.
const (
	offersPerSecond = 300
	offerBurst      = 800
	// An edge soon pays if its channel has this audience, or once the bridge has pushed this often to its peer.
	payingAudience = 2000
	payingPushes   = 12
	// A bridge with many times this many peers offers other edges at that fraction of the pace.
	fewPeers = 500
)

// worth is 1 for an edge that just pays. It guesses a channel's audience from one circle: a club gathers in
// its home shard, and a large channel's members are spread over all.
func (r *Roster) worth(m *membership) float64 {
	audience := m.circle.members * netmap.Seats
	if m.peer.Shard != m.topic.home {
		audience *= len(r.netmap.Shards)
	}
	return max(float64(audience)/payingAudience, float64(m.pushed)/payingPushes)
}

// mayOffer has an edge leave some of the burst to worthier ones.
func (r *Roster) mayOffer(now time.Duration, m *membership) bool {
	return r.offerPace.TokensAt(time.Time{}.Add(now)) > offerBurst/2/(1+r.worth(m))
}

func (r *Roster) payForOffer(now time.Duration, m *membership) {
	cost := 1
	if r.worth(m) < 1 {
		cost = max(cost, (len(r.members)-r.standbys.Len())/fewPeers)
	}
	r.offerPace.ReserveN(time.Time{}.Add(now), cost)
}
