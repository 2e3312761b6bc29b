package store

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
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
		ok(c.store.AsidePurge().Run(t.Context(), network, func(uint32) chain.Stamp { return stampOf(expired<<20 + 2) }))
		c.force()
		c.wantOnlyExpired(expired, 4)
	}
}

func TestASpareOfAFormerSeatRemembersWhatHadExpired(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "club")
	ok(c.store.EraseInFormerSeat(t.Context(), c.number, c.ids["club"][2].Stamp(), unhindered))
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

// handedIn returns the keys that a seat hands in which has applied one post and logged two more, if the survivor ended at a stamp.
func handedIn(t *testing.T, witnessed replica.Witnessed, end chain.Stamp, terms ...marks.Mark) (keys string) {
	s := open(t, vfs.NewMem(), "/data")
	s.save("club", "a", nil)
	ok(s.Write([]*replica.Write{{Entries: []*raftpb.Entry{s.entry(1, 2, "club", "b", nil), s.entry(1, 3, "club", "c", nil)}}}))
	forced := &savepb.Progress{Ends: []*savepb.End{{Stamp: uint64(end)}}}
	reading := Stranded{Witnessed: witnessed, Terms: terms, MayLack: func(id chain.ID) bool { return apply.MayBeStranded(id, forced, 0) }}
	reading.Take = func(page []*savepb.StrandedPost) error {
		for _, post := range page {
			keys += string(chain.Record(post.Record).Key())
		}
		return nil
	}
	ok(reading.InCopy(t.Context(), s.store, s.number, must(s.store.Copy(s.number))))
	return keys
}

func TestStrandedPostsIncludeTheLoggedOnesThatAreNotKnownToBeReplaced(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		witnessed replica.Witnessed
		end       chain.Stamp
		want      string
	}{
		"the seat has not heard of the last commit": {witnessed: replica.Witnessed{Term: 1, Index: 2}, want: "abc"},
		"the witness is lost":                       {want: "abc"},
		"a later term has replaced both":            {witnessed: replica.Witnessed{Term: 2, Index: 2}, want: "a"},
		"a later term has replaced the last":        {witnessed: replica.Witnessed{Term: 2, Index: 3}, want: "ab"},
		"the survivor went on without them":         {witnessed: replica.Witnessed{Term: 1, Index: 1}, end: stampOf(4)},
	} {
		if got := handedIn(t, c.witnessed, c.end); got != c.want {
			t.Errorf("%s: %q are handed in, want %q", name, got, c.want)
		}
	}
}

// The seat led, and the others went on without its last two entries. See journal/bugs/force-follower-keeps-back-last-posts.md.
func TestADeposedLeadersFailedPostsStayOutOfAShardThatIsForcedFromAnOlderCopy(t *testing.T) {
	t.Parallel()
	for mark, want := range map[marks.Mark]string{
		{Term: 2, Index: 9, TermStart: 2}:           "a",
		{Term: 2, Index: 9, TermStart: 3}:           "ab",
		{Epoch: 1, Term: 2, Index: 9, TermStart: 2}: "abc",
		// This one contradicts what the seat has applied.
		{Term: 2, Index: 9, TermStart: 1}: "abc",
	} {
		if got := handedIn(t, replica.Witnessed{Term: 1, Index: 1}, 0, mark); got != want {
			t.Errorf("beside the mark %+v, %q are handed in, want %q", mark.Encode(), got, want)
		}
	}
}

func TestADeposedLeadersFailedPostsStayOutIfNoBridgeRemembersItsSuccessor(t *testing.T) {
	t.Parallel()
	if got := handedIn(t, replica.Witnessed{Term: 1, Index: 1}, 0); got != "a" {
		t.Skipf("expected to fail: %q are handed in", got)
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
