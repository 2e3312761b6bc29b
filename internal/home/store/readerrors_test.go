package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/base/abrupt"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
)

// outage fails a run of the operations that look at some paths.
type outage struct {
	first, length int64
	covers        func(path string) bool
	calls         atomic.Int64
}

func (o *outage) over(files vfs.FS) vfs.FS {
	looks := []errorfs.OpKind{errorfs.OpOpen, errorfs.OpList, errorfs.OpStat, errorfs.OpFileStat, errorfs.OpFileRead, errorfs.OpFileReadAt}
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !slices.Contains(looks, op.Kind) || !o.covers(op.Path) {
			return nil
		} else if call := o.calls.Add(1); o.first <= call && call < o.first+o.length {
			return syscall.EIO
		}
		return nil
	}))
}

// eachOutage begins one at each operation in turn: for that alone, for a part of a file, and for a whole one.
func eachOutage(t *testing.T, covers func(path string) bool, play func(t *testing.T, o *outage)) {
	t.Parallel()
	for _, length := range []int64{1, 4, 60} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			t.Parallel()
			for first, reached := int64(1), true; reached && !t.Failed(); first++ {
				o := &outage{first: first, length: length, covers: covers}
				t.Run(fmt.Sprint("from ", first), func(t *testing.T) { play(t, o) })
				reached = o.calls.Load() >= first
			}
		})
	}
}

// persist repeats some work, as a bridge does, for longer than any outage lasts.
func persist(t *testing.T, work func() error) {
	t.Helper()
	err := work()
	for try := 0; err != nil && try < 100; try++ {
		err = work()
	}
	if err != nil {
		t.Fatal(err)
	}
}

func isAside(path string) bool {
	return path == "/data" || strings.HasPrefix(path, "/data/"+asidePrefix)
}

// asideWithoutLogs returns a copy that has been set aside with each post in one table only.
func asideWithoutLogs(t *testing.T) *onlyCopy {
	c := newOnlyCopy(t)
	c.post(1, "club", "club", "club")
	ok(errors.Join(c.store.wipeLogs(), syncDir(c.files, "/data/db")))
	c.setAsideWithoutKinds(string(kindLog))
	return c
}

func TestNoFailedReadMakesAForceGiveUpASoundPost(t *testing.T) {
	eachOutage(t, isAside, func(t *testing.T, o *outage) {
		c := asideWithoutLogs(t)
		c.folder.fs = o.over(c.files)
		persist(t, func() error {
			losses, err := c.Recover(t.Context(), forced())
			if errors.Is(err, ErrNoRemains) || len(losses.Holes) > 0 {
				t.Fatalf("the recovery ends with %v, and gives up %v", err, losses.Holes)
			}
			return err
		})
		must(c.store.SettleSpare(c.number, 1))
		shard, _, err := c.store.Load(c.number)
		if last := must(must(shard, err).Page("club", 0, 3)).Record(3); last.ID() != c.ids["club"][2] || last.Lost() {
			t.Errorf("the last post has become %.80q", last)
		}
	})
}

func TestNoFailedReadHidesAPostFromASifting(t *testing.T) {
	eachOutage(t, isAside, func(t *testing.T, o *outage) {
		c := asideWithoutLogs(t)
		c.folder.fs = o.over(c.files)
		folders, found := c.store.IdleFolders(forced()), []chain.ID{}
		var files []IdleFile
		persist(t, func() (err error) { files, err = folders.Files(); return err })
		for _, file := range files {
			persist(t, func() error {
				_, err := folders.EachPost(t.Context(), file, func(_ uint32, post stranded.Post) { found = append(found, post.Record.ID()) })
				return err
			})
		}
		if slices.ContainsFunc(c.ids["club"], func(id chain.ID) bool { return !slices.Contains(found, id) }) {
			t.Errorf("it finds only %v", found)
		}
	})
}

func TestNoFailedReadLetsANewFolderReplaceAnOldOne(t *testing.T) {
	eachOutage(t, isAside, func(t *testing.T, o *outage) {
		c := asideWithoutLogs(t)
		c.folder.fs = o.over(c.files)
		var aside string
		persist(t, func() (err error) { aside, err = c.store.SetAsideForSifting(c.number); return err })
		c.folder.fs = c.files
		if records, _ := c.inFolders(); aside != "/data/damaged-2" || !slices.Equal(records, c.ids["club"]) {
			t.Errorf("beside %s, the folders have %v", aside, records)
		}
	})
}

func TestNoFailedReadLetsAStartDeleteWhatTheManifestHasLost(t *testing.T) {
	// Pebble panics at some failed reads of its own files.
	covers := func(path string) bool {
		return path == "/data" || path == "/data/db" || strings.HasSuffix(path, ".sst")
	}
	eachOutage(t, covers, func(t *testing.T, o *outage) {
		files := withoutLastFlush(t)
		tables := onlyTables(must(files.List("/data/db")))
		folder := must(Lock(files, "/data"))
		folder.fs = o.over(files)
		err := abrupt.Run(func(halt func(error)) error {
			folder.Halt = halt
			s, err := folder.Open(network, quiet)
			if err == nil {
				ok(s.Close())
			}
			return err
		})
		if left := must(files.List("/data/db")); err == nil || slices.ContainsFunc(tables, func(name string) bool { return !slices.Contains(left, name) }) {
			t.Errorf("the start ends with %v, and leaves %v of %v", err, left, tables)
		}
	})
}

func TestNoFailedReadLetsAnUnsiftedFolderBeErased(t *testing.T) {
	eachOutage(t, isAside, func(t *testing.T, o *outage) {
		c := asideWithoutLogs(t)
		ok(c.folder.KeepAside("damaged-1", network))
		c.folder.fs = o.over(c.files)
		current, _ := c.folder.Asides(network)
		erased, _ := c.store.EraseAside(t.Context(), "damaged-1", func(IdleFile) bool { return false })
		c.folder.fs = c.files
		if records, _ := c.inFolders(); erased || len(current) > 0 || !slices.Equal(records, c.ids["club"]) {
			t.Errorf("%v may go, and the folder has %v", current, records)
		}
	})
}

func TestAFileWhoseLostSectorsComeBackIsSiftedAgain(t *testing.T) {
	t.Parallel()
	c, _, table := asideWithATable(t)
	failing := true
	c.failSectors(table, func(offset int64) bool { return failing && offset < 48<<10 })
	c.folder.sectors.patience = 0
	folders, sifted := c.store.IdleFolders(network), map[IdleFile]bool{}
	siftAndErase := func(beforeProof func()) bool {
		for _, file := range must(folders.Files()) {
			must(folders.EachPost(t.Context(), file, func(uint32, stranded.Post) {}))
			sifted[file] = true
		}
		beforeProof()
		must(c.store.ReadAside(network, table))
		return must(c.store.EraseAside(t.Context(), "damaged-1", func(file IdleFile) bool { return sifted[file] }))
	}
	if siftAndErase(func() { failing = false }) {
		t.Error("the folder has gone with posts that nobody has seen")
	} else if !siftAndErase(func() {}) {
		t.Error("the folder stays")
	}
}

func TestASectorIsLostOnlyAfterItHasFailedEveryReadingForLong(t *testing.T) {
	t.Parallel()
	watch, now := newSectorWatch(), time.Now()
	for step, c := range []struct {
		after  time.Duration
		unread []int
		lost   bool
	}{
		{0, []int{1, 2}, false},
		{sectorPatience - 1, []int{1}, false},
		{1, []int{1}, true},
		{1, []int{1, 2}, false},
		{sectorPatience, []int{1, 2}, true},
		{1, nil, true},
		{sectorPatience, []int{1}, false},
	} {
		if now = now.Add(c.after); watch.areLost("table", c.unread, now) != c.lost {
			t.Errorf("step %d: %v count as lost: %v", step, c.unread, !c.lost)
		}
	}
}
