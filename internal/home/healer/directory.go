package healer

import (
	"crypto/ed25519"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/home/placement"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// mostWords fit a frame beside the records of all shards.
const mostWords = 4000

// directory is the newest seat record that a bridge has heard of for each shard. It believes only a bridge that it knows to
// have a part in the shard, on its own link or by its signed word. So the keys of other bridges cannot take the shard over.
//
// A bridge that the signed seats lead to, but that the known record does not name, may have left for good. Or it may have
// got a seat while this bridge was away. So it is believed only if a second bridge agrees. See journal/signed-holders.md.
type directory struct {
	records []replica.Record
	// heard has everybody's words, and believed those that may be stored and passed on.
	heard, believed []words
	claims          []claims
}

func newDirectory(shards int) directory {
	d := directory{records: make([]replica.Record, shards), heard: make([]words, shards), believed: make([]words, shards)}
	for range shards {
		d.claims = append(d.claims, claims{})
	}
	return d
}

// recall believes what memory has returned before.
func (d *directory) recall(m *netmap.Map, memory *wire.Vitals) {
	for _, seat := range readSeats(m, memory.GetHealed()) {
		d.take(m, seat.shard, seat.record)
	}
	d.hearWords(m, identity.Key{}, memory.GetWords())
	for shard, heard := range d.heard {
		d.believed[shard] = slices.Clone(heard)
	}
}

func (d *directory) memory(m *netmap.Map) *wire.Vitals {
	var proofs, seconds []*wire.HoldersWord
	for shard := range uint32(len(m.Shards)) {
		trail, end := d.believed[shard].trail(m, shard, replica.Record{})
		proofs = append(proofs, trail.signed()...)
		// With a second word, this bridge alone can convince one that takes the last signer for a former holder.
		if i := slices.IndexFunc(d.believed[shard], func(w word) bool { return w.record == end && !slices.Contains(trail, w) }); i >= 0 {
			seconds = append(seconds, d.believed[shard][i].signed)
		}
	}
	all := append(proofs, seconds...)
	return &wire.Vitals{Healed: d.healed(), Words: all[:min(len(all), mostWords)]}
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
	d.records[shard] = record
	d.follow(m, shard)
	return true
}

// hear is take for what another bridge says on its link.
func (d *directory) hear(m *netmap.Map, from *netmap.Bridge, shard uint32, record replica.Record) bool {
	if !d.isNews(m, shard, record) {
		return false
	}
	if hasPart(m, shard, d.of(m, shard), from.Key) {
		return d.take(m, shard, record)
	}
	d.claims[shard].note(from.Key, record)
	return d.follow(m, shard)
}

// hearWords reports whether they have led to a newer record.
func (d *directory) hearWords(m *netmap.Map, from identity.Key, heard []*wire.HoldersWord) (news bool) {
	for _, w := range heard {
		if added := false; int(w.Shard) < len(m.Shards) {
			if d.heard[w.Shard], added = d.heard[w.Shard].hear(m, from, w); added {
				signer := identity.Key(w.Signer)
				d.claims[w.Shard].note(signer, d.heard[w.Shard].of(signer).record)
				news = d.follow(m, w.Shard) || news
			}
		}
	}
	return news
}

// follow goes as far as the words and claims lead, and reports whether that is to a newer record.
func (d *directory) follow(m *netmap.Map, shard uint32) (news bool) {
	for {
		d.believeProof(m, shard)
		trail, next := d.heard[shard].trail(m, shard, d.of(m, shard))
		if d.believed[shard] = d.believed[shard].withLater(trail...); len(trail) == 0 {
			next = d.secondedFromMap(m, shard)
		}
		if !d.isNews(m, shard, next) {
			break
		}
		d.records[shard], news = next, true
	}
	maps.DeleteFunc(d.claims[shard], func(_ identity.Key, claim replica.Record) bool { return !d.isNews(m, shard, claim) })
	return news
}

// believeProof believes the words for the known record, and those that lead to it from the signed seats.
func (d *directory) believeProof(m *netmap.Map, shard uint32) {
	known := d.of(m, shard)
	if trail, end := d.heard[shard].trail(m, shard, replica.Record{}); end == known {
		d.believed[shard] = d.believed[shard].withLater(trail...)
	}
	for _, w := range d.heard[shard] {
		if w.record == known {
			d.believed[shard] = d.believed[shard].withLater(w)
		}
	}
}

// secondedFromMap returns the latest record on which two bridges agree, if the signed seats lead to it or to one of the two.
func (d *directory) secondedFromMap(m *netmap.Map, shard uint32) (latest replica.Record) {
	_, end := d.heard[shard].trail(m, shard, replica.Record{})
	for by, claim := range d.claims[shard] {
		ledTo := claim == end || end.Names(by) || hasPart(m, shard, replica.Record{}, by)
		if ledTo && claim.Newer(latest) && d.claims[shard].seconded(claim) {
			latest = claim
		}
	}
	return latest
}

func (d *directory) setMap(m *netmap.Map) {
	for shard := range uint32(len(m.Shards)) {
		d.heard[shard], d.believed[shard] = d.heard[shard].standing(m, shard), d.believed[shard].standing(m, shard)
		maps.DeleteFunc(d.claims[shard], func(by identity.Key, claim replica.Record) bool {
			return m.WithKey(by) == nil || !d.isNews(m, shard, claim)
		})
		d.follow(m, shard)
	}
}

// vouch returns this bridge's word for the record of one of its seats, with those that lead to it if the signed map does not.
func (d *directory) vouch(m *netmap.Map, key ed25519.PrivateKey, shard uint32, record replica.Record) []*wire.HoldersWord {
	d.believed[shard] = d.believed[shard].sign(m, key, shard, record)
	own := d.believed[shard].of(identity.Of(key))
	if own.signed == nil {
		return nil
	}
	d.heard[shard] = d.heard[shard].withLater(own)
	var told words
	if !hasPart(m, shard, replica.Record{}, own.signer) {
		told, _ = d.believed[shard].trail(m, shard, replica.Record{})
	}
	if !slices.Contains(told, own) {
		told = append(told, own)
	}
	return told.signed()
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

// obeys reports whether a shard is working towards the signed seats, which then are no former holders.
func obeys(m *netmap.Map, shard netmap.Shard, record replica.Record) bool {
	seated := 0
	for _, name := range shard.Listed() {
		if record.SeatOf(m.Named(name).Key) != replica.Nobody {
			seated++
		}
	}
	return record.Heeds(shard.Asked()) && seated > netmap.Seats/2
}

// seatsUnder returns the three bridges that a healed shard's peers and feeds should go to.
func seatsUnder(m *netmap.Map, listed netmap.Shard, record replica.Record) (seats [netmap.Seats]string) {
	if obeys(m, listed, record) {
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
