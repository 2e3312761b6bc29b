package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A volume is the periods of a shard that may share a table: the largest aligned block of 2^n of them that stays within a
// size, or else one. So a busy shard's periods have tables of their own, and a quiet shard's files follow its bytes.
// Aligned blocks stay where they are as the store grows. No read depends on any of this. See journal/aged-stores.md.
const (
	// A purge rewrites a whole volume for one deletion, so they are as small as a bearable number of files allows.
	leastVolumeBytes, mostVolumeBytes = 256 << 10, 32 << 20
	volumesInStore                    = 8192
	// A volume is merged once it lies in so many tables.
	scatteredTables = 3
)

// extent is some periods as they are in the keys, and the bytes of a table that has them.
type extent struct{ first, last, bytes uint64 }

func extentOf(table pebble.SSTableInfo) extent {
	first, last := table.Smallest.UserKey, table.Largest.UserKey
	e := extent{periodIn(first), periodIn(last), table.Size}
	if !bytes.HasPrefix(last, first[:prefixBytes]) {
		e.last = uint64(everyPeriod)
	}
	return e
}

func periodIn(key []byte) uint64 {
	if len(key) < prefixBytes+periodBytes {
		return 0
	}
	return uint64(binary.BigEndian.Uint32(key[prefixBytes:]))
}

// shelf is where each shard's records lay at one moment.
type shelf struct {
	extents     map[uint32][]extent
	volumeBytes uint64
}

func recordTables(db *pebble.DB) []pebble.SSTableInfo {
	levels, _ := db.SSTables() // Only its options can make it fail.
	return slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool {
		return len(table.Smallest.UserKey) < prefixBytes || table.Smallest.UserKey[0] != kindRecord
	})
}

func shelfOf(tables []pebble.SSTableInfo) shelf {
	extents, total := map[uint32][]extent{}, uint64(0)
	for _, table := range tables {
		shard := shardOf(table.Smallest.UserKey)
		extents[shard], total = append(extents[shard], extentOf(table)), total+table.Size
	}
	return shelf{extents, min(max(total/volumesInStore, leastVolumeBytes), mostVolumeBytes)}
}

// volumeOf takes each table's bytes for evenly spread over its periods.
func (sh shelf) volumeOf(key []byte) extent {
	p := periodIn(key)
	volume := extent{first: p, last: p}
	for mask := uint64(1); mask <= uint64(everyPeriod); mask = 2*mask + 1 {
		block := extent{first: p &^ mask, last: p | mask}
		for _, e := range sh.extents[shardOf(key)] {
			if first, last := max(e.first, block.first), min(e.last, block.last); first <= last {
				block.bytes += e.bytes * (last + 1 - first) / (e.last + 1 - e.first)
			}
		}
		if block.bytes > sh.volumeBytes || mask >= uint64(statePeriods) {
			break
		}
		volume = block
	}
	return volume
}

// binder tells flushes and compactions where their tables end.
type binder struct {
	// db is nil while Pebble opens, and stale is set by each flush.
	db    atomic.Pointer[pebble.DB]
	stale atomic.Bool

	mu    sync.Mutex
	shelf shelf
	// replayed is the prefix of the last table of records that was begun while Pebble opened.
	replayed []byte
}

func (b *binder) tableEnd(key []byte) []byte {
	// A key without a channel begins the deletion of a range, which may cover every period that there could be.
	if len(key) <= prefixBytes+periodBytes || key[0] != kindRecord {
		return kindEnd(key)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	shard, last := slices.Clone(key[:prefixBytes]), periodIn(key)
	switch db := b.db.Load(); {
	case db != nil:
		stale := b.stale.Swap(false)
		if stale || b.shelf.extents == nil {
			b.shelf = shelfOf(recordTables(db))
		}
		last = b.shelf.volumeOf(key).last
	case bytes.Equal(b.replayed, shard):
		// No sizes are known yet. A shard's first period is where retention works, and the rest shares one table.
		last |= uint64(statePeriods) - 1
	default:
		b.replayed = slices.Clone(shard)
	}
	return binary.BigEndian.AppendUint32(shard, uint32(last+1))
}

// MergeSmallTables joins those of each volume that lies in many. Each flush leaves a quiet shard one, and Pebble
// merges only tables that overlap.
func (s *Store) MergeSmallTables(ctx context.Context) error {
	type place struct {
		shard uint32
		first uint64
	}
	tables := recordTables(s.db)
	shelf, volumes := shelfOf(tables), map[place][]pebble.SSTableInfo{}
	for _, table := range tables {
		if table.Size > shelf.volumeBytes || table.Largest.IsExclusiveSentinel() {
			continue
		}
		if volume := shelf.volumeOf(table.Smallest.UserKey); volume.first < volume.last && extentOf(table).last <= volume.last {
			at := place{shardOf(table.Smallest.UserKey), volume.first}
			volumes[at] = append(volumes[at], table)
		}
	}
	var spans []Rot
	for at, parts := range volumes {
		if len(parts) < scatteredTables {
			continue
		}
		first := slices.MinFunc(parts, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
		last := slices.MaxFunc(parts, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
		// Their flush makes a table that overlaps all the volume's.
		err := s.shard(at.shard).writeAgain(first.Smallest.UserKey, last.Largest.UserKey)
		if err == nil {
			spans = append(spans, Rot{at.shard, first.Smallest.UserKey, rangeOf(last).Upper})
		}
		if err = cmp.Or(unlessRotten(err), ctx.Err()); err != nil {
			return err
		}
	}
	for _, span := range spans {
		if err := s.rewrite(ctx, span.Lower, span.Upper); err != nil {
			return err
		}
	}
	return nil
}
