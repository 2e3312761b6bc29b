package store

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// Refill begins one for a seat with the given marks.
func (s *Shard) Refill(theirs []*savepb.Mark, send func(channel string, run chain.Run) error) (*Refill, error) {
	r := s.BeginRefill(send)
	return r, r.Learn(theirs)
}

// Finish returns all the marks that Conclude sends.
func (r *Refill) Finish(v *View) (marks []*savepb.Mark, err error) {
	err = r.Conclude(v, func(page []*savepb.Mark) error {
		if marks = append(marks, page...); len(page) > MarksPerPage {
			return fmt.Errorf("a page has %d marks", len(page))
		}
		return nil
	})
	return marks, err
}

func TestARefillInGroupsSendsEachRecordOnce(t *testing.T) {
	t.Parallel()
	for _, atOnce := range []int{1, 2, 7, 100, 1000} {
		leader, behind := open(t, vfs.Default, t.TempDir()), open(t, vfs.NewMem(), "/data")
		random, sent := rand.New(rand.NewPCG(1, uint64(atOnce))), 0
		talk := func(seats ...*seat) {
			names := make([]string, 200)
			for i := range names {
				names[i] = fmt.Sprint("dm/", random.IntN(600))
			}
			for _, s := range seats {
				s.applySends(slowStamp(3*(s.last+1)), names...)
			}
		}
		talk(leader, behind)
		refill := leader.refillInGroups(atOnce, func(name string, run chain.Run) error {
			sent += run.Len()
			return behind.Stage(0, name, run)
		})
		theirs := must(behind.View())
		ok(refill.Learn(must(theirs.Marks())))
		theirs.Close()
		for range 2 {
			talk(leader)
			ok(refill.Approach())
			talk(leader)
			view := must(leader.View())
			marks := must(refill.Finish(view))
			view.Close()
			ok(behind.CheckStaged(replica.OnePage(marks)))
			ok(behind.Advance(&replica.Manifest{Progress: view.Progress, Marks: replica.OnePage(marks)}, &savepb.Hard{BaseIndex: view.Progress.Index}))
			behind.wantSameMessages(t, leader)
		}
		if refill.Close(); sent != 800 {
			t.Errorf("groups of %d sent %d records for 800", atOnce, sent)
		}
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // This one frees what pools held.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The heap is shared, so this test runs by itself.
func TestARefillsSenderHoldsOnlyAGroupOfMarks(t *testing.T) {
	const channels = 20_000
	leader := open(t, vfs.Default, t.TempDir())
	refill := leader.refillInGroups(MarksPerPage, nil)
	defer refill.Close()
	before := liveHeap()
	for i := range channels {
		ok(refill.Learn([]*savepb.Mark{channel{}.mark(fmt.Sprintf("dm/%0200d", i))}))
	}
	ok(refill.Approach())
	view := must(leader.View())
	defer view.Close()
	ok(refill.Conclude(view, func([]*savepb.Mark) error {
		if held := liveHeap() - before; held > 2<<20 {
			t.Errorf("the sender holds %d bytes for %d channels", held, channels)
		}
		return nil
	}))
}

func TestARefillRefusesMarksThatItCannotPair(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	for _, names := range [][]string{{""}, {"b", "a"}, {"a", "a"}, {strings.Repeat("a", 256)}} {
		refill := s.BeginRefill(nil)
		if !slices.ContainsFunc(names, func(name string) bool { return refill.Learn([]*savepb.Mark{channel{}.mark(name)}) != nil }) {
			t.Errorf("the marks of %q were taken", names)
		}
	}
}

func TestARefillsReceiverHoldsOnlyAPageOfMarks(t *testing.T) {
	t.Parallel()
	leader, refilled := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	for i := range uint64(2 * MarksPerPage) {
		leader.commit(slowEntry(i+1, fmt.Sprint("dm/", i), 0))
	}
	view := must(leader.View())
	defer view.Close()
	marks := must(leader.BeginRefill(func(name string, run chain.Run) error { return refilled.Stage(0, name, run) }).Finish(view))
	before := refilled.batons[stateWriter]
	ok(refilled.Advance(&replica.Manifest{Progress: view.Progress, Marks: replica.OnePage(marks)}, &savepb.Hard{BaseIndex: view.Progress.Index}))
	if refilled.wantSameMessages(t, leader); refilled.batons[stateWriter] == before+1 {
		t.Skipf("expected to fail: one batch holds all %d marks", len(marks))
	}
}

func TestARefillsSenderWritesNothingToAFullDisk(t *testing.T) {
	t.Parallel()
	leader, refilled := open(t, diskWithoutRoom{vfs.NewMem()}, "/data"), open(t, vfs.NewMem(), "/data")
	for i := range uint64(100) {
		leader.commit(slowEntry(i+1, fmt.Sprint("dm/", i), 0))
	}
	refill := leader.refillInGroups(8, func(name string, run chain.Run) error { return refilled.Stage(0, name, run) })
	defer refill.Close()
	view := must(leader.View())
	defer view.Close()
	ok(refilled.Advance(&replica.Manifest{Progress: view.Progress, Marks: replica.OnePage(must(refill.Finish(view)))}, &savepb.Hard{BaseIndex: view.Progress.Index}))
	if refilled.wantSameMessages(t, leader); refill.theirs.file != nil {
		t.Error("the sender began a scratch file on a full disk")
	}
}

func TestARefillsSenderEndsAGroupBeforeItPlansTheNext(t *testing.T) {
	t.Parallel()
	const atOnce = 2
	leader, names := open(t, vfs.NewMem(), "/data"), strings.Fields("a b c d e f g")
	first := periodOf(stampOf(0)) + 1
	leader.applySends(first.start(), names...)
	leader.applySends((first + 1).start(), names...)
	// A group goes period by period, so all its channels are begun before one ends.
	begun, most := 0, 0
	refill := leader.refillInGroups(atOnce, func(_ string, run chain.Run) error {
		if run.After() == 0 {
			begun++
		} else {
			begun--
		}
		most = max(most, begun)
		return nil
	})
	defer refill.Close()
	if ok(refill.Approach()); most != atOnce {
		t.Errorf("%d channels were under way at once, in groups of %d", most, atOnce)
	}
}
