package store

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
)

// gapsMark names the mark whose Head carries the shard's gaps in a snapshot, and those before it whose Gone carry its postponements.
// No channel has this name.
const gapsMark = ""

func encodeGaps(gaps apply.Gaps) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, gaps)
	return data
}

func decodeGaps(data []byte) (apply.Gaps, error) {
	gaps := make(apply.Gaps, len(data)/binary.Size(apply.Gap{}))
	if read, err := binary.Decode(data, binary.BigEndian, gaps); err != nil || read != len(data) {
		return nil, damaged("a shard's gaps have %d bytes", len(data))
	}
	return gaps, nil
}

func (s *Shard) readGaps(from reader) (apply.Gaps, error) {
	value, err := s.store.get(from, prefix(kindGaps, s.number, 0))
	if err != nil {
		return nil, err
	}
	gaps, err := decodeGaps(value)
	return gaps, s.store.events.check(err)
}

// Gaps returns those of a shard that has been loaded. It never waits.
func (s *Shard) Gaps() apply.Gaps { return *s.shownGaps.Load() }

func (s *Shard) putGaps(batch *pebble.Batch, gaps apply.Gaps) {
	if !slices.Equal(gaps, s.gaps) {
		s.gaps = gaps
		s.shownGaps.Store(&gaps)
		_ = batch.Set(prefix(kindGaps, s.number, 0), encodeGaps(gaps), nil)
	}
}
