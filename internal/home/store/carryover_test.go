package store

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (c *onlyCopy) wantOnlyExpired(expired, head uint64) {
	c.t.Helper()
	if span := c.span(&wire.Query{Channel: "club"}); span.ExpiredThrough != expired || span.Through != head {
		c.t.Errorf("%d of %d records have expired, want %d of %d", span.ExpiredThrough, span.Through, expired, head)
	}
}

func TestARecoveryInventsNoDeletionsOfPostsThatHaveExpiredInTheFolder(t *testing.T) {
	t.Parallel()
	for expired := uint64(1); expired <= 3; expired++ {
		c := newOnlyCopy(t)
		c.post(2, "club")
		for range 2 {
			ok(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{c.logged("club")}, Sync: true}}))
			c.ids["club"] = append(c.ids["club"], chain.ID{})
		}
		c.setAside()
		ok(c.store.AsidePurge().Run(t.Context(), network, func(uint32) expiry.Cutoff { return expiry.Cutoff{All: stampOf(expired<<20 + 2)} }))
		c.force()
		c.wantOnlyExpired(expired, 4)
	}
}

func TestASpareOfAFormerSeatRemembersWhatHadExpired(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "club")
	ok(c.store.EraseInFormerSeat(t.Context(), c.number, expiry.Cutoff{All: c.ids["club"][2].Stamp()}, unhindered))
	must(c.WriteSpare(t.Context()))
	must(c.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: 1}, Rebuild: &replica.Rebuild{}}))
	must(c.store.SettleSpare(c.number, 2))
	shard, saved, err := c.store.Load(c.number)
	c.seat = &seat{Shard: must(shard, err), saved: saved}
	c.force()
	c.wantOnlyExpired(2, 3)
}

// If the clocks have gone back with a force, a new post can have a lost one's time and seq.
func TestALoggedDeletionOfALostPostSparesALaterEpochsPostInItsPlace(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.found(1)
	other := s.save("club", "other", []byte("text"))
	lost := chain.NewID(other.Stamp(), s.number, 0, other.Seq())
	must(s.Rebuild(&replica.Write{
		Hard:    &savepb.Hard{Epoch: 2, BaseTerm: 2, BaseIndex: s.last + 2},
		Rebuild: &replica.Rebuild{Found: true, Tail: []*raftpb.Entry{deletion(s.last+1, "ada", false, lost)}},
	}))
	if s.erased(1) {
		t.Error("a post that nobody has deleted is erased")
	}
}

func TestALeaderFindsOnlyARenamedPostByAnEarlierEpochsID(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.save("club", "applied", nil)
	logged := s.entry(1, 2, "club", "logged", nil)
	must(s.Rebuild(&replica.Write{
		Hard:    &savepb.Hard{Epoch: 1, BaseTerm: 1, BaseIndex: 3},
		Rebuild: &replica.Rebuild{Found: true, Tail: []*raftpb.Entry{logged}, Logged: uint64(stampOf(2) + 1)},
	}))
	later := s.save("club", "later", nil)
	for id, want := range map[chain.ID]bool{chain.NewID(stampOf(2)+1, s.number, 0, 2): true, chain.NewID(later.Stamp(), s.number, 0, 3): false} {
		found := must(apply.Judge{Find: s.Find, Epoch: 1}.Retarget(&wire.Content{Channel: "club", Payload: id[:]}, s.progress.Ends))
		if (found != nil) != want {
			t.Errorf("a deletion of seq %d of epoch 0 finds %q", id.Seq(), found)
		}
	}
}

func TestAForceSavesAnErasuresDeletionsAtItsOwnTime(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.save("club", "erased", []byte("text"))
	ok(s.AddErased(t.Context(), []apply.Tombstone{apply.NewErasure("ada", chain.NewID(stampOf(50), s.number, 0, 0))}))
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, BaseTerm: 2, BaseIndex: 2}, Rebuild: &replica.Rebuild{Found: true, Now: stampOf(90)}}))
	if head := must(s.Head("club")).ID; head.Seq() != 2 || head.Stamp() != stampOf(90) {
		t.Errorf("seq %d has the time %d, and the force %d", head.Seq(), head.Stamp().UnixMilli(), stampOf(90).UnixMilli())
	}
}

func TestABackupFromBeforeTheUpgradeRestoresWithTheCountsThatReadersHaveSeen(t *testing.T) {
	t.Parallel()
	note := filepath.Join(t.TempDir(), "uncounted")
	upgraded := func(cutoff chain.Stamp) *seat {
		s := open(t, vfs.NewMem(), "/data")
		s.commit(deletion(3, "ada", false, s.posts(2)[0]))
		s.store.uncounted.path, s.cutoff = note, cutoff
		s.save("other", "key", nil)
		s.forgetTallies()
		ok(s.countPosts())
		return s
	}
	live, restored := upgraded(stampOf(4)), upgraded(0)
	restored.cutoff = stampOf(5)
	for epoch := uint32(1); epoch <= 2; epoch++ {
		must(restored.Rebuild(&replica.Write{
			Hard:    &savepb.Hard{Epoch: epoch, BaseTerm: 1, BaseIndex: restored.last + 2},
			Rebuild: &replica.Rebuild{Found: true, Tail: []*raftpb.Entry{restored.entry(1, restored.last+1, "other", "later", nil)}},
		}))
		if got, want := must(restored.Summary("club", false)).Posts, must(live.Summary("club", false)).Posts; got != want {
			t.Errorf("epoch %d counts %d posts, and readers have seen %d", epoch, got, want)
		}
	}
}
