package store

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A volume is periods that may share a table. A long and thin history would otherwise take a file for nearly every
// message, whenever it is written at once. No read depends on this. See journal/bugs/aged-many-shards-start-slowly.md.
const (
	// longestVolume is about 12 days.
	longestVolume = 256
	// volumeBytes is what a purge then rewrites for one deletion, in a history that is evenly thin.
	volumeBytes = 1 << 20
	// A history of fewer than longHistory periods takes few files anyway.
	longHistory = 64
	// replayedAlone is how many of a shard's periods get a table each while Pebble opens, and no sizes are known.
	replayedAlone = 4
)

// volumes tells flushes and compactions where their tables end.
type volumes struct {
	mu sync.Mutex
	// imported has, for each shard with an import, the period in which that ran.
	imported  map[uint32]period
	histories map[shardPeriod]extent
	// replayed counts each shard's tables of records, until the database is open.
	replayed map[uint32]int
}

// extent is the posts or the state that a shard had at the start, or has been refilled with since.
type extent struct {
	first, last period
	bytes       uint64
}

func newVolumes() *volumes {
	return &volumes{imported: map[uint32]period{}, histories: map[shardPeriod]extent{}, replayed: map[uint32]int{}}
}

// length returns how many periods may share a table.
func (h extent) length() period {
	periods := uint64(h.last-h.first) + 1
	if periods < longHistory {
		return 1
	}
	return 1 << (bits.Len64(min(max(volumeBytes*periods/(h.bytes+1), 1), longestVolume)) - 1)
}

func storedPeriod(key []byte) (p period, isRecord bool) {
	if len(key) <= prefixBytes+periodBytes || key[0] != kindRecord {
		return 0, false
	}
	return period(binary.BigEndian.Uint32(key[prefixBytes:])), true
}

func (v *volumes) noteImport(shard uint32, state *savepb.Import) {
	if stamp := chain.Stamp(state.GetStamp()); stamp != 0 {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.imported[shard] = periodOf(stamp)
	}
}

// noteRecords takes periods as they are in the keys.
func (v *volumes) noteRecords(shard uint32, first, last period, bytes uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	of := shardPeriod{shard, first & statePeriods}
	h := v.histories[of]
	v.histories[of] = extent{min(cmp.Or(h.first, first), first), max(h.last, last), h.bytes + bytes}
}

func (v *volumes) noteOpened(db *pebble.DB) {
	levels, _ := db.SSTables() // Only its options can make it fail.
	for _, table := range slices.Concat(levels...) {
		first, begins := storedPeriod(table.Smallest.UserKey)
		if last, ends := storedPeriod(table.Largest.UserKey); begins && ends {
			v.noteRecords(shardOf(table.Smallest.UserKey), first, last, table.Size)
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.replayed = nil
}

// tableEnd is later than the usual one among the earlier periods of a thin or an imported history.
func (v *volumes) tableEnd(key []byte) []byte {
	p, isRecord := storedPeriod(key)
	if !isRecord {
		return tableEnd(key)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	shard, end := shardOf(key), p+1
	share := func(length, until period) { end = max(end, min(p-p%length+length, until)) }
	if v.replayed != nil {
		if v.replayed[shard]++; v.replayed[shard] > replayedAlone {
			share(longestVolume, everyPeriod)
		}
	}
	h := v.histories[shardPeriod{shard, p & statePeriods}]
	share(h.length(), h.last)
	share(longestVolume, v.imported[shard]|p&statePeriods)
	return binary.BigEndian.AppendUint32(slices.Clone(key[:prefixBytes]), uint32(end))
}
