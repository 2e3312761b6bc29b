package healer

import (
	"slices"

	"github.com/shardline/shardline/internal/home/placement"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// directory is the newest seat record that a bridge has heard of for each shard. It believes a bridge that it knows to
// have a part in the shard, or else two that agree. So one stolen key cannot take another shard over.
type directory struct {
	records []replica.Record
	// claims are the newer records that only one bridge each has told of.
	claims []map[identity.Key]replica.Record
}

func newDirectory(shards int) directory {
	return directory{records: make([]replica.Record, shards), claims: make([]map[identity.Key]replica.Record, shards)}
}

// of returns the zero Record until the seats have changed in the map's epoch.
func (d *directory) of(m *netmap.Map, shard uint32) replica.Record {
	if record := d.records[shard]; record.Epoch == m.Shards[shard].Epoch {
		return record
	}
	return replica.Record{}
}

func (d *directory) isNews(m *netmap.Map, shard uint32, record replica.Record) bool {
	return record.Epoch == m.Shards[shard].Epoch && record.Entry.Index > 0 && record.Newer(d.records[shard])
}

// take believes a record, and reports whether it was news.
func (d *directory) take(m *netmap.Map, shard uint32, record replica.Record) bool {
	if !d.isNews(m, shard, record) {
		return false
	}
	d.records[shard], d.claims[shard] = record, nil
	return true
}

// hear is take for another bridge's word.
func (d *directory) hear(m *netmap.Map, from *netmap.Bridge, shard uint32, record replica.Record) bool {
	if !d.isNews(m, shard, record) {
		return false
	}
	believed := m.HasSeat(from.Name, shard) || d.of(m, shard).Names(from.Key)
	for other, claim := range d.claims[shard] {
		believed = believed || other != from.Key && claim == record
	}
	if believed {
		return d.take(m, shard, record)
	}
	if d.claims[shard] == nil {
		d.claims[shard] = map[identity.Key]replica.Record{}
	}
	d.claims[shard][from.Key] = record
	return false
}

// healed returns the records that the signed map is no guide to.
func (d *directory) healed() (all []*wire.SeatVitals) {
	for shard, record := range d.records {
		if record.HeedsFrom > 0 {
			all = append(all, &wire.SeatVitals{Shard: uint32(shard), Record: savepb.Encode(record.Encode())})
		}
	}
	return all
}

// over returns a copy of a map with the real holders, and the bridges that should lead.
func (d *directory) over(m *netmap.Map) *netmap.Map {
	m = m.AsListed()
	for number := range m.Shards {
		if record := d.of(m, uint32(number)); record.HeedsFrom > 0 {
			shard := &m.Shards[number]
			shard.Seats = seatsUnder(m, *shard, record)
			shard.Real.Index, shard.Real.Record = record.Entry.Index, string(savepb.Encode(record.Encode()))
		}
	}
	for number, leader := range placement.FleetOf(m).Leaders() {
		m.Shards[number].Real.Leader = m.Bridges[leader].Name
	}
	return m
}

// seatsUnder returns the three bridges that a healed shard's peers and feeds should go to.
func seatsUnder(m *netmap.Map, listed netmap.Shard, record replica.Record) (seats [netmap.Seats]string) {
	seated := 0
	for _, name := range listed.Seats {
		if record.SeatOf(m.Named(name).Key) != replica.Nobody {
			seated++
		}
	}
	if record.Heeds(listed.Asked()) && seated > netmap.Seats/2 {
		return listed.Seats
	}
	for seat, key := range record.Members() {
		if bridge := m.WithKey(key); bridge != nil {
			seats[seat] = bridge.Name
		}
	}
	for seat, name := range seats {
		if name == "" {
			// Every reader of a map expects three names, and any bridge can serve a shard's peers.
			seats[seat] = listed.Seats[slices.IndexFunc(listed.Seats[:], func(name string) bool { return !slices.Contains(seats[:], name) })]
		}
	}
	return seats
}
