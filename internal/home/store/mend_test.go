package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/base/abrupt"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/rig/slow"
)

func readFile(files vfs.FS, path string) []byte {
	file, err := files.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	return must(io.ReadAll(file))
}

func writeFile(files vfs.FS, path string, data []byte) {
	file := must(files.Create(path, vfs.WriteCategoryUnspecified))
	must(file.Write(slices.Clone(data)))
	ok(errors.Join(file.Sync(), file.Close()))
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// pair is a seat whose disk is about to be damaged, and a sound one with the same messages.
type pair struct {
	*seat
	t      *testing.T
	files  *vfs.MemFS
	helper *seat
	ids    map[string]chain.ID
}

func newPair(t *testing.T) *pair {
	p := &pair{t: t, files: vfs.NewCrashableMem(), helper: open(t, vfs.NewMem(), "/data"), ids: map[string]chain.ID{}}
	p.seat = open(t, p.files, "/data")
	// The tables stay as they were made until the restart.
	p.store.events.compactions.allowed.Store(false)
	return p
}

// table posts to some channels, and returns the path of the table of one kind that this makes.
func (p *pair) table(kind byte, channels ...string) string {
	for _, name := range channels {
		key := fmt.Sprint(name, "/", p.last)
		p.helper.save(name, key, []byte("text of "+key))
		p.ids[key] = p.save(name, key, []byte("text of "+key))
	}
	ok(p.store.db.Flush())
	tables := slices.DeleteFunc(must(p.store.listTables()), func(table pebble.SSTableInfo) bool { return table.Smallest.UserKey[0] != kind })
	return "/data/db/" + fileOf(slices.MaxFunc(tables, func(a, b pebble.SSTableInfo) int { return int(a.FileNum) - int(b.FileNum) }))
}

// restart empties the cache. It flips a bit in each of some files, so far from their start or end.
func (p *pair) restart(at int, injector errorfs.InjectorFunc, paths ...string) {
	ok(p.store.Sync())
	p.files = p.files.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range paths {
		data := readFile(p.files, path)
		data[(len(data)+at)%len(data)] ^= 1
		writeFile(p.files, path, data)
	}
	if injector == nil {
		injector = func(errorfs.Op) error { return nil }
	}
	p.seat = open(p.t, errorfs.Wrap(p.files, injector), "/data")
}

func (p *pair) fetch(_ uint32, span Rot, take func(*savepb.Pairs) error) (replica.MarkPages, error) {
	view := must(p.helper.View())
	defer view.Close()
	return replica.OnePage(must(view.Marks())), view.Range(span.Lower, span.Upper, take)
}

func (p *pair) mend(rot Rot) error { return p.Mend(p.t.Context(), rot, p.fetch) }

// mendAll mends what has been noticed, until nothing is.
func (p *pair) mendAll() {
	for rots := must(p.store.Rots()); len(rots) > 0; rots = must(p.store.Rots()) {
		if err := p.mend(rots[0]); err != nil {
			p.t.Fatal(err)
		}
	}
}

func (p *pair) wantWhole() {
	p.t.Helper()
	for key, id := range p.ids {
		name, _, _ := strings.Cut(key, "/")
		if got := p.save(name, key, []byte("text of "+key)); got != id {
			p.t.Fatalf("a repeat of %s got seq %d, not %d", key, got.Seq(), id.Seq())
		}
	}
}

func (p *pair) holders(text string) (names []string) {
	for _, name := range must(p.files.List("/data/db")) {
		if bytes.Contains(readFile(p.files, "/data/db/"+name), []byte(text)) {
			names = append(names, name)
		}
	}
	return names
}

// erase deletes a message of the channel "club", and drops the log as a seat does before a purge.
func (p *pair) erase(id chain.ID) {
	p.commit(deletion(p.last+1, "ada", false, id))
	p.forgetLog()
}

func TestAMendKeepsAllOfADamagedNeighbour(t *testing.T) {
	t.Parallel()
	for _, kind := range []byte{kindRecord, kindName} {
		for place, at := range map[string]int{"data": 60, "footer": -20} {
			t.Run(string(kind)+"/"+place, func(t *testing.T) {
				p := newPair(t)
				older := p.table(kind, slices.Repeat([]string{"ants", "bees", "cats"}, 10)...)
				newer := p.table(kind, "bees", "bees")
				p.restart(at, nil, older, newer)
				p.store.scrubNow(filepath.Base(newer))
				p.mendAll()
				ok(p.store.Scrub(t.Context()))
				p.mendAll()
				p.wantWhole()
			})
		}
	}
}

func TestATableThatCannotBeReadIsMended(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	bad := p.table(kindRecord, "club", "chess")
	p.restart(0, func(op errorfs.Op) error {
		if op.Path == bad && op.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	})
	if _, err := p.Page("club", 0, 1); !errors.Is(err, ErrRotten) {
		t.Fatalf("a read got %v", err)
	}
	p.table(kindRecord, "club")
	await(t, "a compaction to fail", func() bool { return !p.store.events.compactions.allowed.Load() })
	p.mendAll()
	p.wantWhole()
}

func TestAPurgeReachesWhatAMendLeftOfATable(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.table(kindRecord, "ants", "club")
	p.store.events.compactions.allow()
	ok(p.store.db.Compact(t.Context(), []byte{kindRecord}, []byte{kindRecord + 1}, false))
	p.store.events.compactions.allowed.Store(false)
	bad := p.table(kindRecord, "bees", "dogs")
	p.restart(60, nil, bad)
	p.store.scrubNow(filepath.Base(bad))
	p.mendAll()
	p.erase(p.ids["club/1"])
	p.purge()
	await(t, "the text to go", func() bool { return len(p.holders("text of club/1")) == 0 })
	delete(p.ids, "club/1")
	p.wantWhole()
}

func TestAFileThatCouldNotBeDeletedIsTriedAgain(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	old := p.table(kindRecord, "club")
	var failed atomic.Bool
	p.restart(0, func(op errorfs.Op) error {
		if op.Path == old && op.Kind == errorfs.OpRemove && !failed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})
	p.erase(p.ids["club/0"])
	p.purge()
	await(t, "the text to go", func() bool {
		ok(p.store.RetryRemovals())
		return len(p.holders("text of club/0")) == 0
	})
	if !failed.Load() {
		t.Error("the first try did not fail")
	}
}

func TestANeighbourThatGoesBadDuringAMendIsNotDropped(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	neighbour, bad := p.table(kindName, slices.Repeat([]string{"ants", "bees", "cats"}, 10)...), p.table(kindName, "bees", "bees")
	p.restart(60, nil, bad)
	var failing atomic.Bool
	files := p.files.CrashClone(vfs.CrashCloneCfg{})
	err := abrupt.Run(func(halt func(error)) error {
		s := must(openMortal(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Path == neighbour && op.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			return nil
		})), halt))
		s.scrubNow(filepath.Base(bad))
		shard, _, err := s.Load(7)
		ok(err)
		return shard.Mend(t.Context(), must(s.Rots())[0], func(epoch uint32, span Rot, take func(*savepb.Pairs) error) (replica.MarkPages, error) {
			failing.Store(true)
			return p.fetch(epoch, span, take)
		})
	})
	if !errors.Is(err, errDead) {
		t.Errorf("the mending ended with %v", err)
	}
	p.seat = open(t, files.CrashClone(vfs.CrashCloneCfg{}), "/data")
	p.store.scrubNow(filepath.Base(bad))
	p.mendAll()
	p.wantWhole()
}

func TestAMendingThatCanNeverBeFlushedDoesNotHangTheStart(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.restart(-20, nil, p.table(kindRecord, "ants", "bees", "cats"))
	halted := make(chan error)
	files, events := p.files.CrashClone(vfs.CrashCloneCfg{}), newEvents(quiet, func(cause error) { halted <- cause })
	// As in release 0.3.0.
	options := tuned(files, events)
	options.Experimental.DisableIngestAsFlushable = nil
	db, key := must(pebble.Open("/data/db", options)), p.keyOf("bees", p.ids["bees/1"])
	ok(db.Set(key, nil, pebble.Sync))
	// The flush dies with Pebble's lock, which the excise may still be waiting for.
	go func() { ok(db.Excise(t.Context(), pebble.KeyRange{Start: key, End: append(slices.Clone(key), 0)})) }()
	if cause := <-halted; !errors.Is(cause, errWedged) {
		t.Fatal(cause)
	}

	files = files.CrashClone(vfs.CrashCloneCfg{})
	if err := abrupt.Run(func(halt func(error)) error {
		_, err := openMortal(files, halt)
		return err
	}); !errors.Is(err, errWedged) {
		t.Fatalf("the start ended with %v", err)
	}
	if saved := open(t, files.CrashClone(vfs.CrashCloneCfg{}), "/data").saved; !saved.SetAside {
		t.Errorf("the next start has %v", saved)
	}
}

func TestADamagedTableOfADiscardedShardHoldsUpNoPurge(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	p := newPair(t)
	ok(p.Write([]*replica.Write{{Hard: &savepb.Hard{Version: 1}}}))
	bad := p.table(kindRecord, "club", "chess")
	p.restart(-20, nil, bad)
	p.store.scrubNow(filepath.Base(bad))
	rot := must(p.store.Rots())[0]
	if ok(p.store.DropDiscarded(t.Context(), rot)); len(must(p.store.Rots())) == 0 {
		t.Fatal("a table of a shard that is kept was dropped")
	}
	ok(p.store.Discard(p.number))
	ok(p.store.DropDiscarded(t.Context(), rot))
	p.purge()
	await(t, "the text to go", func() bool { return len(p.holders("text of")) == 0 })
}

func TestAMendChecksWhatItBrings(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.table(kindRecord, "club", "chess")
	// The other seat still has the text, as one of release 0.3.0 may.
	id := p.ids["club/0"]
	text := must(p.store.get(p.store.db, p.keyOf("club", id)))
	p.helper.commit(deletion(3, "ada", false, id))
	p.commit(deletion(3, "ada", false, id))
	ok(p.helper.store.db.Set(p.keyOf("club", id), text, pebble.NoSync))
	lower, upper := p.bounds(kindRecord)
	if ok(p.mend(Rot{p.number, lower, upper})); !p.erased(1) {
		t.Error("the mending brought deleted text back")
	}
	ok(p.helper.store.db.Delete(p.keyOf("chess", p.ids["chess/1"]), pebble.NoSync))
	if err := p.mend(Rot{p.number, lower, upper}); !errors.Is(err, ErrDamaged) {
		t.Errorf("a mending that left a hole ended with %v", err)
	}
}

// Pebble shows that a range is cut out a moment before it shows what replaces it.
func TestNoReadSeesTheRangeOfAMendingEmpty(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.table(kindRecord, "club", "club")
	var readers sync.WaitGroup
	var done atomic.Bool
	for _, read := range []func() bool{
		func() bool { _, err := p.Page("club", 0, 2); return err == nil },
		func() bool { return must(p.Find(apply.Name{Channel: "club", User: "ada", Key: "club/0"})) != nil },
		func() bool {
			posts, _, _ := p.PostsBy(t.Context(), "ada", nil)
			return len(posts) == 2
		},
	} {
		readers.Go(func() {
			for ; !done.Load(); runtime.Gosched() {
				if !read() {
					t.Error("a read found no messages")
					return
				}
			}
		})
	}
	for i := 0; i < 200 && !t.Failed(); i++ {
		lower, upper := p.bounds([]byte{kindRecord, kindName}[i%2])
		ok(p.mend(Rot{p.number, lower, upper}))
	}
	done.Store(true)
	readers.Wait()
}
