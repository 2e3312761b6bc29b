package store

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// offers are the records that other copies have for the places in some holes. Those copies may be of other histories.
type offers struct {
	shard  *Shard
	wanted holeSet
	values map[slot][][]byte
}

func (s *Shard) newOffers(holes ...Hole) *offers {
	return &offers{s, setOf(holes), map[slot][][]byte{}}
}

// add passes over any pair that is no wanted record.
func (o *offers) add(key, value []byte) {
	_, name, seq, err := parseRecordKey(key)
	at := slot{name, seq}
	if err != nil || !o.wanted.lacks(at) {
		return
	}
	record, mark, err := decodeRecord(value)
	switch known := o.values[at]; {
	case err != nil || !bytes.Equal(key, o.shard.keyOf(name, mark.ID)):
	case slices.ContainsFunc(known, func(other []byte) bool { return bytes.Equal(other, value) }):
	case record.Erased():
		// It goes before an older value that still has the text.
		o.values[at] = slices.Insert(known, 0, slices.Clone(value))
	default:
		o.values[at] = append(known, slices.Clone(value))
	}
}

// borrow adds what another seat has in a range.
func (o *offers) borrow(from Fetch, span Rot) error {
	return borrowPairs(from, span, func(key, value []byte) error {
		o.add(key, value)
		return nil
	})
}

// find returns the first record for a place that fits, or nil.
func (o *offers) find(at slot, fits func(chain.Record, apply.Mark) bool) (chain.Record, apply.Mark) {
	for _, value := range o.values[at] {
		if record, mark, _ := decodeRecord(value); fits(record, mark) {
			return record, mark
		}
	}
	return nil, apply.Mark{}
}
