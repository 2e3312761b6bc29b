package healer

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// slowestReports makes 38 frames a second for each of 192 bridges. News does not wait for it.
const slowestReports = 5 * time.Second

func reportInterval(m *netmap.Map) time.Duration {
	return min(max(cmp.Or(m.Limits.HealAfter()/10, slowestReports), TickInterval), slowestReports)
}

// seatReport is a wire.SeatVitals that has been checked, and shares no memory with its frame.
type seatReport struct {
	shard                         uint32
	record                        replica.Record
	cleared, leads, copying, lost bool
	bytes                         uint64
	// moveFrom is "" for a vacant seat.
	moveFrom, moveTo string
	barred           []string
}

func readSeats(m *netmap.Map, all []*wire.SeatVitals) (seats []seatReport) {
	for _, v := range all {
		if record, sound := replica.ParseRecord(v.Record); sound && int(v.Shard) < len(m.Shards) {
			seats = append(seats, seatReport{
				shard: v.Shard, record: record, cleared: v.Cleared, leads: v.Leads, copying: v.Copying, lost: v.Lost, bytes: v.Bytes,
				moveFrom: v.MoveFrom, moveTo: v.MoveTo, barred: v.Barred,
			}.listedIn(m))
		}
	}
	return seats
}

// listedIn returns the report with "" for each name that the map lacks.
func (r seatReport) listedIn(m *netmap.Map) seatReport {
	r.moveFrom, r.moveTo, r.barred = listedName(m, r.moveFrom), listedName(m, r.moveTo), listedNames(m, r.barred)
	return r
}

// listedName returns the map's own copy of a name, or "".
func listedName(m *netmap.Map, name string) string {
	if name == "" {
		return ""
	}
	return nameOf(m.Named(name))
}

func listedNames(m *netmap.Map, names []string) (listed []string) {
	for _, name := range names {
		listed = append(listed, listedName(m, name))
	}
	return listed
}

func nameOf(bridge *netmap.Bridge) string {
	if bridge == nil {
		return ""
	}
	return bridge.Name
}

func (h *Healer) describe(own Condition) *wire.Vitals {
	vitals := &wire.Vitals{Current: true, RoomBytes: own.RoomBytes, Full: own.Full, Closed: own.Closed, Kept: own.Kept, OnProbation: h.fellows.onProbation(h.now, h.netmap)}
	vitals.PeerLinks = uint32(own.PeerLinks)
	for _, shard := range slices.Sorted(maps.Keys(own.IdleBytes)) {
		vitals.Idle = append(vitals.Idle, &wire.IdleCopy{Shard: shard, Bytes: own.IdleBytes[shard]})
	}
	for _, seat := range own.Seats {
		v := &wire.SeatVitals{Shard: seat.Shard, Record: savepb.Encode(seat.Encode()), Cleared: seat.Cleared, Leads: seat.Leads, Copying: seat.Copying, Bytes: seat.Bytes}
		if seat.Move.UnderWay() {
			v.MoveFrom, v.MoveTo = nameOf(h.netmap.WithKey(seat.Holders[seat.Move.Seat])), nameOf(h.netmap.WithKey(seat.Move.To))
		}
		if c := &h.shards[seat.Shard]; seat.Leads {
			v.Lost, v.Barred = c.lost(h.netmap), c.barredNames()
		}
		vitals.Seats = append(vitals.Seats, v)
		vitals.Words = append(vitals.Words, h.directory.vouch(h.netmap, h.key, seat.Shard, seat.Record)...)
	}
	return vitals
}

// sameNews leaves out the sizes, which always change.
func sameNews(a, b *wire.Vitals) bool {
	return b != nil && a.Full == b.Full && a.Closed == b.Closed && slices.Equal(a.Kept, b.Kept) && len(a.Words) == len(b.Words) && slices.EqualFunc(a.Seats, b.Seats, func(a, b *wire.SeatVitals) bool {
		return a.Shard == b.Shard && bytes.Equal(a.Record, b.Record) && a.Cleared == b.Cleared && a.Leads == b.Leads && a.Lost == b.Lost && a.MoveTo == b.MoveTo
	})
}
