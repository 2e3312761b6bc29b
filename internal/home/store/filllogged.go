package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store/rawfile"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// FillFromLogs makes records again from the applied entries that the database or a folder of damaged data still has.
// A log also has attempts that failed, so a hole is filled only as a whole, if its hashes then lead to what follows it.
func (s *Shard) FillFromLogs(ctx context.Context, m *netmap.Map, holes []Hole) (left []Hole, err error) {
	if len(holes) == 0 {
		return nil, nil
	}
	r := &remaking{Shard: s, wanted: setOf(holes), records: map[string]chain.Record{}}
	lower, upper := s.bounds(kindLog)
	err = s.store.scan(s.store.db, lower, upper, func(_, value []byte) (bool, error) { return true, cmp.Or(r.takeEntry(value), ctx.Err()) })
	for _, path := range s.store.folder.asideFiles(m) {
		failure := s.store.readFile(path, func(w rawfile.Write) error {
			if w.Op != rawfile.Set || !s.gathers(w.Key) || w.Key[0] != kindLog {
				return ctx.Err()
			}
			return r.takeEntry(w.Value)
		})
		if !errors.Is(failure, fs.ErrNotExist) {
			err = cmp.Or(err, failure)
		}
	}
	for _, h := range holes {
		filled := false
		if err == nil {
			filled, err = r.fillWhole(h)
		}
		if !filled {
			left = append(left, h)
		}
	}
	return left, err
}

// remaking has, by their keys, the records that logged sends would make in some holes.
type remaking struct {
	*Shard
	wanted  holeSet
	records map[string]chain.Record
}

// takeEntry gives each send the IDs that its send key has. The first attempt under a key is the one that was saved.
func (r *remaking) takeEntry(value []byte) error {
	for channel, record := range apply.LoggedRecords(value[min(len(value), 8):]) {
		if r.wanted[channel] == nil {
			continue
		}
		ids, err := r.store.get(r.store.db, r.nameKey(apply.NameOfRecord(channel, record)))
		if err != nil && !errors.Is(err, ErrRotten) {
			return err
		}
		for raw := range slices.Chunk(ids, idBytes) {
			id := chain.IDFromBytes(raw)
			if key := r.keyOf(channel, id); r.wanted.has(r.number, key) && r.records[string(key)] == nil {
				r.records[string(key)] = chain.AppendWithID(nil, record, id)
			}
		}
	}
	return nil
}

func (r *remaking) fillWhole(h Hole) (bool, error) {
	last, lastErr := r.markAt(h.name, h.first-1)
	next, nextMark, err := r.following(h)
	if err = cmp.Or(lastErr, err); errors.Is(err, ErrRotten) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	values := map[string][]byte{}
	for seq := h.first; seq <= h.through; seq++ {
		key := string(r.recordKey(h.period, h.name, seq))
		record := r.records[key]
		if record == nil {
			return false, nil
		}
		last = apply.Mark{ID: record.ID(), Hash: record.Extend(last.Hash)}
		values[key] = slices.Concat(last.Hash[:], record)
	}
	if !leadsTo(last, next, nextMark) {
		return false, nil
	}
	return true, r.repair(func(batch *pebble.Batch) error {
		for key, value := range values {
			_ = batch.Set([]byte(key), value, nil)
		}
		return nil
	})
}
