package feed

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// chooseSeats returns the seat from which a bridge would read each home: its own, or else one in its zone, so that
// another zone's loss moves none of its feeds. It takes as few bridges as it easily finds, since homes that come
// from one bridge share their writes. Each bridge looks in an order of its own, which spreads the feeds over all seats.
// The zone is for a gateway, which the map does not list.
func chooseSeats(name, zone string, m *netmap.Map) []string {
	seated := map[string][]int{}
	for shard, s := range m.Shards {
		for _, seat := range s.Seats {
			seated[seat] = append(seated[seat], shard)
		}
	}
	chosen := make([]string, len(m.Shards))
	take := func(bridge string, atLeast int) {
		open := slices.DeleteFunc(slices.Clone(seated[bridge]), func(shard int) bool { return chosen[shard] != "" })
		for i := 0; len(open) >= atLeast && i < len(open); i++ {
			chosen[open[i]] = bridge
		}
	}
	take(name, 1)
	seed := xxhash.Sum64String(name)
	if place := slices.IndexFunc(m.Bridges, func(b netmap.Bridge) bool { return b.Name == name }); place >= 0 {
		seed, zone = uint64(place), m.Bridges[place].Zone
	}
	order := rand.New(rand.NewPCG(seed, 0)).Perm(len(m.Bridges))
	near := slices.DeleteFunc(slices.Clone(order), func(i int) bool { return m.Bridges[i].Zone != zone })
	for _, candidates := range [][]int{near, order} {
		for _, atLeast := range []int{2, 1} {
			for _, i := range candidates {
				take(m.Bridges[i].Name, atLeast)
			}
		}
	}
	return chosen
}

// SetZone says where a gateway is.
func (r *Reader) SetZone(zone string) {
	r.zone = zone
	r.SetMap(r.netmap)
}

// Leader returns a home's leader as last heard, or "".
func (r *Reader) Leader(shard uint32) string { return r.homes[shard].leader }

// Route returns the seat to which an attempt goes. known is the leader as the bridge's own seat
// knows it, or "", and hears reports whether a link to a seat is provably alive.
func (r *Reader) Route(shard uint32, known string, hedge bool, hears func(seat string) bool) string {
	h := &r.homes[shard]
	seat := cmp.Or(known, h.leader)
	if hedge || !hears(seat) {
		// The way to the leader may be what is broken. The feed's seat provably reaches it.
		seat = cmp.Or(h.source, seat)
	}
	if hears(seat) {
		return seat
	}
	// Any seat that answers knows of a new leader two round trips before its feed can tell.
	seats := r.netmap.Shards[shard].Seats[:]
	if i := slices.IndexFunc(seats, hears); i >= 0 {
		return seats[i]
	}
	return seat
}

// NoteLeader takes a seat's word on who leads.
func (r *Reader) NoteLeader(shard uint32, leader string) {
	if r.netmap.HasSeat(leader, shard) {
		r.homes[shard].leader = r.netmap.Named(leader).Name
	}
}
