package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// stepCounter counts the keys that its iterators come to.
type stepCounter struct {
	reader
	steps int
}

func (c *stepCounter) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	options.SkipPoint = func([]byte) bool { c.steps++; return false }
	return c.reader.NewIter(options)
}

func TestAnOldRecordIsFoundWithoutPassingEveryLaterPeriod(t *testing.T) {
	t.Parallel()
	const records = 1000
	s, index := open(t, vfs.NewMem(), "/data"), uint64(0)
	for seq := range uint64(records) {
		// Some periods have several records, and some have none.
		index += 1 + seq%11
		s.applySends(slowStamp(index), "club")
	}
	for first := uint64(1); first <= records; first++ {
		from, next, through := &stepCounter{reader: s.store.db}, first, min(first+2, records)
		ok(s.scanRecords(from, "club", first, through, func(value []byte) (bool, error) {
			_, mark, err := decodeRecord(value)
			if mark.ID.Seq() != next {
				t.Fatalf("seq %d came in place of %d", mark.ID.Seq(), next)
			}
			next++
			return true, err
		}))
		if next != through+1 || from.steps == 0 || from.steps > 100 {
			t.Fatalf("reading seq %d to %d ended before %d, and took %d steps", first, through, next, from.steps)
		}
	}
}
