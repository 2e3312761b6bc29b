package store

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble takes a damaged manifest or write-ahead log for one that a crash cut short, and still replays the
// later logs. So batches can go missing from the middle, behind a state that looks current.
//
// Each batch therefore deletes the baton that its writer's last batch left, and leaves the next. Where any
// are missing, the baton before them is still there. A digest of the heads would miss a channel that went on.

// writer is one of the two lines of batches that each shard has.
type writer byte

const (
	logWriter writer = iota
	stateWriter
	writers
)

// part is what all users of one shard's keys share.
type part struct {
	// changing is held for any change of the state.
	changing sync.Mutex
	// logging keeps a purge of the log from bringing back an entry that a Write replaces. It comes before changing.
	logging sync.Mutex
	// sparing keeps a purge out of a spare that is being dropped or taken back. It guards sparePurge, which goes with the spare.
	sparing    sync.Mutex
	sparePurge *sparePurge
	// batons are the numbers that were left last, or zero during a migration.
	batons [writers]uint64
	// lastPlace is that of the latest tombstone, or zero until one is added.
	lastPlace  Place
	placeSweep placeSweep
	// clearings counts the times that all its messages have been deleted.
	clearings atomic.Uint64
	// cuts are the ranges that have been cut out and not mended. The list is replaced, never changed.
	cuts atomic.Pointer[[]Rot]
	// swap is closed once the latest mending has put its range in place. It is nil before the first.
	swap atomic.Pointer[chan struct{}]

	recounts recounts
	traces   sharedTraces
}

func batonKey(shard uint32, w writer, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(prefix(kindBaton, shard, 9), byte(w)), number)
}

// pass commits a batch with the writer's next baton.
func (s *Shard) pass(w writer, batch *pebble.Batch, options *pebble.WriteOptions) error {
	if number := &s.batons[w]; *number > 0 {
		// Each key is set once, so the pair cancels in the next flush.
		_ = batch.SingleDelete(batonKey(s.number, w, *number), nil)
		*number++
		_ = batch.Set(batonKey(s.number, w, *number), nil, nil)
	}
	return batch.Commit(options)
}

// putFirstBatons covers every shard, so that the loss of a seat's very first batches shows too.
func (s *Store) putFirstBatons(batch *pebble.Batch) {
	for shard := range uint32(len(s.parts)) {
		for w := range writers {
			_ = batch.Set(batonKey(shard, w, 1), nil, nil)
		}
	}
}

// takeBatons checks that each writer has exactly one.
func (s *Store) takeBatons() error {
	found := 0
	err := s.scan(s.db, []byte{kindBaton}, []byte{kindBaton + 1}, func(key, _ []byte) (bool, error) {
		shard, w := found/int(writers), writer(found%int(writers))
		name, ok := bytes.CutPrefix(key, append(prefix(kindBaton, uint32(shard), 1), byte(w)))
		if !ok || len(name) != 8 || shard == len(s.parts) {
			return false, damaged("some writes of shard %d are lost, and later ones are not", shardOf(key))
		}
		s.parts[shard].batons[w] = binary.BigEndian.Uint64(name)
		found++
		return true, nil
	})
	if err == nil && found != len(s.parts)*int(writers) {
		return damaged("some writes are lost, and later ones are not")
	}
	return err
}
