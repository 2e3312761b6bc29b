package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store/rawfile"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Lend passes send every record in a range that this disk can read, for a survivor to check against its own copy.
// A key can come more than once, and the database's own value comes last. Only a nil result says that there is no more.
func (v *View) Lend(ctx context.Context, m *netmap.Map, lower, upper []byte, send func(*savepb.Pairs) error) error {
	if err := v.checkRange(lower, upper); err != nil {
		return err
	}
	s, span := v.shard.store, Rot{v.shard.number, lower, upper}
	paths, _, err := s.folder.listAsides(m)
	if err != nil {
		return err
	}
	// The asker must see that a long search goes on.
	signOfLife := rate.Sometimes{Interval: time.Second}
	for _, path := range paths {
		err := s.lendFile(ctx, path, span, send)
		signOfLife.Do(func() { err = cmp.Or(send(new(savepb.Pairs)), err) })
		if err = cmp.Or(ctx.Err(), err); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := v.Range(lower, upper, send); !errors.Is(err, ErrRotten) {
		return err
	}
	return s.lendTables(ctx, span, send)
}

// lendTables goes past bad blocks and gaps, as Pebble cannot. It fails if a compaction replaces a table meanwhile.
func (s *Store) lendTables(ctx context.Context, span Rot, send func(*savepb.Pairs) error) error {
	if err := s.db.Flush(); err != nil {
		return err
	}
	tables, err := s.tablesIn(span.Lower, span.Upper)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.LargestSeqNum, b.LargestSeqNum) })
	for i := 0; err == nil && i < len(tables); i++ {
		err = s.lendFile(ctx, s.pathOf(tables[i]), span, send)
	}
	return err
}

func (s *Store) lendFile(ctx context.Context, path string, span Rot, send func(*savepb.Pairs) error) error {
	out := pieces{send: send}
	// The index of a sound table can show that the rest need not be read.
	if s.scanTable(path, span.Lower, span.Upper, func(_, _ []byte) error { return fs.ErrExist }) == nil {
		return nil
	}
	err := s.readFile(path, func(w rawfile.Write) error {
		if w.Op == rawfile.Set && (span.spans(w.Key) || bytes.Equal(span.Lower, w.Key)) && isIntact(w.Value) {
			return out.add(w.Key, w.Value)
		}
		return ctx.Err()
	})
	if err != nil || out.bytes == 0 {
		return err
	}
	return out.flush()
}

// isIntact reports whether a value is a record, and one that no purge has blanked.
func isIntact(value []byte) bool {
	record, _, err := decodeRecord(value)
	return err == nil && !blanked(record)
}
