package store

import (
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAPostThatArrivesBehindItsTombstoneOrTheCutoffIsStagedWithoutItsText(t *testing.T) {
	t.Parallel()
	leader, behind := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	behind.store.folder.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30})
	ids := leader.posts(5)
	run := must(leader.Page("club", 0, 5))
	ok(Deletions{behind.Shard}.Add(apply.NewTombstone("club", run.Record(4), nil), apply.NewTombstone("other", run.Record(3), nil)))
	ok(behind.EraseAheadOfLog(t.Context(), Place{}, expiry.Cutoff{All: ids[1].Stamp()}))
	ok(behind.Stage(0, "club", run))
	var erased []uint64
	for _, id := range ids {
		if record, hash, err := behind.record("club", id); must(hash, err) != run.HashAt(id.Seq()) {
			t.Errorf("seq %d has another hash", id.Seq())
		} else if record.Erased() {
			erased = append(erased, id.Seq())
		}
	}
	if !slices.Equal(erased, []uint64{1, 4}) {
		t.Errorf("seqs %v are erased", erased)
	}
}

func (s *stateSeat) withRoom() *stateSeat {
	s.store.folder.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30})
	return s
}

func TestACopyThatHearsOfTheCutoffKeepsTheValuesFromBeforeIt(t *testing.T) {
	t.Parallel()
	for name, hear := range map[string]func(*stateSeat, expiry.Cutoff) error{
		"a seat":   func(s *stateSeat, c expiry.Cutoff) error { return s.EraseAheadOfLog(t.Context(), Place{}, c) },
		"a backup": func(s *stateSeat, c expiry.Cutoff) error { return s.EraseInHeldCopy(t.Context(), c) },
	} {
		for _, byPrefix := range []bool{false, true} {
			w := worldWithoutRetention(t, 0)
			post := w.leader.send("ada", &wire.Content{Channel: "club", Key: "a"}).ID
			w.leader.write("ada", keyed.Write{Name: "topic", Shared: true, Value: []byte("chess")})
			w.leader.write("ada", keyed.Write{Name: "read", Value: []byte("42")})
			cutoff := expiry.Cutoff{All: w.leader.now()}
			if byPrefix {
				cutoff = expiry.Cutoff{Own: expiry.Own("").With(expiry.Scope{Name: "cl", Prefix: true}, cutoff.All)}
			}
			ok(hear(w.refilled.withRoom(), cutoff))
			w.refilled.catchUpWith(w.leader)
			if read, _, _ := w.refilled.readAll(&wire.StateQuery{}); !maps.Equal(read, picture{{name: "topic"}: "chess", {name: "read", owner: "ada"}: "42"}) {
				t.Errorf("under the cutoff %v, %s has copied the state %v", cutoff, name, read)
			}
			if !must(w.refilled.Find(apply.Name{Channel: "club", ID: post})).Erased() {
				t.Errorf("under the cutoff %v, %s has copied an expired text", cutoff, name)
			}
		}
	}
}
