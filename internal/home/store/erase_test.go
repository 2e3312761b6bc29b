package store

import (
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

func deletion(index uint64, user string, moderates bool, id chain.ID) *raftpb.Entry {
	send := &wire.Content{
		Channel: "club", User: user, Key: fmt.Sprint(index), Payload: id[:], Kind: wire.Kind_KIND_DELETION, Moderates: moderates,
		Sender: append(make([]byte, 31), 1), Salt: make([]byte, 16), ExpiresMs: slowStamp(index).UnixMilli(),
	}
	batch := &savepb.Batch{Stamp: uint64(slowStamp(index)), Sends: [][]byte{savepb.Encode(send)}}
	return &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: savepb.Encode(batch)}
}

func (s *seat) erased(seq uint64) bool { return must(s.Page("club", seq-1, seq)).Record(seq).Erased() }

func TestWhoMayDeleteWhat(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	id := s.commit(slowEntry(1, "club", 0)).ID
	if got := s.commit(deletion(2, "eve", false, id)).Problem; got.GetCode() != wire.Code_CODE_DENIED || s.erased(1) {
		t.Errorf("a stranger got %v", got)
	}
	done := s.commit(deletion(3, "eve", true, id)).ID
	if done.Seq() != 2 || !s.erased(1) {
		t.Errorf("a moderator got %v", done)
	}
	for name, target := range map[string]chain.ID{"a deletion": done, "another time": chain.NewID(1, 7, 0, 1), "the future": chain.NewID(1, 7, 0, 9)} {
		if got := s.commit(deletion(s.last+1, "eve", true, target)).Problem; got.GetCode() != wire.Code_CODE_INVALID {
			t.Errorf("deleting %s got %v", name, got)
		}
	}
}

func TestADeletionReachesASeatByAnyWay(t *testing.T) {
	leader := open(t, vfs.NewMem(), "/data")
	var log []*raftpb.Entry
	var ids []chain.ID
	for index := uint64(1); index <= 12; index++ {
		entry := slowEntry(index, "club", 0)
		if index == 5 || index == 6 {
			entry = deletion(index, "ada", false, ids[index-5])
		}
		log, ids = append(log, entry), append(ids, leader.commit(entry).ID)
	}
	for name, bring := range map[string]func(*seat){
		"one batch":  func(s *seat) { must(s.Apply(replica.Apply{Entries: log})) },
		"a snapshot": func(s *seat) { s.commit(log[0]); s.refillFrom(leader, 100) },
		"part of a snapshot, the log up to the target, and the rest of the snapshot": func(s *seat) {
			s.refillFrom(leader, 2)
			s.commit(log[0])
			s.refillFrom(leader, 100)
		},
	} {
		s := open(t, vfs.NewMem(), "/data")
		bring(s)
		if s.wantKept(t, "club", ids); !s.erased(1) || !s.erased(2) || s.erased(3) || len(must(s.store.Residue()).Logs) == 0 {
			t.Errorf("by %s, the wrong payloads are left, or nothing will purge them", name)
		}
	}
}

func TestAForceKeepsTheDeletionsInTheRestOfTheLog(t *testing.T) {
	leader, survivor := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	log := []*raftpb.Entry{slowEntry(1, "club", 0), slowEntry(2, "club", 0)}
	applied, renamed := leader.commit(log[0]).ID, leader.commit(log[1]).ID
	log = append(log, deletion(3, "ada", false, renamed), deletion(4, "ada", false, applied))
	survivor.commit(log[0])
	must(survivor.Rebuild(&replica.Write{
		Hard: &savepb.Hard{Epoch: 2, BaseTerm: 2, BaseIndex: 5}, Rebuild: &replica.Rebuild{Found: true, Tail: log[1:]},
	}))
	if !survivor.erased(1) || !survivor.erased(2) {
		t.Fatal("a deleted message has its payload")
	}
	if run := must(survivor.Page("club", 0, 4)); run.Record(3).Deletes() != run.Record(2).ID() || run.Record(4).Deletes() != applied {
		t.Errorf("the deletions name %v", run.Deleted())
	}
}

func TestAForceSavesTheDeletionOfEachMessageThatIsErasedWithoutOne(t *testing.T) {
	leader, survivor := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	var ids []chain.ID
	for index := uint64(1); index <= 4; index++ {
		leader.commit(slowEntry(index, "club", 0))
		ids = append(ids, survivor.commit(slowEntry(index, "club", 0)).ID)
	}
	applied, logged := deletion(5, "ada", false, ids[0]), deletion(6, "ada", false, ids[1])
	survivor.commit(applied)
	for _, entry := range []*raftpb.Entry{applied, logged, deletion(7, "ada", false, ids[2])} {
		leader.commit(entry)
	}
	for seq := uint64(6); seq <= 7; seq++ {
		ok(survivor.Stage(0, "club", must(leader.Page("club", seq-1, seq))))
	}
	must(survivor.CheckTables(t.Context()))
	ok(survivor.Prove(t.Context()))
	// The refill has yet to hear of the force.
	leader.commit(deletion(8, "ada", false, ids[3]))
	if survivor.Stage(0, "club", must(leader.Page("club", 5, 8))) == nil {
		t.Error("a deletion was staged after the check")
	}
	must(survivor.Rebuild(&replica.Write{
		Hard: &savepb.Hard{Epoch: 1, BaseTerm: 2, BaseIndex: 7}, Rebuild: &replica.Rebuild{Found: true, Tail: []*raftpb.Entry{logged}},
	}))
	run := must(survivor.Page("club", 0, must(survivor.Head("club")).ID.Seq()))
	if !slices.Equal(run.Deleted(), ids[:3]) || !survivor.erased(3) || survivor.erased(4) {
		t.Errorf("the channel deletes %v, and not %v", run.Deleted(), ids[:3])
	}
}
