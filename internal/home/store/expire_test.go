package store

import (
	"errors"
	"io"
	"math/rand/v2"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// retain logs a cutoff in the middle of the period that lies some periods back.
func (s *seat) retain(periods period) {
	now := chain.Stamp(s.progress.Stamp)
	s.cutoff = (periodOf(now) - periods).start() + 2
	s.applySends(now)
}

// oldestText returns the first period of which some file has text from chat.
func oldestText(files vfs.FS) period {
	oldest, text := everyPeriod, regexp.MustCompile(`<text of period (\d+)>`)
	for _, name := range must(files.List("/data/db")) {
		if file, err := files.Open("/data/db/" + name); err == nil {
			for _, found := range text.FindAllSubmatch(must(io.ReadAll(file)), -1) {
				oldest = min(oldest, period(must(strconv.Atoi(string(found[1])))))
			}
			ok(file.Close())
		}
	}
	return oldest
}

func (s *seat) awaitNoExpiredText(t *testing.T) {
	t.Helper()
	// Pebble deletes files in the background.
	await(t, "expired text to leave the disk", func() bool { return oldestText(s.store.folder.fs) >= periodOf(chain.Stamp(s.Cutoff())) })
}

func TestDroppingPeriodsLeavesWhatSweepingThemWould(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		dropped, swept := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
		for round := range uint32(4) {
			for _, s := range []*seat{dropped, swept} {
				random := rand.New(rand.NewPCG(seed, uint64(round)))
				for range 3 {
					s.chat(random, 1+random.IntN(20), 3000)
					if random.IntN(2) == 0 {
						s.found(s.epoch + 1)
					}
					ok(s.store.db.Flush())
				}
				s.retain(period(random.IntN(30)))
			}
			dropped.sweep()
			for next := must(swept.Sweep("")); next != ""; {
				next = must(swept.Sweep(next))
			}
			dropped.wantSame(t, swept, kindChannel, kindStretch, kindName, kindRecord, kindCursor)
			dropped.purge()
			dropped.awaitNoExpiredText(t)
		}
	}
}

func TestABacklogGoesWithoutBeingRewritten(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.chat(rand.New(rand.NewPCG(1, 1)), 300, 10_000)
	ok(s.store.db.Compact(t.Context(), []byte{0}, []byte{255}, false))
	s.retain(3)
	before := s.store.db.Metrics()
	ok(s.Expire(t.Context()))
	logged := s.store.db.Metrics().WAL.BytesIn - before.WAL.BytesIn
	s.purge()
	s.awaitNoExpiredText(t)
	if written := s.store.db.Metrics().Total().TableBytesCompacted - before.Total().TableBytesCompacted; written > 1<<20 || logged > 20<<10 {
		t.Errorf("dropping 9 MB has logged %d bytes, and written %d in tables", logged, written)
	}
}

// runUntil returns what a power cut leaves after so many syncs of some work, and how many that has in all.
func runUntil(files *vfs.MemFS, syncs int32, work func(*seat)) (*vfs.MemFS, int32) {
	var crashed *vfs.MemFS
	var count atomic.Int32
	var counting atomic.Bool
	folder := must(Lock(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData; isSync && counting.Load() {
			if done := count.Add(1) - 1; done == syncs {
				crashed = files.CrashClone(vfs.CrashCloneCfg{})
			}
		}
		return nil
	})), "/data"))
	opened := must(folder.Open(network, quiet))
	shard, _, err := opened.Load(7)
	ok(err)
	counting.Store(true)
	work(&seat{Shard: shard})
	ok(errors.Join(opened.Close(), folder.Close()))
	if crashed == nil {
		crashed = files.CrashClone(vfs.CrashCloneCfg{})
	}
	return crashed, count.Load()
}

func TestABacklogGoesWhereverThePowerFails(t *testing.T) {
	t.Parallel()
	files := vfs.NewCrashableMem()
	s := open(t, files, "/data")
	s.chat(rand.New(rand.NewPCG(1, 1)), 60, 100)
	s.retain(10)
	ok(s.store.db.Flush())
	before := files.CrashClone(vfs.CrashCloneCfg{})
	expire := func(s *seat) {
		s.sweep()
		s.purge()
	}
	expire(s)
	for syncs, all := int32(0), int32(1); syncs <= all; syncs++ {
		var crashed *vfs.MemFS
		crashed, all = runUntil(before.CrashClone(vfs.CrashCloneCfg{}), syncs, expire)
		after := open(t, crashed, "/data")
		ok(after.Audit(t.Context(), true))
		expire(after)
		after.wantSame(t, s, kindChannel, kindStretch, kindName, kindRecord)
		after.awaitNoExpiredText(t)
	}
}

func TestStaleSendKeysStillGoAfterAForceHasKeptThem(t *testing.T) {
	s, survivor := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	s.chatTo(1, 100)
	survivor.chatTo(1, 100)
	ok(s.Expire(t.Context()))
	survivor.sweep()
	survivor.found(1)
	s.followForce(t, survivor)
	s.refillAtOnce(survivor)
	ok(s.DropSpare())
	s.sweep()
	s.wantSame(t, survivor, kindName)
}

func TestOnlyDeletionsInManyPeriodsAreABacklog(t *testing.T) {
	for periods, want := range map[int]bool{3: false, 100: true} {
		s := open(t, vfs.NewMem(), "/data")
		var deletions []*wire.Content
		for i := range 100 {
			s.applySends(slowStamp(uint64(4*(i*periods/100))), &wire.Content{Channel: "club", User: "ada"})
			id := must(s.Head("club")).ID
			deletions = append(deletions, &wire.Content{Kind: wire.Kind_KIND_DELETION, Channel: "club", User: "ada", Payload: id[:]})
		}
		if must(s.store.Residue()).IsBacklog() {
			t.Error("posts alone are a backlog")
		}
		if s.applySends(chain.Stamp(s.progress.Stamp), deletions...); must(s.store.Residue()).IsBacklog() != want {
			t.Errorf("deletions in %d periods are a backlog: %v", periods, !want)
		}
	}
}
