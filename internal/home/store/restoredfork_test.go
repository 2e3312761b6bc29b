package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// restoredLoss is forced from a copy with #1 to #5. A rollback had lost #3 to #5, and others had taken their numbers.
func restoredLoss(t *testing.T, force *replica.Rebuild) *seat {
	s := open(t, vfs.NewMem(), "/data")
	for range 5 {
		s.saveInTerm()
	}
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, BaseIndex: s.last + 1, BaseTerm: 2}, Rebuild: force}))
	return s
}

func afterCursor(seq uint64, at chain.Stamp) *wire.Query {
	return &wire.Query{After: &wire.Cursor{Seq: seq, TimeMs: at.UnixMilli()}}
}

func TestARestoreOfWhatARollbackLostResetsAReaderToTheFork(t *testing.T) {
	forked, later := stampOf(3)-1, stampOf(100)
	s := restoredLoss(t, &replica.Rebuild{Found: true, Forked: forked, Replaced: stampOf(50)})
	for name, c := range map[string]struct {
		query *wire.Query
		want  string
	}{
		"a cursor past the copy's head":  {afterCursor(6, later), "reset to 2"},
		"a cursor before it":             {afterCursor(4, later), "reset to 2"},
		"an ID":                          {after(chain.NewID(later, 7, 0, 6)), "reset to 2"},
		"another shard's ID":             {after(chain.NewID(later, 8, 0, 6)), "reset to 2"},
		"a cursor that the copy has":     {afterCursor(4, stampOf(4)), "4"},
		"one that followed the copy's 5": {afterCursor(6, stampOf(6)), "reset to 5"},
	} {
		if got := s.locate(t, c.query); got != c.want {
			t.Errorf("%s gets %q, not %q", name, got, c.want)
		}
	}
	view := must(s.View())
	defer view.Close()
	if got := must(view.sharedWith(&wire.TailPlace{Stamp: uint64(later)})); got != forked {
		t.Errorf("a tail goes back to %d, not %d", got, forked)
	}
}

func TestARestoreThatNobodyRemembersResetsWhoeverIsAheadToTheStart(t *testing.T) {
	s := restoredLoss(t, &replica.Rebuild{Found: true, Replaced: stampOf(6)})
	if got := s.locate(t, afterCursor(6, stampOf(100))); got != "reset to 0" {
		t.Errorf("a reader that is ahead gets %q", got)
	}
	if got := s.locate(t, afterCursor(4, stampOf(4))); got != "4" {
		t.Errorf("a reader whose place the copy has gets %q", got)
	}
}
