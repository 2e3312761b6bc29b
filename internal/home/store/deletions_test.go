package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// deletedAfter returns the messages that the set covers after a place, and where it ends.
func (s *seat) deletedAfter(place Place) (ids []chain.ID, end Place) {
	for {
		page, through, err := Deletions{s.Shard}.After(place)
		if must(through, err) == (Place{}) {
			return ids, place
		}
		for _, t := range page {
			if !t.IsTrace() {
				ids = append(ids, t.Message.ID())
			}
		}
		place = through
	}
}

func (s *seat) wantDeleted(t *testing.T, want ...chain.ID) {
	t.Helper()
	if got, _ := s.deletedAfter(Place{}); !slices.Equal(got, want) {
		t.Errorf("the set has %v, and not %v", got, want)
	}
}

func (s *seat) posts(count uint64) (ids []chain.ID) {
	for range count {
		ids = append(ids, s.commit(slowEntry(s.last+1, "club", 0)).ID)
	}
	return ids
}

func tombstone(seq uint64) apply.Tombstone {
	return apply.NewTombstone("club", chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(stampOf(seq), 7, 0, seq), User: "ada", Key: fmt.Sprint(seq)}), nil)
}

func TestADiscardKeepsACopysAppliedAndLoggedDeletionsAndNoneThatWouldFail(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	ids := s.posts(3)
	s.commit(deletion(4, "ada", false, ids[0]))
	ok(s.Write([]*replica.Write{{Entries: []*raftpb.Entry{deletion(5, "ada", false, ids[1]), deletion(6, "eve", false, ids[2])}}}))
	// Within its own epoch, another leader may yet overwrite those entries.
	ok(Deletions{s.Shard}.AddLogged(0))
	s.wantDeleted(t, ids[0])
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1}, Rebuild: &replica.Rebuild{}}))
	ok(s.store.Discard(s.number))
	s.wantDeleted(t, ids[:2]...)
}

func TestASetTellsOnlyWhatIsNewUnlessItHasGoneBack(t *testing.T) {
	s, rolledBack := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	var many []apply.Tombstone
	for seq := range uint64(tombstonesPerPage + 1) {
		many = append(many, tombstone(seq+1))
	}
	set := Deletions{s.Shard}
	ok(set.Add(many...))
	_, end := s.deletedAfter(Place{})
	ok(set.Merge(identity.Key{1}, []apply.Tombstone{many[0], tombstone(5000)}, Place{9}))
	if news, _ := s.deletedAfter(end); len(news) != 1 || must(set.Have(identity.Key{1})) != (Place{9}) {
		t.Errorf("after a merge with one new tombstone, the set tells %d", len(news))
	}
	// It has counted as far again, with one other tombstone.
	ok(Deletions{rolledBack.Shard}.Add(append([]apply.Tombstone{tombstone(6000)}, many[1:]...)...))
	if news, _ := rolledBack.deletedAfter(end); len(news) != len(many) {
		t.Errorf("a set that has gone back tells %d of %d", len(news), len(many))
	}
}

func TestTombstonesExpireWithTheirMessagesAndCursorsHold(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	set := Deletions{s.Shard}
	ok(set.Add(tombstone(1), tombstone(3), tombstone(2)))
	_, end := s.deletedAfter(Place{})
	must(set.Expire(stampOf(3)))
	s.wantDeleted(t, tombstone(3).Message.ID())
	if news, _ := s.deletedAfter(end); len(news) > 0 {
		t.Errorf("a bridge that had it all is told %v again", news)
	}
}

func TestRetentionLeavesOneNamelessTraceOfATombstoneAndKeepsErasures(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	set, erasure := Deletions{s.Shard}, erasureAt(1)
	ok(set.Add(erasure))
	for range 2 {
		ok(set.Add(tombstone(2)))
		must(set.Expire(stampOf(3)))
	}
	all, _, err := set.After(Place{})
	if len(must(all, err)) != 2 || !all[0].IsErasure() || !all[1].Traces(tombstone(2).Message) || s.count(kindTombstone) != 2 {
		t.Fatalf("the set has %q", all)
	}
	other := chain.AppendRecord(nil, chain.Fields{ID: tombstone(2).Message.ID(), User: "bob"})
	if name := all[1].Name(); name.User != "\xff" || name.Channel != "" || all[1].Traces(other) {
		t.Errorf("the trace is %q", all[1])
	}
}

func TestEveryFormatsDeletionsAreInTheSet(t *testing.T) {
	for format := 2; format <= Format; format++ {
		s := open(t, vfs.Default, copyOf(t, fixture(format)))
		if all := must(s.Tombstones(apply.Name{Channel: "staged", User: "ada", Key: "d"})); len(all) == 0 || all[len(all)-1].Deletion == nil {
			t.Errorf("format %d: the set has %v", format, all)
		}
	}
}

func TestAMigrationFindsTheDeletionsOfASpare(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	ok(s.Write([]*replica.Write{{Hard: &savepb.Hard{Version: 1}}}))
	ids := s.posts(2)
	s.commit(deletion(3, "ada", false, ids[1]))
	must(s.WriteSpare(t.Context()))
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: 1, Version: 2}, Rebuild: &replica.Rebuild{}}))
	_, end := s.deletedAfter(Place{})
	ok(Deletions{s.Shard}.Drop(end))
	s.wantDeleted(t)
	ok(harvestDeletions(s.store))
	s.wantDeleted(t, ids[1])
}

func TestAFormerSeatsLogGivesTheSameChainWithoutItsDeletedText(t *testing.T) {
	former, other := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	var entries []*raftpb.Entry
	var ids []chain.ID
	for i, key := range []string{"expired", "secret", "kept", "secret"} {
		entries = append(entries, former.entry(1, uint64(i+1), "club", key, []byte("text of "+key)))
		ids = append(ids, other.commit(entries[i]).ID)
	}
	ok(former.Write([]*replica.Write{{Entries: entries}}))
	ok(Deletions{former.Shard}.Add(apply.NewTombstone("club", must(other.Page("club", 1, 2)).Record(2), nil)))
	ok(former.store.EraseInFormerSeat(t.Context(), former.number, expiry.Cutoff{All: stampOf(2)}, func(step func() error) error { return step() }))
	shard, saved, err := former.store.Load(former.number)
	must(must(shard, err).Apply(replica.Apply{Entries: saved.Entries}))
	got := must(shard.Page("club", 0, 3))
	if must(shard.Head("club")) != must(other.Head("club")) || !got.Record(1).Erased() || !got.Record(2).Erased() || string(got.Record(3).Payload()) != "text of kept" {
		t.Errorf("of %v the former seat has %q", ids, got.Frame("club", nil).Records)
	}
}

func TestWhatHasExpiredInAFormerSeatDoesNotPassForDeleted(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	ids := s.posts(2)
	ok(s.store.EraseInFormerSeat(t.Context(), s.number, expiry.Cutoff{All: ids[1].Stamp()}, func(step func() error) error { return step() }))
	if !s.erased(1) || s.erased(2) {
		t.Fatal("the erasing does not go by the cutoff")
	}
	ok(s.Prove(t.Context()))
	s.found(1)
	if s.wantDeleted(t); s.Cutoff().All != ids[1].Stamp() || must(s.Head("club")).ID != ids[1] {
		t.Errorf("the epoch begins with the cutoff %d and the head %v", s.Cutoff().All, must(s.Head("club")).ID)
	}
}

func TestAnErasureReachesThePostsThatOnlyAFormerSeatHas(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	ids := s.posts(2)
	ok(Deletions{s.Shard}.Add(apply.NewErasure("ada", chain.NewID(ids[0].Stamp(), s.number, 1, 0))))
	ok(s.store.EraseInFormerSeat(t.Context(), s.number, expiry.Cutoff{}, func(step func() error) error { return step() }))
	if !s.erased(1) || s.erased(2) {
		t.Error("the erasing does not go by the erasure's time")
	}
}

// Release 0.6.0 held the key of a deleted message that it gave up by a deletion under that key, without a sender.
func TestAMigrationKeepsAKeyThatOnlyADeletionHeld(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	givenUp := chain.NewID(stampOf(1), s.number, 0, 1)
	holder := chain.AppendRecord(nil, chain.Fields{Kind: wire.Kind_KIND_DELETION, ID: chain.NewID(stampOf(2), s.number, 1, 2), User: "ada", Key: "secret", Payload: givenUp[:]})
	ok(s.Stage(0, "club", must(chain.NewRun(1, chain.Hash{}, holder))))
	ok(harvestDeletions(s.store))
	s.found(2)
	s.wantKeyHeld(t, "secret", givenUp)
}

// Its leader may die before it hears of the deletion.
func TestASeatMeetsATombstoneAgainWhenItStoresARetryOfItsMessage(t *testing.T) {
	lost, follower := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	follower.found(1)
	for seq, key := range []string{"retried", "reused"} {
		lost.save("club", key, []byte("secret"))
		ok(Deletions{follower.Shard}.Add(apply.NewTombstone("club", must(lost.Page("club", 0, uint64(seq+1))).Record(uint64(seq+1)), nil)))
	}
	deleted, honoured := follower.deletedAfter(Place{})
	follower.save("club", "retried", []byte("secret"))
	follower.save("club", "reused", []byte("another text"))
	if again, _ := follower.deletedAfter(honoured); !slices.Equal(again, deleted[:1]) {
		t.Errorf("of %v the seat meets %v again", deleted, again)
	}
}

// Releases up to 0.8.1 take a trace for the erasure of its user. A tombstone of a lost record is damage to them.
func TestATraceHasTheUserOfNoRecord(t *testing.T) {
	user := tombstone(2).Under(stampOf(3)).Name().User
	if lost := user == ""; lost || chain.CheckName("user name", user) == nil {
		t.Errorf("a trace has the user %q", user)
	}
}
