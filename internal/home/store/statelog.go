package store

import (
	"bytes"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A state log is stored as a channel is, but retention does not reach it. So its records and send keys
// sort after those of all channels, where no sweep meets them, and the purge of an old value rewrites no post.
const (
	statePeriods     period = 1 << 30
	stateNamesPrefix        = "\xff\xff\xff\xff"
)

// in returns the period as the keys of a log's records have it.
func (p period) in(log string) period {
	if wire.IsStateLog(log) {
		return p | statePeriods
	}
	return p
}

// noteStateLog has the index look at a log, if that is a state log. The state must stand still.
func (s *Shard) noteStateLog(name string) {
	if wire.IsStateLog(name) {
		s.unindexed[strings.Clone(name)] = true
	}
}

// indexing lets in one change of the index at a time. It comes before changing.
type indexing struct {
	sync.Mutex
	// surveyed is the generation of the index for which every state log has been noted.
	surveyed uint64
	// expired is how far the entries of channels with a cutoff of their own have been removed, in the generation expiredIn.
	expired   expiry.Cutoff
	expiredIn uint64
}

// reindexIfIn has the index built afresh after a mending, which may have given replaced values their text back.
func (s *Shard) reindexIfIn(rot Rot) error {
	if bytes.Compare(rot.Upper, s.periodKey(statePeriods, 0)) <= 0 {
		return nil
	}
	return s.dropIndex()
}

func (s *Shard) dropIndex() error {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.clearIndex()
}

// clearIndex needs the state to stand still.
func (s *Shard) clearIndex() error {
	batch := s.store.db.NewBatch()
	defer batch.Close()
	s.clear(batch, kindIndex)
	return s.commitState(batch, pebble.NoSync)
}
