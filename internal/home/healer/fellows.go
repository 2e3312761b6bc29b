package healer

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/placement"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// missedReports make a bridge count as down.
	missedReports = 4
	// A lapse is an absence or a full disk that has cost a bridge seats. Each makes its probation four times as long, up
	// to mostLapses. From hopelessLapses on, it does not even get a vacant seat meanwhile.
	hopelessLapses, mostLapses = 3, 4
)

// fellow is what is known of a bridge, which may be this one.
type fellow struct {
	key              identity.Key
	heardAt, upSince time.Duration
	roomBytes        uint64
	idleBytes        map[uint32]uint64
	peerLinks        int
	full, closed     bool
	seats            []seatReport
	// kept is as in wire.Vitals.
	kept []uint32
	// distrusts are the bridges that it has on probation.
	distrusts []string

	// fullSince starts again when it gives up a seat, since the space takes a while to come free.
	fullSince time.Duration
	// load is its number of seats at the last decisions.
	load   int
	lapses int
	// lapsing is set once the present absence or full disk has been counted.
	lapsing bool
}

// fellows are by name. One that has never been heard is nil.
type fellows map[string]*fellow

func (fs fellows) hear(now time.Duration, m *netmap.Map, from *netmap.Bridge, vitals *wire.Vitals) *fellow {
	f := fs[from.Name]
	if f == nil {
		f = &fellow{key: from.Key, upSince: now, fullSince: now}
		fs[from.Name] = f
	}
	if !f.up(now, m) || vitals.Full {
		f.upSince = now
	}
	if !vitals.Full {
		f.fullSince, f.lapsing = now, false
	}
	if now-f.upSince > probation(m, mostLapses+1) {
		f.lapses = 0
	}
	f.heardAt, f.roomBytes, f.full, f.closed = now, vitals.RoomBytes, vitals.Full, vitals.Closed
	f.seats, f.distrusts, f.kept = readSeats(m, vitals.Seats), listedNames(m, vitals.OnProbation), slices.Clone(vitals.Kept)
	f.peerLinks, f.idleBytes = int(vitals.PeerLinks), make(map[uint32]uint64, len(vitals.Idle))
	for _, idle := range vitals.Idle {
		f.idleBytes[idle.Shard] = idle.Bytes
	}
	return f
}

// forgetRetired keeps every stored name one that the map lists.
func (fs fellows) forgetRetired(m *netmap.Map) {
	maps.DeleteFunc(fs, func(name string, f *fellow) bool { return nameOf(m.WithKey(f.key)) != name })
	for _, f := range fs {
		for i := range f.seats {
			f.seats[i] = f.seats[i].listedIn(m)
		}
	}
}

// probation is how long a bridge must have been up before it gets seats that are in no danger.
func probation(m *netmap.Map, lapses int) time.Duration {
	// This keeps the shift from overflowing.
	const longestWait = 30 * 24 * time.Hour
	return max(m.Limits.HealAfter(), min(m.Limits.HealAfter(), longestWait)<<(2*lapses))
}

// onProbation is told to the others, since one that has restarted has forgotten the lapses.
func (fs fellows) onProbation(now time.Duration, m *netmap.Map) (names []string) {
	for name, f := range fs {
		if f.lapses > 0 && (!f.up(now, m) || now-f.upSince < probation(m, f.lapses)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (f *fellow) up(now time.Duration, m *netmap.Map) bool {
	return f != nil && now-f.heardAt < missedReports*reportInterval(m)
}

func (f *fellow) open(now time.Duration, m *netmap.Map) bool {
	return f.up(now, m) && !f.full && !f.closed
}

func (f *fellow) standing(now time.Duration, m *netmap.Map) placement.Standing {
	switch {
	case !f.open(now, m):
		return placement.Unfit
	case now-f.upSince >= probation(m, f.lapses):
		return placement.Steady
	case f.lapses >= hopelessLapses:
		return placement.Unfit
	}
	return placement.Fit
}

func (f *fellow) noteLoad(now time.Duration, m *netmap.Map, load int) {
	if load < f.load && !f.lapsing && (!f.up(now, m) || f.full) {
		f.lapses, f.lapsing = min(f.lapses+1, mostLapses), true
	}
	if load < f.load {
		f.fullSince = now
	}
	f.load = load
}

// seat returns the zero report if the bridge is down, or runs no seat in the shard's epoch.
func (f *fellow) seat(now time.Duration, m *netmap.Map, shard uint32) *seatReport {
	for i := 0; f.up(now, m) && i < len(f.seats); i++ {
		if seat := &f.seats[i]; seat.shard == shard && seat.record.Epoch == m.Shards[shard].Epoch {
			return seat
		}
	}
	return new(seatReport)
}
