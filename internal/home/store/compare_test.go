package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/rig/slow"
)

// Marks returns the Mark of every channel.
func (v *View) Marks() (marks []*savepb.Mark, err error) {
	err = v.EachMark(func(mark *savepb.Mark) error {
		marks = append(marks, mark)
		return nil
	})
	return marks, err
}

func compareViews(mine, theirs *View) *Comparison {
	c := &Comparison{At: chain.Stamp(min(mine.Progress.Stamp, theirs.Progress.Stamp))}
	for after := ""; ; {
		marks := must(theirs.HeadsAt(c.At, after))
		if must(0, mine.Compare(c, marks)); len(marks) == 0 {
			return c
		}
		after = marks[len(marks)-1].Channel
	}
}

func (s *seat) compareWith(other *seat) apply.Difference {
	mine, theirs := must(s.View()), must(other.View())
	defer mine.Close()
	defer theirs.Close()
	return compareViews(mine, theirs).Difference
}

// A false alarm would stop a sound seat, or set its data aside.
func TestSoundSeatsPassEveryCheckWhereverEachIs(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 2))
		leader, behind := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
		var log []*raftpb.Entry
		var last chain.ID
		for index := uint64(1); index <= 120; index++ {
			name := clubs[random.IntN(len(clubs))]
			entry := slowEntry(index, name, slowStamp(index-min(index, 2+3*seed)))
			if index%7 == 0 && !last.IsZero() {
				entry = deletion(index, "ada", false, last)
			}
			if id := leader.commit(entry).ID; name == "club" && index%7 != 0 {
				last = id
			}
			log = append(log, entry)
			switch choice := random.IntN(12); choice {
			case 0, 1:
				[]*seat{leader, behind}[choice].sweep()
			case 2:
				behind.refillFrom(leader, random.IntN(8))
			case 3:
				behind.refillBeside(leader, func() {
					if behind.last < index-1 && random.IntN(2) == 0 {
						behind.commit(log[behind.last])
					}
				})
			case 4:
				for _, entry := range log[behind.last:min(behind.last+random.Uint64N(12), index)] {
					behind.commit(entry)
				}
			}
			before := must(behind.state())
			err := errors.Join(leader.Audit(t.Context(), true), behind.Audit(t.Context(), true))
			if d := [2]apply.Difference{leader.compareWith(behind), behind.compareWith(leader)}; err != nil || d != [2]apply.Difference{} {
				t.Fatalf("seed %d, entry %d: %+v, %v", seed, index, d, err)
			}
			if fmt.Sprint(before) != fmt.Sprint(must(behind.state())) {
				t.Fatalf("seed %d, entry %d: the audit found something to repair", seed, index)
			}
		}
	}
}

func TestAComparisonInPagesFindsAMissingChannelOnEitherSide(t *testing.T) {
	t.Parallel()
	const channels = 2*MarksPerPage + 1
	name := func(i int) string { return fmt.Sprintf("dm/%04d", i) }
	for _, missing := range []int{0, MarksPerPage - 1, MarksPerPage, channels - 1} {
		sound, short := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
		for i := range channels {
			entry := slowEntry(uint64(i+1), name(i), 0)
			sound.commit(entry)
			short.commit(entry)
		}
		if d := sound.compareWith(short); d != (apply.Difference{}) {
			t.Fatalf("equal seats differ: %+v", d)
		}
		ok(short.store.db.Delete(short.channelKey(name(missing)), pebble.NoSync))
		got := [2]apply.Difference{sound.compareWith(short), short.compareWith(sound)}
		if got != [2]apply.Difference{{Exceeds: name(missing)}, {Lacks: name(missing)}} {
			t.Errorf("without channel %d: %+v", missing, got)
		}
		view := must(sound.View())
		if page := must(view.HeadsAt(chain.Stamp(view.Progress.Stamp), "")); len(page) != MarksPerPage {
			t.Errorf("a page has %d marks", len(page))
		}
		view.Close()
	}
}

// forked returns a sound seat, and one that lost the channel "club" after two entries and went on.
func forked(t *testing.T, entries uint64) (sound, wrong *seat) {
	sound, wrong = open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	for index := uint64(1); index <= entries; index++ {
		if wrong.commit(slowEntry(index, "club", 0)); index == 2 {
			batch := wrong.store.db.NewBatch()
			wrong.clearMessages(batch)
			clear(wrong.grown)
			ok(batch.Commit(pebble.NoSync))
		}
		if index <= 4 {
			sound.commit(slowEntry(index, "club", 0))
		}
	}
	return sound, wrong
}

func TestAWrongSeatsSnapshotIsADisputeAndNoDamage(t *testing.T) {
	for _, entries := range []uint64{5, 6, 9} {
		sound, wrong := forked(t, entries)
		if d := wrong.compareWith(sound); !d.Outdone() || sound.compareWith(wrong).Against() != "" {
			t.Errorf("after %d entries the difference is %+v", entries, d)
		}
		mine, view := must(sound.View()), must(wrong.View())
		_, err := must(wrong.Refill(must(mine.Marks()), func(name string, run chain.Run) error { return sound.Stage(0, name, run) })).Finish(view)
		if err == nil || len(sound.store.Damage()) > 0 || len(sound.Disputes())+len(wrong.Disputes()) == 0 {
			t.Errorf("after %d entries the snapshot ended with %v", entries, err)
		}
		mine.Close()
		view.Close()
	}
}

func TestWhatAWrongSeatHasStagedGivesWayToTheLogOrAnotherSnapshot(t *testing.T) {
	sound, wrong := forked(t, 9)
	for name, bring := range map[string]func(s *seat){
		"the log": func(s *seat) {
			for index := uint64(1); index <= 4; index++ {
				s.commit(slowEntry(index, "club", 0))
			}
		},
		"a snapshot": func(s *seat) {
			if err := s.Stage(0, "club", must(sound.Page("club", 0, 4))); err == nil {
				t.Error("two histories were staged together")
			}
			s.refillBeside(sound, func() {})
		},
	} {
		s := open(t, vfs.NewMem(), "/data")
		s.refillFrom(wrong, 1)
		if bring(s); fmt.Sprint(must(s.Page("club", 0, 4))) != fmt.Sprint(must(sound.Page("club", 0, 4))) || s.count(kindRecord) != 4 {
			t.Errorf("after %s, %d records are stored, or the wrong ones", name, s.count(kindRecord))
		}
	}
}

func TestASnapshotIsNotInstalledOverRecordsThatNeverCame(t *testing.T) {
	leader, s := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	_, ids := leader.talk()
	marks := []*savepb.Mark{must(leader.channel(leader.store.db, "club")).mark("club")}
	for _, step := range []struct {
		after, through uint64
		whole          bool
	}{{0, 4, false}, {6, uint64(len(ids)), false}, {0, uint64(len(ids)), true}} {
		ok(s.Stage(0, "club", must(leader.Page("club", step.after, step.through))))
		if err := s.CheckStaged(replica.OnePage(marks)); (err == nil) != step.whole {
			t.Errorf("after %+v: %v", step, err)
		}
	}
}

func TestAnAuditFindsWhatNoChecksumShows(t *testing.T) {
	for name, lose := range map[string]func(s *seat, ids []chain.ID) []byte{
		"a record":  func(s *seat, ids []chain.ID) []byte { return s.keyOf("club", ids[2]) },
		"a stretch": func(s *seat, ids []chain.ID) []byte { return s.stretchKey("club", periodOf(ids[6].Stamp())) },
	} {
		s := open(t, vfs.NewMem(), "/data")
		_, ids := s.talk()
		ok(s.store.db.Delete(lose(s, ids), pebble.NoSync))
		if err := s.Audit(t.Context(), true); !errors.Is(err, ErrDamaged) {
			t.Errorf("without %s: %v", name, err)
		}
	}
	s := open(t, vfs.NewMem(), "/data")
	id, key := s.save("club", "a", nil), s.nameKey(apply.Name{Channel: "club", User: "ada", Key: "a"})
	ok(s.store.db.Delete(key, pebble.NoSync))
	if ok(s.Audit(t.Context(), true)); s.save("club", "a", nil) != id {
		t.Error("a lost send key stays lost")
	}
	ok(s.store.db.Delete(key, pebble.NoSync))
	s.save("club", "a", nil)
	if err := s.Audit(t.Context(), true); !errors.Is(err, ErrDamaged) {
		t.Errorf("with a repeat that was saved again: %v", err)
	}
}
