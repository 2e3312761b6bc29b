package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// talk commits twelve entries, of which the ninth and tenth delete the first and the sixth.
func (s *seat) talk() (log []*raftpb.Entry, ids []chain.ID) {
	for index := uint64(1); index <= 12; index++ {
		entry := slowEntry(index, "club", 0)
		if index == 9 || index == 10 {
			entry = deletion(index, "ada", false, ids[5*(index-9)])
		}
		log, ids = append(log, entry), append(ids, s.commit(entry).ID)
	}
	return log, ids
}

// refillBeside installs a snapshot, and calls between after each of its runs.
func (s *seat) refillBeside(leader *seat, between func()) {
	mine, view := must(s.View()), must(leader.View())
	defer mine.Close()
	defer view.Close()
	marks := must(must(leader.Refill(must(mine.Marks()), func(channel string, run chain.Run) error {
		defer between()
		return s.Stage(0, channel, run)
	})).Finish(view))
	ok(s.CheckStaged(replica.OnePage(marks)))
	manifest := &replica.Manifest{Progress: view.Progress, Marks: replica.OnePage(marks)}
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{BaseIndex: view.Progress.Index, BaseTerm: 1}, Rebuild: &replica.Rebuild{Manifest: manifest}}))
}

func TestEntriesAppliedDuringASnapshotBringNoTextBack(t *testing.T) {
	t.Parallel()
	leader := open(t, vfs.NewMem(), "/data")
	log, ids := leader.talk()
	for seed := range uint64(40) {
		s, random := open(t, vfs.NewMem(), "/data"), rand.New(rand.NewPCG(seed, 1))
		s.refillFrom(leader, random.IntN(3))
		s.refillBeside(leader, func() {
			for _, entry := range log[s.last:min(s.last+random.Uint64N(4), 8)] {
				s.commit(entry)
			}
		})
		if s.wantKept(t, "club", ids); !s.erased(1) || !s.erased(6) || s.erased(2) {
			t.Fatalf("seed %d: the wrong payloads are left", seed)
		}
	}
}

// Release 0.3.0 wrote this folder. It applied the first two entries of talk in the middle of a snapshot of all
// twelve, and then lost the send key of the third.
const spoiledFixture = "testdata/format-2-spoiled"

func TestASpoiledStoreHealsWhenItIsUpgraded(t *testing.T) {
	dir := copyOf(t, spoiledFixture)
	s := open(t, vfs.Default, dir)
	_, ids := open(t, vfs.NewMem(), "/data").talk()
	if s.wantKept(t, "club", ids); !s.erased(1) || !s.erased(6) || s.erased(2) {
		t.Error("the wrong payloads are left")
	}
	if len(must(s.store.Residue()).Logs) == 0 {
		t.Error("nothing will purge the text")
	}
	repeat := slowEntry(13, "club", 0)
	repeat.Data = slowEntry(3, "club", 0).Data
	if got := s.commit(repeat); got.ID != ids[2] {
		t.Errorf("a repeat got %v", got)
	}
}

func TestANewEpochKeepsNothingOfTwoSnapshotsThatWereCut(t *testing.T) {
	leader, survivor := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	var log []*raftpb.Entry
	var ids []chain.ID
	for index := uint64(1); index <= 20; index++ {
		log = append(log, slowEntry(index, "club", 0))
		ids = append(ids, leader.commit(log[index-1]).ID)
	}
	survivor.refillFrom(leader, 4)
	survivor.commit(log[0])
	survivor.refillFrom(leader, 1)
	for _, entry := range log[1:5] {
		survivor.commit(entry)
	}
	survivor.found(1)
	if records := survivor.count(kindRecord); records != 5 {
		t.Errorf("%d records are stored", records)
	}
	survivor.wantKept(t, "club", append(ids[:5:5], survivor.commit(slowEntry(survivor.last+1, "club", 0)).ID))
}
