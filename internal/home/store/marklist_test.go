package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

func longName(i int) string { return fmt.Sprintf("dm/%0200d", i) }

// listOfExpired has the marks of channels whose one message has expired, and which so need no record.
func listOfExpired(s *seat, channels int) *MarkList {
	list := s.NewMarkList()
	last := apply.Mark{ID: chain.NewID(stampOf(1), s.number, 0, 1)}
	for first := 0; first < channels; first += MarksPerPage {
		var page []*savepb.Mark
		for i := first; i < min(first+MarksPerPage, channels); i++ {
			page = append(page, channel{head: last, gone: last}.mark(longName(i)))
		}
		ok(list.Add(page))
	}
	return list
}

// atLastPage calls then when all of some marks have been taken.
func atLastPage(marks replica.MarkPages, then func()) replica.MarkPages {
	return func(take func([]*savepb.Mark) error) error {
		defer then()
		return marks(take)
	}
}

// The heap is shared, so this test runs by itself.
func TestAReceiverAndAMenderHoldNoListOfMarks(t *testing.T) {
	const channels, slack = 20_000, 2 << 20
	s := open(t, vfs.Default, t.TempDir())
	before := liveHeap()
	wantAtMost := func(step string, bytes int) func() {
		return func() {
			if held := liveHeap() - before; held > bytes {
				t.Errorf("%s holds %d bytes for %d channels, want at most %d", step, held, channels, bytes)
			}
		}
	}
	list := listOfExpired(s, channels)
	defer list.Close()
	ok(s.CheckStaged(atLastPage(list.Pages, wantAtMost("the check", slack))))
	manifest := &replica.Manifest{Progress: &savepb.Progress{}, MarkBytes: list.Bytes()}
	manifest.Marks = atLastPage(list.Pages, wantAtMost("the batch", list.Bytes()+slack))
	must(s.Rebuild(&replica.Write{Rebuild: &replica.Rebuild{Manifest: manifest}, Hard: &savepb.Hard{BaseIndex: 1, BaseTerm: 1}}))
	if head := must(s.Head(longName(channels - 1))); head.ID.Seq() != 1 {
		t.Errorf("the last channel's head is %v", head.ID)
	}

	ok(s.store.db.Flush())
	before = liveHeap()
	ok(s.Mend(t.Context(), s.NoKeys(), func(uint32, Rot, func(*savepb.Pairs) error) (replica.MarkPages, error) {
		return atLastPage(list.Pages, wantAtMost("the mending", slack)), nil
	}))
}

func TestAMendingFindsTheOtherSeatBehindOnAnyPage(t *testing.T) {
	t.Parallel()
	s, names := open(t, vfs.NewMem(), "/data"), []string{"a", "b", "c", "d", "e"}
	s.applySends(slowStamp(1), names...)
	view := must(s.View())
	defer view.Close()
	all := must(view.Marks())
	for missing := range len(all) + 1 {
		theirs := slices.Delete(slices.Clone(all), missing, min(missing+1, len(all)))
		list := s.NewMarkList()
		for page := range slices.Chunk(theirs, 2) {
			ok(list.Add(page))
		}
		if err := s.adoptGone(list.Pages); (err == nil) != (missing == len(all)) {
			t.Errorf("without mark %d of %d: %v", missing, len(all), err)
		}
	}
}

func TestAGarbledListOfMarksMovesNoHead(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	list := listOfExpired(s, MarksPerPage+1)
	list.scratch.unwritten[len(list.scratch.unwritten)-1] ^= 1
	err := s.Advance(&replica.Manifest{Progress: &savepb.Progress{Index: 1}, Marks: list.Pages}, &savepb.Hard{BaseIndex: 1})
	if _, _, getErr := s.store.db.Get(s.channelKey(longName(0))); !errors.Is(err, errGarbledScratch) || !errors.Is(getErr, pebble.ErrNotFound) {
		t.Errorf("the snapshot ended with %v, and a read of its first head with %v", err, getErr)
	}
}
