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

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store/blank"
	"github.com/shardline/shardline/internal/home/store/rawfile"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// wholeKind follows a shard's prefix in the range by which a survivor asks for every key of one kind.
// No record lies there, so a seat of 0.8.3 or earlier answers that it has nothing.
const wholeKind = 0xff

// borrowKind visits all that a source can read of one kind of key. Of each record it gets only the mark.
func (s *Shard) borrowKind(from Fetch, kind byte, visit func(key, value []byte) error) error {
	lower, wanted := append(prefix(kindRecord, s.number, 2), wholeKind, kind), prefix(kind, s.number, 0)
	return borrowPairs(from, Rot{s.number, lower, append(slices.Clone(lower), 0)}, func(key, value []byte) error {
		if !bytes.HasPrefix(key, wanted) {
			return nil
		}
		return visit(key, value)
	})
}

func borrowPairs(from Fetch, span Rot, visit func(key, value []byte) error) error {
	_, err := from(0, span, func(pairs *savepb.Pairs) (err error) {
		for i := 0; err == nil && i < min(len(pairs.GetKeys()), len(pairs.GetValues())); i++ {
			err = visit(pairs.Keys[i], pairs.Values[i])
		}
		return err
	})
	return err
}

// loan is the answer to one request.
type loan struct {
	*Store
	span      Rot
	onlyMarks bool
	out       pieces
}

func (s *Shard) newLoan(span Rot, send func(*savepb.Pairs) error) *loan {
	l := &loan{Store: s.store, span: span, out: pieces{send: send}}
	if asked := span.Lower[prefixBytes:]; len(asked) == 2 && asked[0] == wholeKind {
		l.span.Lower, l.span.Upper = s.bounds(asked[1])
		l.onlyMarks = true
	}
	return l
}

// Lend passes send every pair in a range that this disk can read, for a survivor to check against its own copy.
// A key can come more than once, and the database's own value comes last. Only a nil result says that there is no more.
func (v *View) Lend(ctx context.Context, m *netmap.Map, lower, upper []byte, send func(*savepb.Pairs) error) error {
	if err := v.checkRange(lower, upper); err != nil {
		return err
	}
	l := v.shard.newLoan(Rot{v.shard.number, lower, upper}, send)
	paths, _, err := l.folder.listAsides(m)
	if err = cmp.Or(err, l.addAsides(ctx, paths)); err != nil {
		return err
	}
	err = l.scan(v.moment, l.span.Lower, l.span.Upper, func(key, value []byte) (bool, error) { return true, l.add(key, value) })
	if errors.Is(err, ErrRotten) {
		err = l.addTables(ctx)
	}
	return cmp.Or(err, l.out.flush())
}

// lenderOf has some files of this bridge's own damaged data answer as another seat does.
func (s *Shard) lenderOf(ctx context.Context, paths []string) Fetch {
	return func(_ uint32, span Rot, take func(*savepb.Pairs) error) (replica.MarkPages, error) {
		l := s.newLoan(span, take)
		return nil, cmp.Or(l.addAsides(ctx, paths), l.out.flush())
	}
}

func (l *loan) addAsides(ctx context.Context, paths []string) error {
	// The asker must see that a long search goes on.
	signOfLife := rate.Sometimes{Interval: time.Second}
	for _, path := range paths {
		err := l.addFile(ctx, path)
		signOfLife.Do(func() { err = cmp.Or(l.out.send(new(savepb.Pairs)), err) })
		if err = cmp.Or(ctx.Err(), err); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// addTables goes past bad blocks and gaps, as Pebble cannot. It fails if a compaction replaces a table meanwhile.
func (l *loan) addTables(ctx context.Context) error {
	if err := l.db.Flush(); err != nil {
		return err
	}
	tables, err := l.tablesIn(l.span.Lower, l.span.Upper)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.LargestSeqNum, b.LargestSeqNum) })
	for i := 0; err == nil && i < len(tables); i++ {
		err = l.addFile(ctx, l.pathOf(tables[i]))
	}
	return err
}

func (l *loan) addFile(ctx context.Context, path string) error {
	// The index of a sound table can show that the rest need not be read.
	if l.scanTable(path, l.span.Lower, l.span.Upper, func(_, _ []byte) error { return fs.ErrExist }) == nil {
		return nil
	}
	return l.readFile(path, func(w rawfile.Write) error {
		inSpan := l.span.spans(w.Key) || bytes.Equal(l.span.Lower, w.Key)
		if inSpan && (w.Op == rawfile.Set || w.Op == rawfile.Merge) && (!l.span.HasRecords() || isIntact(w.Value)) {
			if w.Key[0] == kindLog {
				// The borrower may be of an earlier release, and needs no tag.
				blank.ClearTags(w.Value)
			}
			return l.add(w.Key, w.Value)
		}
		return ctx.Err()
	})
}

func (l *loan) add(key, value []byte) error {
	if !l.onlyMarks || !l.span.HasRecords() {
		return l.out.add(key, value)
	}
	// A lost record's ID is made up.
	if record, mark, err := decodeRecord(value); err == nil && !record.Lost() {
		return l.out.add(key, encodeMark(mark))
	}
	return nil
}

// isIntact reports whether a value is a record, and one that no purge has blanked.
func isIntact(value []byte) bool {
	record, _, err := decodeRecord(value)
	return err == nil && !blanked(record)
}
