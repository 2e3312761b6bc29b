package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// talk is a log of posts and deletions under retention, and what a watcher must be told at its end.
type talk struct {
	log       []*raftpb.Entry
	leader    *seat
	posts     uint64
	previewed chain.ID
}

// newTalk logs the first entries as format 6 did.
func newTalk(t *testing.T, random *rand.Rand, entries, oldEntries uint64) talk {
	const kept = 8
	k := talk{leader: open(t, vfs.NewMem(), "/data")}
	var undeleted []chain.ID
	for index := uint64(1); index <= entries; index++ {
		entry, deletes := slowEntry(index, "club", 0), len(undeleted) > 0 && random.IntN(2) == 0
		if deletes = deletes && undeleted[len(undeleted)-1].Seq()+kept > index; deletes {
			entry = deletion(index, "ada", true, undeleted[len(undeleted)-1])
		}
		batch := new(savepb.Batch)
		ok(batch.UnmarshalVTUnsafe(entry.Data))
		if batch.Cutoff = uint64(slowStamp(max(index, kept) - kept)); index <= oldEntries {
			batch.Cutoff, batch.UncountedCutoff = 0, batch.Cutoff
		}
		entry.Data = savepb.Encode(batch)
		id := k.leader.commit(entry).ID
		if k.log = append(k.log, entry); id.Seq() != index {
			t.Fatalf("entry %d was saved as %v", index, id)
		}
		if !deletes || index+kept < oldEntries {
			k.posts++
		}
		if deletes {
			undeleted, k.previewed = undeleted[:len(undeleted)-1], chain.ID{}
		} else {
			undeleted, k.previewed = append(undeleted, id), id
		}
	}
	return k
}

func (k talk) want(t *testing.T, who string, s *seat) {
	t.Helper()
	got := must(s.Summary("club", true))
	if got.ID.Seq() != uint64(len(k.log)) || got.Posts != k.posts || chain.IDFromBytes(got.Preview.GetId()) != k.previewed {
		t.Fatalf("%s has seq %d, %d posts and the preview %v: want %d posts and that of %v", who, got.ID.Seq(), got.Posts, got.Preview, k.posts, k.previewed)
	}
}

func (s *seat) forgetTallies() {
	ok(s.repair(func(batch *pebble.Batch) error {
		return s.eachChannel(s.store.db, func(name string, c channel) error {
			c.tally = tally{}
			s.putChannel(batch, name, c)
			return nil
		})
	}))
}

func TestSeatsCountAlikeWhereverTheUpgradeFoundThem(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		oldEntries := random.Uint64N(31)
		k, s := newTalk(t, random, 30+random.Uint64N(10), oldEntries), open(t, vfs.NewMem(), "/data")
		applied := random.Uint64N(oldEntries + 1)
		for _, entry := range k.log[:applied] {
			if s.commit(entry); random.IntN(10) == 0 {
				s.sweep()
			}
		}
		s.forgetTallies()
		ok(s.countPosts())
		for rest := k.log[applied:]; len(rest) > 0; s.sweep() {
			if random.IntN(8) == 0 {
				k.leader.sweep()
				s.refillFrom(k.leader, 100)
				break
			}
			some := rest[:1+random.IntN(min(len(rest), 15))]
			must(s.Apply(replica.Apply{Entries: some}))
			rest = rest[len(some):]
		}
		k.want(t, "the leader", k.leader)
		k.want(t, "the upgraded seat", s)
		k.leader.found(1)
		k.want(t, "a survivor", k.leader)
	}
}

func TestAPreviewIsOfTheNewestPostWhileThatIsKept(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	first, second := s.commit(slowEntry(1, "club", 0)).ID, s.commit(slowEntry(2, "club", 0)).ID
	s.commit(deletion(3, "ada", true, first))
	if got := must(s.Summary("club", true)); chain.IDFromBytes(got.Preview.GetId()) != second || got.Posts != 2 {
		t.Errorf("after an older post's deletion: %+v", got)
	}
	s.commit(slowEntry(4, "other", slowStamp(3)))
	for _, when := range []string{"before", "after"} {
		if got := must(s.Summary("club", true)); got.Preview != nil || got.Posts != 2 {
			t.Errorf("expired, %s the sweep: %+v", when, got)
		}
		s.sweep()
	}
}

func TestEveryFormatsPostsAreCounted(t *testing.T) {
	for format := 1; format <= Format; format++ {
		s := open(t, vfs.Default, copyOf(t, fixture(format)))
		for name, want := range map[string]uint64{"club": 2, "staged": 0} {
			if got := must(s.Summary(name, false)).Posts; got != want {
				t.Errorf("format %d has %d posts in %s", format, got, name)
			}
		}
	}
}

func TestAMigrationCountsTheDeletionsOfADamagedTable(t *testing.T) {
	p := newPair(t)
	p.commit(deletion(3, "ada", false, p.posts(2)[0]))
	p.restart(0, nil, p.table(kindRecord))
	p.forgetTallies()
	ok(p.countPosts())
	if got := must(p.Summary("club", true)); got.Posts != 2 || len(must(p.Rots())) == 0 {
		t.Errorf("got %+v beside the damage %v", got, must(p.Rots()))
	}
}
