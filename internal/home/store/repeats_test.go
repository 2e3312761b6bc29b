package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/slow"
)

func erasureAt(index uint64) apply.Tombstone {
	return apply.NewErasure("ada", chain.NewID(stampOf(index), 7, 0, 0))
}

func TestTombstonesDoNotMultiplyFromBridgeToBridge(t *testing.T) {
	// A bridge of release 0.8.0 sends repeats.
	page := []apply.Tombstone{erasureAt(1), erasureAt(2), erasureAt(1), erasureAt(2)}
	for hop := range 3 {
		s := open(t, vfs.NewMem(), "/data")
		set := Deletions{s.Shard}
		ok(set.Merge(identity.Key{1}, page, Place{1}))
		ok(set.Merge(identity.Key{2}, page, Place{1}))
		page, _, _ = set.After(Place{})
		if stored := must(s.Tombstones(apply.Name{User: "ada"})); len(stored) != 2 || len(page) != 2 || s.count(kindByPlace) != 2 {
			t.Fatalf("bridge %d stores %d in %d places, and tells %d", hop, len(stored), s.count(kindByPlace), len(page))
		}
	}
}

func TestATombstoneThatReturnsAfterItsExpiryIsToldOnce(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	set := Deletions{s.Shard}
	ok(set.Add(tombstone(1)))
	must(set.Expire(stampOf(2)))
	ok(set.Add(tombstone(1)))
	s.wantDeleted(t, tombstone(1).Message.ID())
}

// grownFolder returns one of format 7 in which two erasures have a thousand copies each.
func grownFolder() *vfs.MemFS {
	files := inMemory(fixture(7))
	ok(files.Remove("/data/" + backupMark))
	withDatabase(files, func(s *seat) {
		hash, place := hashName(apply.Name{User: "ada"}), Place{7: 100}
		for i := range uint64(2000) {
			t := erasureAt(1 + i%2)
			place = place.next(nil)
			ok(s.store.db.Merge(s.setKey(kindTombstone, hash[:]), savepb.Encode(apply.EncodeTombstones(t)), pebble.NoSync))
			ok(s.store.db.Set(s.setKey(kindByPlace, place[:]), hash[:], pebble.NoSync))
			ok(s.store.db.Set(append(s.byStampKey(t.Stamp()), place[:]...), hash[:], pebble.NoSync))
		}
		ok(s.store.db.Flush())
	})
	return files
}

func TestTheUpgradeShrinksASetThatHasGrown(t *testing.T) {
	plain, _ := open(t, inMemory(fixture(7)), "/data").deletedAfter(Place{})
	s := open(t, grownFolder(), "/data")
	told, _ := s.deletedAfter(Place{})
	for _, count := range []int{len(told), s.count(kindTombstone), s.count(kindByPlace), s.count(kindByStamp)} {
		if count != len(plain)+2 {
			t.Errorf("the set has %d of something, for %d tombstones", count, len(plain)+2)
		}
	}
	if stored := must(s.Tombstones(apply.Name{User: "ada"})); len(stored) != 2 {
		t.Errorf("the set has %d erasures of one user", len(stored))
	}
}

func TestTheUpgradeCutsOutADamagedTableOfTheSet(t *testing.T) {
	slow.Test(t)
	files := grownFolder()
	for _, name := range must(files.List("/data/db")) {
		if path := "/data/db/" + name; bytes.HasSuffix([]byte(name), []byte(".sst")) {
			writeFile(files, path, bytes.ReplaceAll(readFile(files, path), erasureAt(1).Message, erasureAt(3).Message))
		}
	}
	s := open(t, files, "/data")
	set := Deletions{s.Shard}
	ok(set.Add(erasureAt(1)))
	if stored := must(s.Tombstones(apply.Name{User: "ada"})); len(stored) != 1 || must(set.Have(identity.Key{2})) != (Place{}) {
		t.Errorf("the set has %d erasures, or will not ask the other bridges again", len(stored))
	}
}
