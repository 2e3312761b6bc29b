package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Record says who holds a shard's seats. An epoch's first has the map's seats, and each later one is an entry of the log.
type Record struct {
	Epoch uint32
	// Entry is zero in a first record.
	Entry Position
	// Holders has the zero key for a vacant seat.
	Holders [netmap.Seats]identity.Key
	// Filled is the index of each holder's Fill. It tells a bridge that has stayed from one that has been away.
	Filled [netmap.Seats]uint64
	// Away is the bridge whose seat is vacant because it was taken for dead. It may return even if its seat is to move.
	Away identity.Key
	// MapVersion is as in savepb.SeatRecord.
	MapVersion uint64
	// HeedsFrom is 0 until the shard has chosen a holder by itself. It then heeds only requests of this serial or later.
	HeedsFrom uint64
}

// FirstRecord is what a bridge goes by while it knows only the map.
func FirstRecord(layout Layout) Record { return Record{Epoch: layout.Epoch, Holders: layout.Keys} }

// Provisional reports whether the record is only the map's word, and changes with the map.
func (r Record) Provisional() bool { return r.Entry.Index == 0 && r.MapVersion == 0 }

// Newer reports whether r replaces other.
func (r Record) Newer(other Record) bool {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), r.Entry.compare(other.Entry), cmp.Compare(r.MapVersion, other.MapVersion)) > 0
}

// SeatOf returns the seat that a bridge holds, or Nobody.
func (r Record) SeatOf(bridge identity.Key) int { return slices.Index(r.Holders[:], bridge) }

// Names reports whether a bridge holds a seat, or may return to one.
func (r Record) Names(bridge identity.Key) bool {
	return r.SeatOf(bridge) != Nobody || r.Away == bridge
}

// Members returns the holders, with the bridge that is away in the vacant seat.
func (r Record) Members() [netmap.Seats]identity.Key {
	if seat := r.Vacancy(); seat != Nobody {
		r.Holders[seat] = r.Away
	}
	return r.Holders
}

// Heeds reports whether the shard works towards the seats of a map whose last request has a serial.
func (r Record) Heeds(asked uint64) bool { return asked >= r.HeedsFrom }

// Vacancy returns the vacant seat, or Nobody.
func (r Record) Vacancy() int { return r.SeatOf(identity.Key{}) }

// sameHolder reports whether one bridge has held a seat without a break from an earlier record to r.
func (r Record) sameHolder(earlier Record, seat int) bool {
	return r.Holders[seat] == earlier.Holders[seat] && r.Filled[seat] == earlier.Filled[seat]
}

// assignment is the same for two records under which seats may talk.
func (r Record) assignment() uint64 {
	r.MapVersion = 0
	sum := sha256.Sum256(savepb.Encode(r.Encode()))
	return binary.BigEndian.Uint64(sum[:])
}

// Encode is the record as it is stored and sent.
func (r Record) Encode() *savepb.SeatRecord {
	encoded := &savepb.SeatRecord{Epoch: r.Epoch, Term: r.Entry.Term, Index: r.Entry.Index, MapVersion: r.MapVersion, HeedsFrom: r.HeedsFrom}
	for seat, key := range r.Holders {
		holder := &savepb.Holder{Filled: r.Filled[seat]}
		if seat != r.Vacancy() {
			holder.Key = key[:]
		}
		encoded.Holders = append(encoded.Holders, holder)
	}
	if r.Away != (identity.Key{}) {
		encoded.Away = r.Away[:]
	}
	return encoded
}

// DecodeRecord accepts only a record of three seats, with a different bridge in each but for one vacancy.
func DecodeRecord(encoded *savepb.SeatRecord) (Record, bool) {
	if len(encoded.GetHolders()) != netmap.Seats {
		return Record{}, false
	}
	r := Record{Epoch: encoded.Epoch, Entry: Position{encoded.Term, encoded.Index}, MapVersion: encoded.MapVersion, HeedsFrom: encoded.HeedsFrom}
	copy(r.Away[:], encoded.Away)
	for seat, holder := range encoded.Holders {
		copy(r.Holders[seat][:], holder.Key)
		r.Filled[seat] = holder.Filled
		if r.SeatOf(r.Holders[seat]) != seat {
			return Record{}, false
		}
	}
	return r, true
}

// ParseRecord is DecodeRecord for a record's bytes.
func ParseRecord(data []byte) (Record, bool) {
	var encoded savepb.SeatRecord
	if encoded.UnmarshalVTUnsafe(data) != nil {
		return Record{}, false
	}
	return DecodeRecord(&encoded)
}

// StoredRecord returns the newest record that a disk knows of, or the zero one.
func StoredRecord(hard *savepb.Hard) Record {
	encoded := hard.SeatRecord
	if encoded == nil && hard.ClearedAt > 0 && !hard.Leftover {
		// Up to format 5 the map said who held the seats. Only a seat that took part knows a map that was in effect.
		encoded = &savepb.SeatRecord{Epoch: hard.Epoch, MapVersion: hard.Version}
		for _, tenure := range hard.Seats {
			encoded.Holders = append(encoded.Holders, &savepb.Holder{Key: tenure.Holder})
		}
	}
	record, _ := DecodeRecord(encoded)
	return record
}

// recordIn returns the record that a Vacate or a Fill leads to. It does not decode any other entry.
func recordIn(entry *raftpb.Entry) (Record, bool) {
	const seatRecordField = 12
	if field, _, _ := protowire.ConsumeTag(entry.Data); field != seatRecordField {
		return Record{}, false
	}
	var batch savepb.Batch
	if batch.UnmarshalVTUnsafe(entry.Data) != nil {
		return Record{}, false
	}
	return DecodeRecord(batch.SeatRecord)
}
