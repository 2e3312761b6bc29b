package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// forcedWithPostponedPosts has logged posts at the times 2 and 6, and postponed them to 10 and 11. A second force
// has postponed one from 12 to 20.
func forcedWithPostponedPosts(t *testing.T, files vfs.FS) *seat {
	s := open(t, files, "/data")
	s.save("club", "applied", nil)
	post := func(index, at uint64, key string) *raftpb.Entry {
		entry := s.entry(1, at, "club", key, []byte("text"))
		entry.Index = &index
		return entry
	}
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, BaseTerm: 2, BaseIndex: 6}, Rebuild: &replica.Rebuild{
		Found: true, Tail: []*raftpb.Entry{post(2, 10, "before"), post(3, 10, "just before"), post(4, 10, "just after"), post(5, 11, "after")},
		// A message's stamp follows its entry's, or the last message's.
		Logged: uint64(stampOf(6) + 1), LoggedStamps: []chain.Stamp{stampOf(2), stampOf(4) - 1, stampOf(4) - 1, stampOf(6)},
	}}))
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 1, Epoch: 2, BaseTerm: 3, BaseIndex: 8}, Rebuild: &replica.Rebuild{
		Found: true, Tail: []*raftpb.Entry{post(7, 20, "after the force")}, Logged: uint64(stampOf(12) + 1), LoggedStamps: []chain.Stamp{stampOf(12)},
	}}))
	return s
}

func TestALateErasureTellsPostponedPostsFromBeforeItAndAfterIt(t *testing.T) {
	t.Parallel()
	files := vfs.NewCrashableMem()
	survivor, refilled := forcedWithPostponedPosts(t, files), open(t, vfs.NewMem(), "/data")
	restarted := open(t, files.CrashClone(vfs.CrashCloneCfg{}), "/data")

	refilled.refillInEpoch(survivor, 2)

	spare := forcedWithPostponedPosts(t, vfs.NewMem())
	must(spare.WriteSpare(t.Context()))
	must(spare.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: 3}, Rebuild: &replica.Rebuild{}}))
	must(spare.store.SettleSpare(spare.number, 4))
	takenBack, _, err := spare.store.Load(spare.number)
	ok(err)

	for how, s := range map[string]*Shard{"survivor": survivor.Shard, "restarted": restarted.Shard, "refilled": refilled.Shard, "spare": takenBack} {
		ok(s.AddErased(t.Context(), []apply.Tombstone{apply.NewErasure("ada", chain.NewID(stampOf(4), s.number, 0, 0))}))
		for key, want := range map[string]bool{"applied": true, "before": true, "just before": true, "just after": false, "after": false, "after the force": false} {
			name := apply.Name{Channel: "club", User: "ada", Key: key}
			if must(s.Find(name)) == nil {
				t.Fatalf("%s: the post %q was not saved", how, key)
			}
			if deleted := len(must(s.Tombstones(name))) > 0; deleted != want {
				t.Errorf("%s: the post %q is deleted: %v", how, key, deleted)
			}
		}
	}
}

func TestARefillCarriesTheFirstTimesOfAnyNumberOfPostponedPosts(t *testing.T) {
	t.Parallel()
	const entries, packetBytes, marksPerPacket = 33_000, 1 << 20, 256
	survivor, refilled := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	force := &replica.Rebuild{Found: true, Logged: uint64(stampOf(entries) + 1)}
	for index := uint64(1); index <= entries; index++ {
		entry := survivor.entry(1, 2*entries, "club", fmt.Sprint(index), nil)
		entry.Index = &index
		force.Tail, force.LoggedStamps = append(force.Tail, entry), append(force.LoggedStamps, stampOf(index))
	}
	must(survivor.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, BaseTerm: 2, BaseIndex: entries + 1}, Rebuild: force}))
	for _, mark := range refilled.refillInEpoch(survivor, 1) {
		if mark.SizeVT() > packetBytes/marksPerPacket {
			t.Errorf("a mark has %d bytes", mark.SizeVT())
		}
	}
	ok(refilled.AddErased(t.Context(), []apply.Tombstone{apply.NewErasure("ada", chain.NewID(stampOf(3), refilled.number, 0, 0))}))
	if all, _, err := (Deletions{refilled.Shard}).After(Place{}); len(must(all, err)) != 2 {
		t.Errorf("an erasure after the second post deletes %d", len(all))
	}
}

// refillInEpoch returns the snapshot's marks.
func (s *seat) refillInEpoch(survivor *seat, epoch uint32) []*savepb.Mark {
	s.found(epoch)
	view := must(survivor.View())
	defer view.Close()
	marks := must(must(survivor.Refill(nil, func(channel string, run chain.Run) error { return s.Stage(epoch, channel, run) })).Finish(view))
	must(s.Rebuild(&replica.Write{
		Hard:    &savepb.Hard{Epoch: epoch, BaseIndex: view.Progress.Index, BaseTerm: view.Progress.Term},
		Rebuild: &replica.Rebuild{Manifest: &replica.Manifest{Progress: view.Progress, Marks: replica.OnePage(marks)}},
	}))
	return marks
}
