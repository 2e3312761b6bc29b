package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAStartFlushesManyPeriodsIntoFewTables(t *testing.T) {
	files := vfs.NewCrashableMem()
	s := open(t, files, "/data")
	s.chat(rand.New(rand.NewPCG(1, 1)), 100, 10)
	ok(s.store.Sync())
	after := open(t, files.CrashClone(vfs.CrashCloneCfg{}), "/data")
	if tables := len(recordTables(after.store.db)); tables > 2 {
		t.Errorf("there are %d", tables)
	}
	after.wantSame(t, s, kindRecord)
}

// Formats before 8 have a table for each period too.
func TestAQuietShardsTablesAreMergedWhereverThePowerFails(t *testing.T) {
	t.Parallel()
	const periods = 100
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	s := open(t, files, "/data")
	for index := range uint64(periods) {
		s.applySends(slowStamp(4*index), &wire.Content{Channel: clubs[random.IntN(3)], User: "ada", Payload: make([]byte, leastVolumeBytes/50)})
		p := periodOf(slowStamp(4 * index))
		ok(s.store.db.Compact(t.Context(), s.periodKey(p, 0), s.periodKey(p+1, 0), false))
	}
	if tables := len(recordTables(s.store.db)); tables != periods {
		t.Fatalf("the test begins with %d tables", tables)
	}
	s.settle()
	merge := func(s *seat) { ok(s.store.MergeSmallTables(t.Context())) }
	for syncs, all := int32(0), int32(1); syncs <= all; syncs++ {
		var crashed *vfs.MemFS
		crashed, all = runUntil(files.CrashClone(vfs.CrashCloneCfg{}), syncs, merge)
		after := open(t, crashed, "/data")
		merge(after)
		after.wantSame(t, s, kindRecord)
		if tables := len(recordTables(after.store.db)); tables > 8 {
			t.Fatalf("two volumes' worth of bytes lie in %d tables", tables)
		}
	}
}
