package store

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// killed returns the files as a kill leaves them, all synced.
func killed(files *vfs.MemFS) *vfs.MemFS {
	return files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func lastNamed(files vfs.FS, part string) string {
	return "/data/db/" + slices.Max(slices.DeleteFunc(must(files.List("/data/db")), func(name string) bool {
		return !strings.HasPrefix(name, part) && !strings.HasSuffix(name, part)
	}))
}

// withoutLastFlush returns a data folder whose one post lies only in tables that the manifest has lost.
func withoutLastFlush(t *testing.T) *vfs.MemFS {
	files := vfs.NewCrashableMem()
	s := open(t, files, "/data")
	// The last record of the manifest must be a flush's.
	s.store.events.compactions.allowed.Store(false)
	ok(s.store.db.Flush())
	s.save("club", "a", nil)
	ok(s.store.db.Flush())
	files = killed(files)
	manifest, liveLog := lastNamed(files, "MANIFEST-"), lastNamed(files, ".log")
	for _, name := range must(files.List("/data/db")) {
		if path := "/data/db/" + name; strings.HasSuffix(name, ".log") && path != liveLog {
			ok(files.Remove(path))
		}
	}
	whole := readFile(files, manifest)
	must(must(files.Create(manifest, vfs.WriteCategoryUnspecified)).Write(whole[:len(whole)-10]))
	ok(syncDir(files, "/data/db"))
	return files
}

func TestEveryStartNoticesAManifestThatLacksItsLastFlush(t *testing.T) {
	t.Parallel()
	files := withoutLastFlush(t)
	// Pebble deletes in the background, so each start is another race.
	for start := range 200 {
		if opened, err := must(Lock(killed(files), "/data")).Open(network, quiet); !errors.Is(err, ErrDamaged) {
			t.Fatalf("start %d ended with %v", start, errors.Join(err, opened.Close()))
		}
	}
}

func TestAStoreWhoseCopyIsInItsSpareUpgradesAtItsFirstStart(t *testing.T) {
	for format := 5; format <= Format; format++ {
		dir := copyOf(t, fixture(format))
		// The fixtures' own notes claim an empty log, so their spares would not count.
		ok(os.WriteFile(dir+"/db/spare-7/"+spareNoteName, []byte(`{"copy":{"term":1,"index":3},"hard":"CAEgAigB"}`), 0o600))
		db := must(pebble.Open(dir+"/db", tuned(vfs.Default, newEvents(quiet, nil))))
		ok(errors.Join(
			db.DeleteRange(prefix(kindRecord, 7, 0), prefix(kindRecord, 8, 0), nil),
			db.DeleteRange(prefix(kindLog, 7, 0), prefix(kindLog, 8, 0), nil),
			db.Set(prefix(kindHard, 7, 0), savepb.Encode(&savepb.Hard{Version: 2, Epoch: 2}), nil), db.Close(),
		))
		folder := must(Lock(vfs.Default, dir))
		s, err := folder.Open(network, quiet)
		if err != nil {
			t.Fatalf("format %d: %v", format, err)
		}
		must(s.SettleSpare(7, 3))
		shard, _, err := s.Load(7)
		if first := must(must(shard, err).Page("club", 0, 2)).Record(1); string(first.Payload()) != "hello" {
			t.Errorf("format %d: the first post is %q", format, first)
		}
		ok(errors.Join(s.Close(), folder.Close()))
	}
}

func TestAPowerCutInTheStartAfterAKillIsNoDamage(t *testing.T) {
	t.Parallel()
	files := vfs.NewCrashableMem()
	s := open(t, files, "/data")
	saved := s.save("club", "a", nil)
	ok(s.store.Sync())
	log := lastNamed(files, ".log")
	synced := len(readFile(files, log))
	s.save("club", "b", nil)
	ok(s.store.Sync())
	// The second post is left only in the page cache.
	files = killed(files)
	whole := readFile(files, log)
	file := must(files.Create(log, vfs.WriteCategoryUnspecified))
	must(file.Write(whole[:synced]))
	ok(errors.Join(file.Sync(), syncDir(files, "/data/db")))
	must(file.Write(whole[synced:]))

	var mu sync.Mutex
	var cuts []*vfs.MemFS
	open(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		cuts = append(cuts, files.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	})), "/data")
	mu.Lock()
	defer mu.Unlock()
	for step, left := range cuts {
		again, err := must(Lock(left, "/data")).Open(network, quiet)
		if err != nil {
			t.Fatalf("after a cut at step %d: %v", step, err)
		}
		shard, _, err := again.Load(7)
		if head := must(must(shard, err).Head("club")); head.ID.Seq() < saved.Seq() {
			t.Errorf("a cut at step %d has lost the saved post", step)
		}
		ok(again.Close())
	}
}
