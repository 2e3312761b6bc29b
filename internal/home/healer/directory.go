package healer

import (
	"crypto/ed25519"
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
type directory struct {
	records []replica.Record
	words   []words
}

func newDirectory(shards int) directory {
	return directory{records: make([]replica.Record, shards), words: make([]words, shards)}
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
	_, d.records[shard] = d.words[shard].trail(m, shard, record)
	return true
}

// hear is take for what another bridge says on its link.
func (d *directory) hear(m *netmap.Map, from *netmap.Bridge, shard uint32, record replica.Record) bool {
	return d.isNews(m, shard, record) && hasPart(m, shard, d.of(m, shard), from.Key) && d.take(m, shard, record)
}

// hearWords reports whether they have led to a newer record.
func (d *directory) hearWords(m *netmap.Map, from identity.Key, heard []*wire.HoldersWord) (news bool) {
	for _, w := range heard {
		if added := false; int(w.Shard) < len(m.Shards) {
			if d.words[w.Shard], added = d.words[w.Shard].hear(m, from, w); added {
				news = d.followWords(m, w.Shard) || news
			}
		}
	}
	return news
}

// followWords goes from the signed seats too, since the words that were passed on may skip all the holders that this bridge knows.
func (d *directory) followWords(m *netmap.Map, shard uint32) (news bool) {
	for _, from := range []replica.Record{{}, d.of(m, shard)} {
		_, end := d.words[shard].trail(m, shard, from)
		news = d.take(m, shard, end) || news
	}
	return news
}

func (d *directory) setMap(m *netmap.Map) {
	for shard := range uint32(len(m.Shards)) {
		d.words[shard] = d.words[shard].standing(m, shard)
		d.followWords(m, shard)
	}
}

// proof returns the words that lead from a shard's signed seats to the latest record.
func (d *directory) proof(m *netmap.Map, shard uint32) []*wire.HoldersWord {
	trail, _ := d.words[shard].trail(m, shard, replica.Record{})
	return trail
}

func (d *directory) proofs(m *netmap.Map) (all []*wire.HoldersWord) {
	for shard := range uint32(len(m.Shards)) {
		all = append(all, d.proof(m, shard)...)
	}
	return all[:min(len(all), mostWords)]
}

// vouch returns this bridge's word for the record of one of its seats, with those that lead to it if the signed map does not.
func (d *directory) vouch(m *netmap.Map, key ed25519.PrivateKey, shard uint32, record replica.Record) (told []*wire.HoldersWord) {
	d.words[shard] = d.words[shard].sign(m, key, shard, record)
	own := d.words[shard].of(identity.Of(key))
	if own.signed == nil {
		return nil
	}
	if !hasPart(m, shard, replica.Record{}, own.signer) {
		told = d.proof(m, shard)
	}
	if !slices.Contains(told, own.signed) {
		told = append(told, own.signed)
	}
	return told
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
