package store

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// history has club #1 and #2, and then a term in which posts are saved at some times. Those are given in entries, as for stampOf.
func history(t *testing.T, times ...uint64) *seat {
	s := open(t, vfs.NewMem(), "/data")
	s.saveInTerm()
	s.saveInTerm()
	s.goOn(times...)
	return s
}

func (s *seat) goOn(times ...uint64) {
	s.elect()
	for _, at := range times {
		s.commit(s.entryAt(at))
	}
}

func (s *seat) entryAt(at uint64) *raftpb.Entry {
	entry := s.entry(s.progress.Term, at, "club", fmt.Sprint("at ", at), nil)
	entry.Index = new(s.last + 1)
	return entry
}

// restore forces the shard from a copy that has not kept running.
func (s *seat) restore(force *replica.Rebuild) {
	force.Found = true
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: s.epoch + 1, BaseIndex: s.last + 1, BaseTerm: s.progress.Term + 1}, Rebuild: force}))
}

// wantAnswers has a reader of all of one history come to another, with each kind of place. Heads and state have cursors too.
func wantAnswers(t *testing.T, read, home *seat, want string, wantUndone, wantTailed int) {
	t.Helper()
	head, tail := must(read.Head("club")).ID, tailFrom(0).catchUp(read)
	for name, query := range map[string]*wire.Query{"a cursor": {After: chain.CursorAt(head)}, "an ID": after(head)} {
		if got := home.locate(t, query); got != want {
			t.Errorf("%s gets %q, not %q", name, got, want)
		}
	}
	if tail.ids = nil; tail.catchUp(home).undone != wantUndone || len(tail.ids) != wantTailed {
		t.Errorf("a tail gets %d resets and %d messages, not %d and %d", tail.undone, len(tail.ids), wantUndone, wantTailed)
	}
}

func TestAReaderOfAnotherHistoryGoesBackToTheStart(t *testing.T) {
	goOn, restore := func(s *seat) { s.goOn(200) }, func(s *seat) { s.restore(new(replica.Rebuild)); s.goOn(200) }
	for name, c := range map[string]struct {
		second []uint64
		then   func(*seat)
	}{
		"after a restore": {[]uint64{100, 101, 102, 103}, restore},
		"after a restore, with clocks that went back": {[]uint64{11, 13, 15, 17}, restore},
		"with clocks that went back, and ended early": {[]uint64{11, 13}, restore},
		"on hosts that went on unforced":              {[]uint64{100, 101, 102, 103}, goOn},
		"unforced, with clocks that went back":        {[]uint64{11, 13}, goOn},
		"unforced, and then forced in the usual way":  {[]uint64{100, 101, 102, 103}, func(s *seat) { goOn(s); s.force(1) }},
	} {
		t.Run(name, func(t *testing.T) {
			home := history(t, 10, 12, 14)
			c.then(home)
			wantAnswers(t, history(t, c.second...), home, "reset to 0", 1, 6)
			wantAnswers(t, history(t, 10, 12), home, "4", 0, 2)
		})
	}
}

func TestAReaderPastTheEndOfACopyKeepsOnlyWhatIsProved(t *testing.T) {
	ahead := history(t, 10, 12, 14)
	t.Run("a survivor that has kept running", func(t *testing.T) {
		home := history(t, 10)
		home.force(1)
		wantAnswers(t, ahead, home, "reset to 0", 1, 0)
		if got := home.locate(t, ahead.connectedReader()); got != "reset to 3" {
			t.Errorf("a reader with earlier places gets %q", got)
		}
	})
	t.Run("a backup, which has the term of the tail", func(t *testing.T) {
		home := history(t, 10)
		home.restore(new(replica.Rebuild))
		wantAnswers(t, ahead, home, "reset to 0", 1, 0)
	})
	t.Run("one whose log has the reader's last message", func(t *testing.T) {
		home := history(t, 10, 12)
		home.restore(&replica.Rebuild{Tail: []*raftpb.Entry{home.entryAt(14)}, Logged: uint64(stampOf(14)) + 1})
		wantAnswers(t, ahead, home, "reset to 4", 1, 1)
		wantAnswers(t, history(t, 11, 12, 13), home, "reset to 0", 1, 5)
	})
}

func TestAnotherShardsIDProvesNothingAfterARestore(t *testing.T) {
	home := history(t, 10)
	home.restore(new(replica.Rebuild))
	home.goOn(20, 21)
	for at, want := range map[uint64]string{11: "reset to 0", 21: "4"} {
		if got := home.locate(t, after(chain.NewID(stampOf(at), 8, 0, 6))); got != want {
			t.Errorf("one of time %d gets %q, not %q", at, got, want)
		}
	}
	view := must(home.View())
	defer view.Close()
	early := after(chain.NewID(stampOf(10)+1, 8, 0, 6))
	early.Channel = "club"
	if span := must(view.Spans([]*wire.Query{early}))[0]; span.ResetTo != nil || !span.AfterIdInGap {
		t.Errorf("the home of one from before the copy's end would not be asked whether it has lost it: %v", span)
	}
}

func TestEveryPlaceWithinAnAnswerThatSpansElectionsResumesWithoutAReset(t *testing.T) {
	s := history(t, 10, 11)
	s.goOn(20)
	s.goOn()
	s.goOn(30, 31)
	for _, from := range []chain.Stamp{0, stampOf(10) + 1} {
		answer := must(s.Tail(context.Background(), 0, &wire.Tail{After: tailFrom(from).place, Bytes: 1 << 20}))
		for _, id := range tailFrom(from).catchUp(s).ids {
			begun, _ := slices.BinarySearch(answer.TermStarts, uint64(id.Stamp()))
			tail := tailFrom(id.Stamp())
			if tail.place.Term = chain.TermTag(chain.Stamp(answer.TermStarts[begun-1])); tail.catchUp(s).undone != 0 {
				t.Errorf("the place after #%d is reset", id.Seq())
			}
		}
	}
}
