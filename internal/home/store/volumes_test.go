package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// refilledWithPeriods returns a seat that has been sent one post for each of so many periods, and the first of those.
func refilledWithPeriods(t *testing.T, files vfs.FS, periods period) (*seat, period) {
	leader, refilled, first := open(t, vfs.NewMem(), "/data"), open(t, files, "/data"), periodOf(stampOf(0))+1
	for p := first; p < first+periods; p++ {
		leader.applySends(p.start(), "club")
	}
	view := must(leader.View())
	defer view.Close()
	marks := must(leader.BeginRefill(func(name string, run chain.Run) error { return refilled.Stage(0, name, run) }).Finish(view))
	ok(refilled.Advance(&replica.Manifest{Progress: view.Progress, Marks: replica.OnePage(marks)}, &savepb.Hard{BaseIndex: view.Progress.Index}))
	refilled.last = leader.last
	return refilled, first
}

func (s *seat) recordTables() int { return len(must(s.store.tablesIn(s.bounds(kindRecord)))) }

func TestARefilledThinHistorySharesTablesAndStillExpiresFromTheDisk(t *testing.T) {
	t.Parallel()
	const periods = 600
	s, first := refilledWithPeriods(t, vfs.NewMem(), periods)
	lower, upper := s.bounds(kindRecord)
	if ok(s.store.db.Compact(t.Context(), lower, upper, false)); s.recordTables() > 6 {
		t.Errorf("the records are in %d tables", s.recordTables())
	}
	if must(s.WriteSpare(t.Context())); len(must(s.store.folder.fs.List(s.store.sparePath(s.number, "")))) > 20 {
		t.Error("a spare still has a table for each period")
	}
	ok(s.DropSpare())
	s.purge()
	for _, expired := range []period{300, 301, 500} {
		s.cutoff = (first + expired).start()
		s.applySends((first + periods + expired).start(), "other")
		s.expire()
		s.purge()
		s.awaitNoExpiredText(t)
		if kept := must(s.Page("club", uint64(expired), periods)); kept.Len() != int(periods-expired) {
			t.Errorf("%d messages are left", kept.Len())
		}
	}
}

func TestAStartAfterARefillWritesFewTablesAndKeepsThemShared(t *testing.T) {
	t.Parallel()
	files := vfs.NewCrashableMem()
	s, _ := refilledWithPeriods(t, files, 600)
	ok(s.store.Sync())
	after := open(t, files.CrashClone(vfs.CrashCloneCfg{}), "/data")
	if after.recordTables() > 10 {
		t.Errorf("the start has written %d tables", after.recordTables())
	}
	lower, upper := after.bounds(kindRecord)
	if ok(after.store.db.Compact(t.Context(), lower, upper, false)); after.recordTables() > 10 {
		t.Errorf("a compaction has written %d tables", after.recordTables())
	}
	after.wantSameMessages(t, s)
}

func TestOnlyALongAndThinHistorySharesTables(t *testing.T) {
	for h, want := range map[extent]period{
		{}:                        1,
		{1, longHistory - 1, 100}: 1,
		{1, 100, 100}:             longestVolume,
		{1, 100, 100 << 17}:       4,
		{1, 100, 100 << 20}:       1,
	} {
		if h.length() != want {
			t.Errorf("%+v has volumes of %d periods", h, h.length())
		}
	}
}
