package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

// applySends commits one entry, with a post to each of some channels.
func (s *seat) applySends(at chain.Stamp, channels ...string) {
	index, batch := s.last+1, &savepb.Batch{Stamp: uint64(at), Cutoff: uint64(s.cutoff)}
	for i, name := range channels {
		batch.Sends = append(batch.Sends, savepb.Encode(&wire.Content{
			Channel: name, User: "ada", Key: fmt.Sprint(index, "-", i), Payload: fmt.Appendf(nil, "<text of period %d>", periodOf(at)),
			Sender: make([]byte, 32), Salt: make([]byte, 16), ExpiresMs: at.UnixMilli() + 1000,
		}))
	}
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: savepb.Encode(batch)}
	must(s.Apply(replica.Apply{Epoch: s.epoch, Entries: []*raftpb.Entry{entry}}))
	s.last = index
	ok(s.Write([]*replica.Write{{Hard: &savepb.Hard{Version: 1, ClearedAt: 1, Epoch: s.epoch, BaseTerm: 1, BaseIndex: index}}}))
}

// chat posts up to most messages at the start of each of the next periods. Half of those follow an election.
func (s *seat) chat(random *rand.Rand, periods, most int) {
	for range periods {
		now := max(chain.Stamp(s.progress.Stamp), stampOf(0))
		at, channels := (periodOf(now) + 1).start(), make([]string, 1+random.IntN(most))
		for i := range channels {
			channels[i] = clubs[random.IntN(len(clubs))]
		}
		if random.IntN(2) == 0 {
			ok(s.repair(func(batch *pebble.Batch) error {
				s.putGaps(batch, append(slices.Clone(s.gaps), apply.Gap{After: now, Until: at}))
				return nil
			}))
		}
		s.applySends(at, channels...)
	}
}

func (s *seat) expire() {
	for done := false; !done; {
		done = must(s.Expire(context.Background(), 0))
	}
}

func (s *seat) wantSameMessages(t *testing.T, other *seat) {
	t.Helper()
	for _, kind := range []byte{kindChannel, kindStretch, kindName, kindRecord, kindCursor} {
		pairs := func(of *seat) (all [][2]string) {
			lower, upper := of.bounds(kind)
			ok(of.store.scan(of.store.db, lower, upper, func(key, value []byte) (bool, error) {
				all = append(all, [2]string{string(key), string(value)})
				return true, nil
			}))
			return all
		}
		if got, want := pairs(s), pairs(other); !slices.Equal(got, want) {
			t.Fatalf("the %d keys of kind %q differ from the other seat's %d", len(got), kind, len(want))
		}
	}
}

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
	await(t, "expired text to leave the disk", func() bool { return oldestText(s.store.folder.fs) >= periodOf(s.Cutoff().All) })
}

func TestDroppingPeriodsLeavesWhatSweepingThemWould(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		dropped, swept := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
		for round := range uint32(3) {
			for _, s := range []*seat{dropped, swept} {
				random := rand.New(rand.NewPCG(seed, uint64(round)))
				for range 3 {
					s.chat(random, 1+random.IntN(40), 5)
					if random.IntN(2) == 0 {
						s.found(s.epoch + 1)
					}
					ok(s.store.db.Flush())
				}
				s.retain(period(random.IntN(30)))
			}
			dropped.expire()
			swept.sweep()
			dropped.wantSameMessages(t, swept)
			dropped.purge()
			dropped.awaitNoExpiredText(t)
		}
	}
}

func TestABacklogsTextGoesWithoutAWriteForEachMessage(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.chat(rand.New(rand.NewPCG(1, 1)), 100, 120)
	ok(s.store.db.Compact(t.Context(), []byte{0}, []byte{255}, false))
	s.retain(3)
	before, keys := s.store.db.Metrics().WAL.BytesIn, s.count(kindName)
	done := must(s.Expire(t.Context(), 0))
	logged := s.store.db.Metrics().WAL.BytesIn - before
	s.purge()
	s.awaitNoExpiredText(t)
	if done || logged > 128<<10 {
		t.Errorf("the text of %d messages waited until %d bytes were logged; their keys have all gone: %v", keys, logged, done)
	}
	if s.expire(); s.count(kindName) != s.count(kindRecord) {
		t.Errorf("%d send keys are left for %d records", s.count(kindName), s.count(kindRecord))
	}
}

func TestABacklogIsNotDroppedFromACopyThatHasBeenReplaced(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem(), "/data")
	s.chat(rand.New(rand.NewPCG(1, 1)), 10, 5)
	s.retain(3)
	begun := s.beginExpiry()
	ok(s.repair(func(batch *pebble.Batch) error { s.clearMessages(batch); return nil }))
	if err := begun.dropTables(t.Context()); !errors.Is(err, errCopyChanged) {
		t.Errorf("the drop ended with %v", err)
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
	slow.Test(t)
	t.Parallel()
	files := vfs.NewCrashableMem()
	s := open(t, files, "/data")
	s.chat(rand.New(rand.NewPCG(1, 1)), 30, 5)
	s.retain(10)
	ok(s.store.db.Flush())
	before := files.CrashClone(vfs.CrashCloneCfg{})
	expire := func(s *seat) {
		s.expire()
		s.purge()
	}
	expire(s)
	for syncs, all := int32(0), int32(1); syncs <= all; syncs++ {
		var crashed *vfs.MemFS
		crashed, all = runUntil(before.CrashClone(vfs.CrashCloneCfg{}), syncs, expire)
		after := open(t, crashed, "/data")
		ok(after.Audit(t.Context(), true))
		expire(after)
		after.wantSameMessages(t, s)
		after.awaitNoExpiredText(t)
	}
}
