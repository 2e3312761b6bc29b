// Package healer is a bridge's part in keeping every shard on three bridges, in three zones and evenly spread. It does no IO.
//
// Every bridge tells every other how it is. So all know the same, work out the same plan, and begin those of its steps that
// are in the shards which they lead. If they disagree for a while, a copy is wasted or late, and no more: the shard's
// own log still decides who holds a seat. See journal/healing.md.
package healer

import (
	"crypto/ed25519"
	"time"

	"github.com/shardline/shardline/internal/home/placement"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// TickInterval is the longest that the driver leaves between calls of Tick.
const TickInterval = time.Second

// Condition is how the healer's own bridge is.
type Condition struct {
	RoomBytes uint64
	// IdleBytes and PeerLinks are as in placement.Bridge.
	IdleBytes map[uint32]uint64
	PeerLinks int
	// Full is set while its disk is low, and Closed while it wants no more seats for another reason.
	Full, Closed bool
	Seats        []Seat
	// Kept is as in wire.Vitals.
	Kept []uint32
}

// Seat is one that the bridge runs, as a holder or as a learner.
type Seat struct {
	Shard uint32
	replica.Seating
	// Cleared is set only while the seat also keeps up, since no other seat can change hands unless it does.
	Cleared, Leads, Copying bool
	Bytes                   uint64
}

// Order has a shard's leader begin a move or, if To is zero, give one up.
type Order struct {
	Shard    uint32
	From, To identity.Key
	// Asked is the serial of the operator's last request that the healer knew of. A later one voids the order.
	Asked uint64
	// Why completes "because".
	Why string
}

// Begins is false for an order to give a move up.
func (o Order) Begins() bool { return o.To != identity.Key{} }

// Give carries the order out.
func (o Order) Give(leader *replica.Replica) {
	if o.Begins() {
		leader.BeginMove(o.From, o.To)
	} else {
		leader.EndMove()
	}
}

// Output is the work of a Tick.
type Output struct {
	// Vitals, if set, go to every other bridge.
	Vitals *wire.Vitals
	Orders []Order
}

// Healer is for one goroutine at a time.
type Healer struct {
	name string
	key  ed25519.PrivateKey
	// netmap has the real holders, unless outdated is set.
	netmap    *netmap.Map
	outdated  bool
	directory directory
	fellows   fellows
	shards    []care

	// now leaves out the times when this process did not run, which are no absence of the others.
	now, tickedAt time.Duration
	// decidedAt is the time of the last decisions, and disturbedAt that of the last change to the signed map or copy that it asks for.
	decidedAt, disturbedAt time.Duration
	told                   *wire.Vitals
	toldAt                 time.Duration
	// The rest is as of the last decisions. cramped has the names of the plan's.
	fleet         placement.Fleet
	plan          placement.Plan
	down, cramped []string
	// paused is set while too many bridges are down.
	paused bool
}

// New takes what Memory last returned, or nil.
func New(name string, key ed25519.PrivateKey, m *netmap.Map, memory *wire.Vitals) *Healer {
	h := &Healer{name: name, key: key, netmap: m, outdated: true, directory: newDirectory(len(m.Shards)), fellows: fellows{}, shards: make([]care, len(m.Shards))}
	h.directory.recall(m, memory)
	return h
}

// Memory returns the records of the shards that have healed themselves, with their proofs. A bridge stores it, and opens each link of another with it.
func (h *Healer) Memory() *wire.Vitals {
	return h.directory.memory(h.netmap)
}

// SetMap follows a newer signed map.
func (h *Healer) SetMap(m *netmap.Map) {
	if m.Signed != h.netmap.Signed {
		h.disturbedAt = h.now
	}
	h.fellows.forgetRetired(m)
	h.directory.setMap(m)
	h.netmap, h.outdated = m, true
}

// Map returns the map with the real holders laid over it. It is the same value until there is news.
func (h *Healer) Map() *netmap.Map {
	if h.outdated {
		h.netmap, h.outdated = h.directory.over(h.netmap), false
	}
	return h.netmap
}

// Hear takes another bridge's word, and reports whether Map has news.
func (h *Healer) Hear(from *netmap.Bridge, vitals *wire.Vitals) bool {
	h.outdated = h.directory.hearWords(h.netmap, from.Key, vitals.Words) || h.outdated
	for _, seat := range readSeats(h.netmap, vitals.Healed) {
		h.hearRecord(from, seat)
	}
	if vitals.Current {
		f := h.fellows.hear(h.now, h.netmap, from, vitals)
		for _, seat := range f.seats {
			h.hearRecord(from, seat)
		}
	}
	return h.outdated
}

func (h *Healer) hearRecord(from *netmap.Bridge, seat seatReport) {
	news := h.directory.hear(h.netmap, from, seat.shard, seat.record)
	h.outdated = h.outdated || news
}

// Tick is due each TickInterval, and as soon as one of the bridge's seats has another record.
func (h *Healer) Tick(elapsed time.Duration, own Condition) (out Output) {
	h.now, h.tickedAt = h.now+min(elapsed-h.tickedAt, 2*TickInterval), elapsed
	self := h.netmap.Named(h.name)
	if self == nil {
		return out
	}
	vitals := h.describe(own)
	for _, seat := range h.fellows.hear(h.now, h.netmap, self, vitals).seats {
		news := h.directory.take(h.netmap, seat.shard, seat.record)
		h.outdated = h.outdated || news
	}
	if h.now-h.toldAt >= reportInterval(h.netmap)-TickInterval/2 || !sameNews(vitals, h.told) {
		out.Vitals, h.told, h.toldAt = vitals, vitals, h.now
	}
	if passed := h.now - h.decidedAt; passed >= TickInterval/2 {
		h.decidedAt, out.Orders = h.now, h.decide(passed, own)
	}
	return out
}
