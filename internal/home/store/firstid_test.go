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
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (s *seat) judge() apply.Judge {
	return apply.Judge{Find: s.Find, Tombstones: s.Tombstones, PostponedTo: s.PostponedTo, Epoch: s.epoch}
}

// strandedAt returns a post of another history, which was saved there at the time of an index.
func (s *seat) strandedAt(index uint64, key string) chain.Record {
	id := chain.NewID(stampOf(index)+7, s.number, 0, 9)
	return chain.AppendRecord(nil, chain.Fields{ID: id, User: "ada", Key: key, Payload: []byte("stranded text")})
}

// commitContent saves a send at feature level 1.
func (s *seat) commitContent(send *wire.Content) chain.ID {
	index := s.last + 1
	send.ExpiresMs = stampOf(index).UnixMilli()
	batch := &savepb.Batch{Stamp: uint64(stampOf(index)), Level: feature.FirstIDLevel, Sends: [][]byte{savepb.Encode(send)}}
	return s.commit(&raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: savepb.Encode(batch)}).ID
}

func (s *seat) saveAgain(post chain.Record) chain.Record {
	id := s.commitContent(must(s.judge().SendAgain("club", post)))
	return must(s.Find(apply.Name{Channel: "club", ID: id}))
}

func (s *seat) followAliases(id chain.ID) chain.ID {
	deletion := &wire.Content{Channel: "club", User: "moderator", Payload: id[:]}
	ok(s.judge().FollowAliases(deletion, s.progress.Ends))
	return chain.IDFromBytes(deletion.Payload)
}

func TestEverySeatLeadsFromAFirstIDToTheRecoveredPost(t *testing.T) {
	t.Parallel()
	for _, epoch := range []uint32{0, 1} {
		s, refilled := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
		if s.save("club", "shared", nil); epoch > 0 {
			s.found(epoch)
		}
		stranded := s.strandedAt(1, "k")
		post := s.saveAgain(stranded)
		if !post.Displaced() || string(post.AsFirst()) != string(stranded) || s.saveAgain(stranded).ID() != post.ID() {
			t.Fatalf("in epoch %d, %q was saved as %q, or twice", epoch, stranded, post)
		}
		refilled.refillInEpoch(s, epoch)
		for name, holder := range map[string]*seat{"the seat": s, "the refilled seat": refilled} {
			if got := holder.followAliases(stranded.ID()); got != post.ID() {
				t.Errorf("in epoch %d, %s leads to %v, and not to %v", epoch, name, got, post.ID())
			}
		}
	}
}

func TestAPostThatTwoForcesStrandKeepsItsFirstID(t *testing.T) {
	t.Parallel()
	between, last := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	between.found(1)
	last.found(2)
	last.save("club", "in its place", nil)
	stranded := between.strandedAt(0, "k")
	once := between.saveAgain(stranded)
	twice := last.saveAgain(once)
	ok(Deletions{last.Shard}.Add(apply.AliasesOf("club", once, twice.ID())...))
	if twice.FirstID() != stranded.ID() {
		t.Errorf("its first ID is %v, and not %v", twice.FirstID(), stranded.ID())
	}
	for _, former := range []chain.ID{stranded.ID(), once.ID(), twice.ID()} {
		if got := last.followAliases(former); got != twice.ID() {
			t.Errorf("%v leads to %v, and not to %v", former, got, twice.ID())
		}
	}
}

func TestADoubtfulPostsFirstIDLeadsToItUnlessAnotherHasTheSame(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.found(1)
	first := chain.NewID(stampOf(0)+1, s.number, 0, 0)
	post := s.saveAgain(chain.AppendWithID(nil, s.strandedAt(0, "k"), first))
	if got := s.followAliases(first); got != post.ID() {
		t.Errorf("it leads to %v, and not to %v", got, post.ID())
	}
	s.saveAgain(chain.AppendWithID(nil, s.strandedAt(0, "other"), first))
	if got := s.followAliases(first); got != first {
		t.Errorf("it leads to %v, which is one of two", got)
	}
}

func TestAliasesLeadToWhicheverCopyARestoreBringsBack(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.found(1)
	stranded := s.strandedAt(0, "k")
	post := s.saveAgain(stranded)
	// A later history had the post under a third ID, and yet another under its first one again.
	later := stranded.Displace(chain.NewID(stampOf(50), s.number, 2, 4))
	ok(Deletions{s.Shard}.Add(apply.AliasesOf("club", post, later.ID())...))
	ok(Deletions{s.Shard}.Add(apply.AliasesOf("club", later, stranded.ID())...))
	s.found(4)
	for _, former := range []chain.ID{stranded.ID(), post.ID(), later.ID()} {
		if got := s.followAliases(former); got != post.ID() {
			t.Errorf("%v leads to %v, and not to %v", former, got, post.ID())
		}
	}
}

func TestWhatDeletedAPostUnderOneIDCoversItUnderTheOther(t *testing.T) {
	t.Parallel()
	original := open(t, vfs.NewMem(), "/data").strandedAt(0, "k")
	shard := original.ID().Shard()
	elsewhere := original.Displace(chain.NewID(stampOf(90), shard, 2, 4))
	for name, deleted := range map[string]apply.Tombstone{
		"an erasure from before its recovery": apply.NewErasure("ada", chain.NewID(stampOf(1), shard, 0, 0)),
		"the trace of the original":           apply.NewTombstone("club", original, nil).Under(stampOf(99)),
		"the trace of another recovery":       apply.NewTombstone("club", elsewhere, nil).Under(stampOf(99)),
	} {
		s := open(t, vfs.NewMem(), "/data")
		s.found(1)
		s.save("club", "unrelated", nil)
		post := s.saveAgain(original)
		ok(s.AddErased(t.Context(), []apply.Tombstone{deleted}))
		if known := must(s.Tombstones(apply.NameOfRecord("club", post))); len(known) != 1 || must(s.judge().Owed(known[0])) == nil {
			t.Errorf("%s does not delete the recovered post", name)
		}
	}
	erased := func(post chain.Record) chain.Record { return chain.AppendErased(nil, post) }
	for _, pair := range [][2]chain.Record{{original, elsewhere}, {elsewhere, original}} {
		if tombstone := apply.NewTombstone("club", pair[0], nil); !tombstone.Covers(pair[1]) || !tombstone.Covers(erased(pair[1])) {
			t.Errorf("the tombstone of %v does not cover %v", pair[0].ID(), pair[1].ID())
		}
	}
}

func TestAPostponedPostHasItsLoggedIDAsItsFirst(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	recovered := s.strandedAt(0, "recovered")
	s.saveAgain(s.strandedAt(1, "applied"))
	again := must(s.judge().SendAgain("club", recovered))
	again.ExpiresMs = stampOf(11).UnixMilli()
	tail := []*raftpb.Entry{
		s.entry(1, 2, "club", "on time", nil), s.entry(1, 10, "club", "postponed", nil), s.entry(1, 10, "club", "erased", []byte("text")),
		{Term: new(uint64(1)), Data: savepb.Encode(&savepb.Batch{Stamp: uint64(stampOf(11)), Sends: [][]byte{savepb.Encode(again)}})},
	}
	tail[2].Data = must(apply.EraseSends(tail[2].Data, func(*wire.Content) (bool, error) { return true, nil }))
	for i, entry := range tail {
		entry.Index = new(uint64(i + 2))
	}
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, BaseTerm: 2, BaseIndex: 6}, Rebuild: &replica.Rebuild{
		Found: true, Tail: tail, Logged: uint64(stampOf(4) + 1), LoggedStamps: []chain.Stamp{stampOf(2), stampOf(3), stampOf(3), stampOf(4)},
	}}))
	posts := must(s.Page("club", 0, 5))
	if posts.Record(2).Displaced() || !posts.Record(4).Erased() {
		t.Errorf("the post that kept its time is %q, and the erased one %q", posts.Record(2), posts.Record(4))
	}
	for seq, want := range map[uint64]chain.ID{3: chain.NewID(stampOf(3)+1, s.number, 0, 3), 4: chain.NewID(stampOf(3)+2, s.number, 0, 4), 5: recovered.ID()} {
		if post := posts.Record(seq); post.FirstID() != want || s.followAliases(want) != post.ID() {
			t.Errorf("post %d has the first ID %v, and not %v, or that does not lead to it", seq, post.FirstID(), want)
		}
	}
}

func TestAnUpgradeRefilesTheTombstoneOfARecoveredPost(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	post := s.strandedAt(0, "k")
	tombstone := apply.NewTombstone("club", post.Displace(chain.NewID(stampOf(5), s.number, 1, 1)), nil)
	key, value := s.tombstonePair(tombstone)
	withSuffix := hashName(apply.Name{Channel: "club", User: "ada", Key: fmt.Sprintf("%-129s", "k first_id="+post.ID().String())})
	copy(key[prefixBytes:], withSuffix[:])
	ok(s.store.db.Set(key, value, nil))
	if must(s.judge().SendAgain("club", post)) == nil {
		t.Fatal("the tombstone is not misfiled")
	}
	for _, step := range stepsTo[11] {
		ok(step(s.store))
	}
	if must(s.judge().SendAgain("club", post)) != nil {
		t.Error("the deleted post would be saved again")
	}
}

func TestAPostponedPostIsMadeAgainFromItsLoggedEntry(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.saveAgain(s.strandedAt(0, "raises the level"))
	logged, postponed := s.entry(1, 2, "club", "k", []byte("text")), s.entry(1, 10, "club", "k", []byte("text"))
	postponed.Index = logged.Index
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, BaseTerm: 2, BaseIndex: 10}, Rebuild: &replica.Rebuild{
		Found: true, Tail: []*raftpb.Entry{postponed}, Logged: uint64(stampOf(2) + 1), LoggedStamps: []chain.Stamp{stampOf(2)},
	}}))
	s.save("club", "next", nil)
	post, holes := must(s.Page("club", 1, 2)).Record(2), []Hole{{leg{"club", periodOf(stampOf(10)), 2, 2}}}
	g := s.newGleaning(holes, func(nameKey []byte) ([]byte, error) { return s.store.get(s.store.db, nameKey) })
	ok(g.takeEntry(s.logKey(2), append(make([]byte, 8), logged.Data...)))
	if got := must(g.finish(holes, new(offers)))[slot{"club", 2}]; !post.Displaced() || string(got) != string(post) {
		t.Errorf("the post %q is gleaned as %q", post, got)
	}
}

func TestAnIDThatALostRecoveryGaveLeadsToThePostOfTheNext(t *testing.T) {
	t.Parallel()
	between, last := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	between.found(1)
	last.found(2)
	last.save("club", "in its place", nil)
	stranded := between.strandedAt(0, "k")
	once := between.saveAgain(stranded)
	ok(between.EachTombstone(func(t apply.Tombstone) error { return Deletions{last.Shard}.Add(t) }))
	if again := last.saveAgain(stranded); last.followAliases(once.ID()) != again.ID() {
		t.Errorf("%v leads to %v, and not to %v", once.ID(), last.followAliases(once.ID()), again.ID())
	}
}

func TestAnIDThatALostRecoveryGaveADoubtfulPostLeadsToThePostOfTheNext(t *testing.T) {
	t.Parallel()
	between, last := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	between.found(1)
	last.found(2)
	last.save("club", "in its place", nil)
	// They share a first ID.
	doubtful := func(key string) chain.Record {
		return chain.AppendWithID(nil, between.strandedAt(0, key), chain.NewID(stampOf(0)+1, between.number, 0, 0))
	}
	once := []chain.ID{between.saveAgain(doubtful("a")).ID(), between.saveAgain(doubtful("b")).ID(), between.saveAgain(doubtful("c")).ID()}
	ok(between.EachTombstone(func(t apply.Tombstone) error { return Deletions{last.Shard}.Add(t) }))
	for i, want := range []chain.ID{last.saveAgain(doubtful("a")).ID(), last.saveAgain(doubtful("b")).ID(), once[2]} {
		if got := last.followAliases(once[i]); got != want {
			t.Errorf("the ID of post %d leads to %v, and not to %v", i, got, want)
		}
	}
}

func TestAnIDThatAnEarlierReleasesLostRecoveryGaveLeadsToThePostOfTheNext(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.found(2)
	first, lost := s.strandedAt(0, "k"), chain.NewID(stampOf(0)+9, s.number, 1, 4)
	forwards := apply.AliasesOf("club", first, lost)[0]
	ok(Deletions{s.Shard}.Add(forwards))
	if again := s.saveAgain(first).ID(); s.followAliases(lost) != again {
		t.Errorf("%v leads to %v, and not to %v", lost, s.followAliases(lost), again)
	}
}

func TestAnOldTraceOfARecoveredPostCountsUntilItsLastIDHasExpired(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	shared := s.save("club", "shared", nil)
	s.found(1)
	deleted, kept := s.saveAgain(s.strandedAt(1, "deleted")), s.saveAgain(s.strandedAt(1, "kept"))
	s.cutoff = stampOf(2)
	s.save("club", "later", nil)
	// Release 0.9.0 made the trace from the post's first form alone.
	trace := apply.NewTombstone("club", deleted.AsFirst(), nil).Under(stampOf(30))
	if trace.TracesAMessageFrom(s.Cutoff().All) {
		t.Fatal("its first ID has not expired")
	}
	if recovered := s.RecoveredPosts(); !recovered.MayHave(trace.Message.ID()) || recovered.MayHave(shared) {
		t.Error("a trace that comes later would be passed over, or every trace would cost a search")
	}
	ok(Deletions{s.Shard}.Add(trace))
	ok(s.RecoveredPosts().AddTraced(t.Context()))
	s.found(2)
	for _, post := range []chain.Record{deleted, kept} {
		if now := must(s.Find(apply.Name{Channel: "club", ID: post.ID()})); now.Erased() != (post.ID() == deleted.ID()) {
			t.Errorf("after a restore the shard has %q", now)
		}
	}
}
