package store

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// lead overwrites a marker on each of some days, copies old values forward and lets tombstones expire. It counts the copies.
func (s *stateSeat) lead(t *testing.T, days int) (copies int) {
	t.Helper()
	s.level = feature.StateHorizon
	for range days {
		s.passed += oneDay
		s.write("cy", keyed.Write{Name: "read"})
		ok(s.TendIndex(t.Context()))
		due, _, err := s.TrimState(nil)
		for _, old := range must(due, err) {
			again := old.Renewal()
			held := must(apply.Judge{Tombstones: s.Tombstones, Epoch: s.epoch}.HeldKey(apply.NameOf(again)))
			if saved := s.send(again.User, again); held.Decided() || saved.Problem != nil {
				t.Fatalf("a copy came to %v before the log, and to %v in it", held, saved)
			}
			copies++
		}
		ok(s.TendIndex(t.Context()))
		ok(Deletions{s.Shard}.ExpireValues(t.Context(), s.Horizon()))
	}
	return copies
}

// told returns the tombstones of a user that another bridge would get.
func (s *stateSeat) told(user string) []apply.Tombstone {
	page, _, err := Deletions{s.Shard}.After(Place{})
	return slices.DeleteFunc(must(page, err), func(t apply.Tombstone) bool { return t.Name().User != user })
}

// honour takes tombstones that come late, and saves the deletions that are then owed.
func (s *stateSeat) honour(t *testing.T, late ...apply.Tombstone) {
	ok(Deletions{s.Shard}.Add(late...))
	ok(s.AddErased(t.Context(), late))
	ok(s.EachTombstone(func(known apply.Tombstone) error {
		owed, err := apply.Judge{Find: s.Find, Tombstones: s.Tombstones, Epoch: s.epoch}.Owed(known)
		if owed != nil {
			s.send(owed.User, owed)
		}
		return err
	}))
}

func (s *stateSeat) wantEntriesOf(t *testing.T, user string, want int) {
	t.Helper()
	if read, _, _ := s.readAll(&wire.StateQuery{User: user, About: s.postsInClub()}); len(read) != want {
		t.Errorf("%s has %d entries, not %d", user, len(read), want)
	}
}

func (s *stateSeat) postsInClub() [][]byte {
	if id := must(s.Head("club")).ID; id.Seq() > 0 {
		return [][]byte{id[:]}
	}
	return nil
}

// withRenamedMessage has entries of ada, bob and eve about a message to which a force has given another ID.
func withRenamedMessage(t *testing.T) *stateSeat {
	tail := []*raftpb.Entry{}
	lost := &stateSeat{seat: open(t, vfs.NewMem(), "/data")}
	log := func(user string, send *wire.Content) chain.ID {
		tail = append(tail, lost.entryOf(user, send))
		return lost.commit(tail[len(tail)-1]).ID
	}
	about := log("author", &wire.Content{Channel: "club", Key: "post"})
	for _, user := range []string{"ada", "bob", "eve"} {
		log(user, keyed.Write{Name: "like", About: about, Value: []byte(user)}.Content(clubLog, "key"))
	}
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data")}
	hard := &savepb.Hard{Epoch: 1, BaseTerm: 1, BaseIndex: uint64(len(tail) + 1)}
	must(s.Rebuild(&replica.Write{Hard: hard, Rebuild: &replica.Rebuild{Found: true, Tail: tail}}))
	return s
}

func TestAFormerSeatKeepsACopiedValueAboutARenamedMessage(t *testing.T) {
	t.Parallel()
	s, former := withRenamedMessage(t), withRenamedMessage(t)
	if copies := s.lead(t, 50); copies != 3 {
		t.Fatal(copies, "values were copied")
	}
	s.write("bob", keyed.Write{Name: "like", About: must(s.Head("club")).ID, Clears: true})
	s.wantEntriesOf(t, "ada", 1)
	s.wantEntriesOf(t, "bob", 0)
	ok(Deletions{former.Shard}.Add(slices.Concat(s.told("ada"), s.told("bob"), s.told("eve"))...))
	ok(former.store.EraseInFormerSeat(t.Context(), former.number, 0, func(step func() error) error { return step() }))
	if values, _ := former.storedValues(); values != 2 {
		t.Errorf("the former seat has %d values, and 2 still last", values)
	}
}

func TestALateClearingOrErasureReachesACopyAboutARenamedMessage(t *testing.T) {
	t.Parallel()
	s := withRenamedMessage(t)
	s.passed += oneDay
	bobs, lost := must(s.Page(clubLog, 1, 2)).Record(2), chain.NewID(s.now(), s.number, 1, 4)
	s.found(2)
	if copies := s.lead(t, 50); copies != 3 {
		t.Fatal(copies, "values were copied")
	}
	s.honour(t, apply.NewErasure("eve", lost), apply.NewValueTombstone(clubLog, bobs, lost, apply.Cleared))
	for user, want := range map[string]int{"ada": 1, "bob": 0, "eve": 0} {
		s.wantEntriesOf(t, user, want)
	}
}

func TestAnErasureReachesACopyHoweverLateItComes(t *testing.T) {
	t.Parallel()
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data")}
	s.write("eve", keyed.Write{Name: "mood", Value: []byte("from before")})
	erased := chain.NewID(s.now(), s.number, 0, 0)
	s.found(1)
	s.write("ada", keyed.Write{Name: "mood", Value: []byte("from after")})
	copies := s.lead(t, 50)
	s.found(2)
	if copies += s.lead(t, 200); copies < 10 {
		t.Fatal(copies, "values were copied")
	}
	// A place tells all that is under its name, so the first tombstone and the last make four.
	if told := s.told("eve"); len(told) == 0 || len(told) > 4 || told[0].Stamp() > erased.Stamp() {
		t.Errorf("another bridge gets %d tombstones, which must be few and begin with the first record's", len(told))
	}
	s.honour(t, apply.NewErasure("eve", erased), apply.NewErasure("ada", erased))
	s.wantEntriesOf(t, "ada", 1)
	s.wantEntriesOf(t, "eve", 0)
	s.lead(t, 80)
	ok(s.EachTombstone(func(left apply.Tombstone) error {
		if left.Name().User == "eve" && left.LivesOn() {
			t.Error("the tombstone of a copying stays long after the value has ended")
		}
		return nil
	}))
}

func TestDamagedDataKeepsAValueUntilItsCopyEnds(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, dir := &stateSeat{seat: open(t, vfs.Default, root)}, filepath.Join(root, "damaged-1")
	values := map[string]string{"ada": "Qx7-was-copied-before", "bob": "Zk3_IS_THE_ORIGINAL"}
	s.write("ada", keyed.Write{Name: "mood", Value: []byte(values["ada"])})
	s.lead(t, 50)
	s.write("bob", keyed.Write{Name: "mood", Value: []byte(values["bob"])})
	ok(s.store.db.Flush())
	ok(s.store.db.Checkpoint(dir))
	purge := s.store.AsidePurge()
	wantKept := func(user string, want bool) {
		t.Helper()
		ok(s.TendIndex(t.Context()))
		ok(purge.Run(t.Context(), network, func(uint32) chain.Stamp { return 0 }))
		has := func(path string) bool { return bytes.Contains(must(os.ReadFile(path)), []byte(values[user])) }
		if kept := slices.ContainsFunc(must(filepath.Glob(dir+"/*")), has); kept != want {
			t.Errorf("the value of %s is in the folder: %v", user, kept)
		}
	}
	for _, user := range []string{"ada", "bob"} {
		for range 7 {
			s.lead(t, 20)
			wantKept(user, true)
		}
		s.write(user, keyed.Write{Name: "mood", Clears: user == "bob"})
		wantKept(user, false)
	}
}
