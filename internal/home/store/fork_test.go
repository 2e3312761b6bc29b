package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// elect has a new term begin with Raft's empty entry.
func (s *seat) elect() {
	entries := []*raftpb.Entry{{Term: new(s.progress.Term + 1), Index: new(s.last + 1)}}
	ok(s.Write([]*replica.Write{{Entries: entries, Sync: true}}))
	must(s.Apply(replica.Apply{Epoch: s.epoch, Entries: entries}))
}

func (s *seat) saveInTerm() {
	s.commit(s.entry(max(s.progress.Term, 1), s.last+1, "club", fmt.Sprint(s.last), nil))
}

// rolledBack has club #1 to #3 in entries 1 to 3, and #4 and #5 in entries 5 and 6 of the next term.
// Lost messages have the time of entry 4.
func rolledBack(t *testing.T, files vfs.FS) *seat {
	s := open(t, files, "/data")
	for i := range 5 {
		if i == 3 {
			s.elect()
		}
		s.saveInTerm()
	}
	return s
}

func (s *seat) locate(t *testing.T, query *wire.Query) string {
	view := must(s.View())
	defer view.Close()
	query.Channel = "club"
	span := must(view.Spans([]*wire.Query{query}))[0]
	for _, cursor := range []*wire.Cursor{span.After, span.ResetTo} {
		if cursor.GetSeq() > 0 && cursor.TimeMs == 0 {
			t.Errorf("%v has a cursor without its time", span)
		}
	}
	if span.ResetTo != nil {
		if span.After.Seq != max(span.ResetTo.Seq, span.ExpiredThrough) {
			t.Errorf("%v does not go on from its reset", span)
		}
		return fmt.Sprint("reset to ", span.ResetTo.Seq)
	}
	return fmt.Sprint(span.After.Seq)
}

func after(id chain.ID) *wire.Query { return &wire.Query{AfterId: id[:]} }

func TestACursorThatARollbackLeftBehindIsResetToTheStart(t *testing.T) {
	s, lostMs := rolledBack(t, vfs.NewMem()), stampOf(4).UnixMilli()
	for name, c := range map[string]struct {
		cursor *wire.Cursor
		want   string
	}{
		"on the chain":                      {&wire.Cursor{Seq: 4, TimeMs: stampOf(5).UnixMilli()}, "4"},
		"ahead":                             {&wire.Cursor{Seq: 9, TimeMs: lostMs}, "reset to 0"},
		"level":                             {&wire.Cursor{Seq: 5, TimeMs: lostMs}, "reset to 0"},
		"overtaken":                         {&wire.Cursor{Seq: 4, TimeMs: lostMs}, "reset to 0"},
		"of the last kept millisecond":      {&wire.Cursor{Seq: 4, TimeMs: stampOf(3).UnixMilli()}, "reset to 0"},
		"ahead, with no time":               {&wire.Cursor{Seq: 9}, "reset to 0"},
		"with clocks that went back":        {&wire.Cursor{Seq: 5, TimeMs: stampOf(99).UnixMilli()}, "reset to 0"},
		"ahead, with clocks that went back": {&wire.Cursor{Seq: 9, TimeMs: stampOf(99).UnixMilli()}, "reset to 0"},
		"with no time, it must stand":       {&wire.Cursor{Seq: 4}, "4"},
	} {
		if got := s.locate(t, &wire.Query{After: c.cursor}); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestOnlyTheIDOfALostMessageIsReset(t *testing.T) {
	s := rolledBack(t, vfs.NewMem())
	lost := stampOf(4)
	for name, c := range map[string]struct {
		id   chain.ID
		want string
	}{
		"lost":                             {chain.NewID(lost, 7, 0, 8), "reset to 0"},
		"lost from another channel":        {chain.NewID(lost, 7, 0, 1), "reset to 0"},
		"the first that can be lost":       {chain.NewID(stampOf(3)+2, 7, 0, 4), "reset to 0"},
		"the last that was kept":           {chain.NewID(stampOf(3)+1, 7, 0, 3), "3"},
		"the first of the new term":        {chain.NewID(stampOf(5)+1, 7, 0, 4), "4"},
		"of no channel":                    {chain.NewID(stampOf(5)+2, 7, 0, 99), "reset to 0"},
		"of another home":                  {chain.NewID(lost, 6, 0, 8), "3"},
		"of an epoch yet to come":          {chain.NewID(lost, 7, 1, 8), "3"},
		"made from a time":                 {chain.NewID(lost, 7, 0, 0), "3"},
		"made from a time to come":         {chain.NewID(stampOf(99), 7, 0, 0), "5"},
		"lost, with clocks that went back": {chain.NewID(stampOf(99), 7, 0, 8), "reset to 0"},
		"the newest":                       {chain.NewID(stampOf(6)+1, 7, 0, 5), "5"},
	} {
		if got := s.locate(t, after(c.id)); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
	s.elect()
	if got := s.locate(t, after(chain.NewID(stampOf(7), 7, 0, 6))); got != "reset to 0" {
		t.Errorf("before the new term has stamped anything: got %s", got)
	}
}

func TestATermThatBeginsBehindTheLogsTimeLosesNoMessage(t *testing.T) {
	s := rolledBack(t, vfs.NewMem())
	s.elect()
	entry := s.entry(s.progress.Term, s.last+1, "club", "behind", nil)
	var batch savepb.Batch
	ok(batch.UnmarshalVTUnsafe(entry.Data))
	batch.Stamp = s.progress.Stamp
	entry.Data = savepb.Encode(&batch)
	id := s.commit(entry).ID
	for _, when := range []string{"at once", "after a later stamp"} {
		if got := s.locate(t, after(id)); got != "6" {
			t.Errorf("%s: got %s", when, got)
		}
		s.saveInTerm()
	}
}

func TestALostCursorIsResetThoughRetentionHasPassedIt(t *testing.T) {
	s := rolledBack(t, vfs.NewMem())
	s.cutoff = stampOf(s.last + 1)
	s.saveInTerm()
	s.sweep()
	for index, want := range map[uint64]string{4: "reset to 0", 5: "5"} {
		if got := s.locate(t, &wire.Query{After: &wire.Cursor{Seq: 4, TimeMs: stampOf(index).UnixMilli()}}); got != want {
			t.Errorf("with the time of entry %d: got %s, want %s", index, got, want)
		}
	}
}

func TestGapsOutlastARestartAndComeWithASnapshot(t *testing.T) {
	files := vfs.NewCrashableMem()
	leader, refilled := rolledBack(t, files), open(t, vfs.NewMem(), "/data")
	view := must(leader.View())
	defer view.Close()
	marks := must(must(leader.Refill(nil, func(channel string, run chain.Run) error { return refilled.Stage(0, channel, run) })).Finish(view))
	must(refilled.Rebuild(&replica.Write{
		Hard:    &savepb.Hard{BaseIndex: view.Progress.Index, BaseTerm: view.Progress.Term},
		Rebuild: &replica.Rebuild{Manifest: &replica.Manifest{Progress: view.Progress, Marks: replica.OnePage(marks)}},
	}))
	ok(leader.store.Sync())
	restarted := open(t, files.CrashClone(vfs.CrashCloneCfg{}), "/data")
	for name, s := range map[string]*seat{"refilled": refilled, "restarted": restarted} {
		s.elect()
		s.saveInTerm()
		if got := s.locate(t, after(chain.NewID(stampOf(4), 7, 0, 8))); got != "reset to 0" {
			t.Errorf("%s: got %s", name, got)
		}
	}
}

func TestGapsOfFormatOneAreRead(t *testing.T) {
	const stored = "\x00\x00\x00\x00\x00\x00\x01\x02" + "\x00\x00\x00\x00\x00\x00\x03\x04" +
		"\x00\x00\x00\x00\x00\x00\x05\x06" + "\xff\xff\xff\xff\xff\xff\xff\xff"
	gaps, err := decodeGaps([]byte(stored))
	if err != nil || len(gaps) != 2 || gaps[0].After != 0x102 || gaps[0].Until != 0x304 || gaps[1].After != 0x506 || !gaps.Open() {
		t.Errorf("got %v, %v", gaps, err)
	}
}

func asOf(stamp chain.Stamp) *wire.Query {
	before := chain.NewID(stamp, 0, 0, 0)
	return &wire.Query{Channel: "club", BeforeId: before[:], Newest: true, Limit: new(uint64(0))}
}

func TestAStartAsOfATimeIsToldOfWhatHasExpiredSince(t *testing.T) {
	s := rolledBack(t, vfs.NewMem())
	s.cutoff = stampOf(4)
	s.saveInTerm()
	s.sweep()
	view := must(s.View())
	defer view.Close()
	for index, want := range map[uint64]uint64{2: 3, 3: 3, 4: 0, 6: 0} {
		if span := must(view.Spans([]*wire.Query{asOf(stampOf(index))}))[0]; span.ExpiredThrough != want {
			t.Errorf("as of entry %d: %v", index, span)
		}
	}
}

func TestAGuessedStartGoesBackPastWhatTheLastTermMayNotHaveCommitted(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.commit(slowEntry(1, "club", 0))
	s.commit(slowEntry(2, "club", 0))
	s.elect()
	later := slowEntry(4, "club", 0)
	later.Term = new(s.progress.Term)
	s.commit(later)
	const minute = chain.Stamp(60_000 << 16)
	for at, want := range map[chain.Stamp]string{slowStamp(2) - minute: "1", slowStamp(3): "1", slowStamp(4) + minute: "3"} {
		query := asOf(at)
		query.BeforeIsGuess = true
		if got := s.locate(t, query); got != want {
			t.Errorf("at %v: got %s, want %s", at.Time(), got, want)
		}
	}
}

// Each of these places can also be a sound reader's after a power cut. See journal/bugs/K6.md.
func TestAPlaceThatNamesNoLostMessageOfTheShardIsNotReset(t *testing.T) {
	s := rolledBack(t, vfs.NewMem())
	for name, id := range map[string]chain.ID{
		"after a time": chain.NewID(stampOf(4), 0, 0, 0),
		"after an ID that another home still has": chain.NewID(stampOf(4), 6, 0, 8),
	} {
		t.Run(name, func(t *testing.T) {
			if got := s.locate(t, after(id)); strings.HasPrefix(got, "reset") {
				t.Errorf("it got a %s", got)
			}
		})
	}
}
