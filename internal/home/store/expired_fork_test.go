package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// expiredAcrossForces has club #1 and #2 of epoch 0, #3 and #4 of epoch 1, and #5 and #6 of epoch 2, which have all expired.
// A reader of each of the first two epochs got one more before its force.
func expiredAcrossForces(t *testing.T, files vfs.FS) (s *seat, lost []*wire.Query) {
	s = open(t, files, "/data")
	for epoch := range uint32(3) {
		s.saveInTerm()
		s.saveInTerm()
		if epoch < 2 {
			lost = append(lost, passing(must(s.Head("club")).ID, chain.NewID(stampOf(s.last+1), s.number, epoch, uint64(2*epoch+3))))
			s.found(epoch + 1)
		}
	}
	s.cutoff = stampOf(s.last + 1)
	s.saveInTerm()
	return s, lost
}

func (s *seat) wantResets(t *testing.T, when string, lost []*wire.Query) {
	for i, want := range []string{"reset to 2", "reset to 4"} {
		if got := s.locate(t, lost[i]); got != want {
			t.Errorf("%s, %v: got %s, want %s", when, lost[i], got, want)
		}
	}
}

func TestAResetKeepsWhatAForceKeptThoughThatHasExpired(t *testing.T) {
	files := vfs.NewCrashableMem()
	s, lost := expiredAcrossForces(t, files)
	s.wantResets(t, "before the sweep", lost)
	s.sweep()
	s.wantResets(t, "after the sweep", lost)
	s.saveInTerm()
	ok(s.store.db.Flush())
	open(t, files.CrashClone(vfs.CrashCloneCfg{}), "/data").wantResets(t, "after a restart", lost)

	refilled := open(t, vfs.NewMem(), "/data")
	refilled.found(2)
	view := must(s.View())
	defer view.Close()
	marks := must(must(s.Refill(nil, func(channel string, run chain.Run) error { return refilled.Stage(2, channel, run) })).Finish(view))
	must(refilled.Rebuild(&replica.Write{
		Hard:    &savepb.Hard{Epoch: 2, BaseIndex: view.Progress.Index, BaseTerm: view.Progress.Term},
		Rebuild: &replica.Rebuild{Manifest: &replica.Manifest{Progress: view.Progress, Marks: replica.OnePage(marks)}},
	}))
	refilled.wantResets(t, "after a refill", lost)
}

// The survivor led while it was cut off, so its log goes on past what the others saved.
func TestALostCursorIsResetThoughTheSurvivorsLogPassedItsTime(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.saveInTerm()
	lost := passing(must(s.Head("club")).ID, chain.NewID(stampOf(3), s.number, 0, 2))
	tick := &raftpb.Entry{Term: new(uint64(1)), Index: new(s.last + 1), Data: savepb.Encode(&savepb.Batch{Stamp: uint64(stampOf(5))})}
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, BaseTerm: 2, BaseIndex: 9}, Rebuild: &replica.Rebuild{Found: true, Tail: []*raftpb.Entry{tick}}}))
	s.saveInTerm()
	s.saveInTerm()
	s.cutoff = stampOf(s.last + 1)
	s.saveInTerm()
	s.sweep()
	if got := s.locate(t, lost); got != "reset to 1" {
		t.Errorf("got %s", got)
	}
}

// resetAmongExpired has a home go on from #5 at some times, and remove all that. It answers a running reader that has had others.
func resetAmongExpired(t *testing.T, read, goesOn []uint64) string {
	home := history(t, 10, 12, 14)
	// A reader need not remember the last place that has survived.
	ids := tailFrom(0).catchUp(home).ids[:4]
	for i, at := range read {
		ids = append(ids, chain.NewID(stampOf(at)+9, home.number, 0, uint64(6+i)))
	}
	home.goOn(goesOn...)
	home.cutoff = stampOf(40)
	home.goOn(42)
	home.sweep()
	return home.locate(t, passing(ids...))
}

func TestARunningReaderDropsAnExpiredMessageThatWasLostAsTheClocksWentBack(t *testing.T) {
	if got := resetAmongExpired(t, []uint64{17, 30}, []uint64{16, 19}); got != "reset to 0" && got != "reset to 4" {
		t.Errorf("the reader's #6 is lost, and it gets %s", got)
	}
}
