package store

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// closedAfterAPost leaves a store in /data, whose channel "club" has one message.
func closedAfterAPost(files vfs.FS, closeStore func(*Store) error) {
	folder := must(Lock(files, "/data"))
	opened := must(folder.Open(network, quiet))
	shard, saved, err := opened.Load(7)
	(&seat{Shard: must(shard, err), saved: saved}).save("club", "a", nil)
	ok(errors.Join(closeStore(opened), folder.Close()))
}

func removeWriteAheadLogs(files vfs.FS) {
	for _, name := range must(files.List("/data/db")) {
		if _, isLog := logNumber(name); isLog {
			ok(files.Remove("/data/db/" + name))
		}
	}
}

func TestAClosedStoreHasNothingOnlyInAWriteAheadLog(t *testing.T) {
	files := vfs.NewMem()
	closedAfterAPost(files, (*Store).Close)
	removeWriteAheadLogs(files)
	if head := must(open(t, files, "/data").Head("club")); head.ID.Seq() != 1 {
		t.Errorf("the channel ends at seq %d", head.ID.Seq())
	}
}

func TestAClosedStoreWhoseManifestLacksTheLastFlushIsDamaged(t *testing.T) {
	files := vfs.NewCrashableMem()
	closedAfterAPost(files, (*Store).Close)
	removeWriteAheadLogs(files)
	ok(syncDir(files, "/data/db"))
	manifests := slices.DeleteFunc(must(files.List("/data/db")), func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })
	path := "/data/db/" + slices.Max(manifests)
	sound := must(io.ReadAll(must(files.Open(path))))
	for _, lost := range []int{1, 20} {
		host := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		must(must(host.Create(path, vfs.WriteCategoryUnspecified)).Write(slices.Clone(sound[:len(sound)-lost])))
		if _, err := must(Lock(host, "/data")).Open(network, quiet); !errors.Is(err, ErrDamaged) {
			t.Errorf("without its last %d bytes, it opens with %v", lost, err)
		}
	}
}

type diskWithoutRoom struct{ vfs.FS }

func (diskWithoutRoom) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 10}, nil
}

func TestAStoreOnAFullDiskClosesWithoutAFlush(t *testing.T) {
	files := diskWithoutRoom{vfs.NewMem()}
	tables := func() int { return len(onlyTables(must(files.List("/data/db")))) }
	var before int
	closedAfterAPost(files, func(s *Store) error {
		before = tables()
		return s.Close()
	})
	if after := tables(); after > before {
		t.Errorf("closing wrote %d tables", after-before)
	}
}
