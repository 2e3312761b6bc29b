package markbook

import (
	"context"
	"encoding/hex"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

const (
	shards = 128
	tick   = 400 * time.Millisecond
)

var network = identity.Key{1}

func open(main, spare vfs.FS) *Book {
	return Open(Place{FS: main, Path: "/marks"}, Place{FS: spare, Path: "/marks"}, network, shards, slog.New(slog.DiscardHandler))
}

// keep returns the function that stops it.
func keep(t *testing.T, b *Book) func() {
	ctx, cancel := context.WithCancel(t.Context())
	go b.Keep(ctx, func() time.Duration { return tick })
	return func() { cancel(); synctest.Wait() }
}

func at(index uint64) marks.Mark { return marks.Mark{Epoch: 1, Term: 2, Index: index, TermStart: 1} }

func TestABusyNetworkCostsOneSyncATickAndAnIdleOneNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncs, operations atomic.Int64
		counting := errorfs.InjectorFunc(func(op errorfs.Op) error {
			operations.Add(1)
			if op.Path == "/marks" && (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync) {
				syncs.Add(1)
			}
			return nil
		})
		b := open(errorfs.Wrap(vfs.NewMem(), counting), errorfs.Wrap(vfs.NewMem(), counting))
		defer keep(t, b)()
		hear := func(ticks int, mark func(i uint64) marks.Mark) {
			for i := range uint64(ticks * shards) {
				b.Note(uint32(i%shards), mark(i))
				time.Sleep(tick / shards)
			}
			time.Sleep(2 * tick)
		}
		hear(100, at)
		if got := syncs.Load(); got < 100 || got > 101 {
			t.Errorf("%d syncs in 100 ticks", got)
		}
		operations.Store(0)
		hear(100, func(i uint64) marks.Mark { return b.Of(uint32(i % shards)) })
		if got := operations.Load(); got > 0 {
			t.Errorf("%d disk operations while no shard moved", got)
		}
	})
}

func TestMarksOutlastAPowerCutAndTheLossOfEitherFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		main, spare := vfs.NewCrashableMem(), vfs.NewMem()
		b := open(main, spare)
		stop := keep(t, b)
		b.Note(7, at(5))
		b.Note(7, at(4))
		synctest.Wait()
		if got := open(main.CrashClone(vfs.CrashCloneCfg{}), vfs.NewMem()).Of(7); got != at(5) {
			t.Errorf("after a power cut it has %v", got)
		}
		b.Note(127, at(9))
		stop()
		for name, reopened := range map[string]*Book{"main": open(main, vfs.NewMem()), "spare": open(vfs.NewMem(), spare)} {
			if !slices.Equal(reopened.All(), b.All()) {
				t.Errorf("the %s file lacks what was noted just before the stop", name)
			}
		}
	})
}

func TestTimesOutlastARestartAndTheWritesOfAReleaseThatKnowsNone(t *testing.T) {
	disk, reached := vfs.NewMem(), Time{Epoch: 1, Stamp: 500}
	b := open(disk, vfs.NewMem())
	b.Note(127, at(5))
	b.main.write(encode(b.All(), network))
	if b = open(disk, vfs.NewMem()); b.Of(127) != at(5) || b.TimeOf(127) != (Time{}) {
		t.Fatalf("a file without times gives %v and %v", b.Of(127), b.TimeOf(127))
	}
	for _, heard := range []Time{reached, {Epoch: 1, Stamp: 400}, {Stamp: 900}} {
		b.NoteTime(127, heard)
	}
	b.store()
	b.Note(127, at(6))
	b.main.write(encode(b.All(), network))
	for _, b := range []*Book{open(disk, vfs.NewMem()), open(vfs.NewMem(), disk)} {
		if b.Of(127) != at(6) || b.TimeOf(127) != reached {
			t.Errorf("it has %v and %v", b.Of(127), b.TimeOf(127))
		}
	}
}

func TestAFailedWriteIsMadeUpByTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, failure := vfs.NewMem(), &errorfs.Toggle{Injector: errorfs.ErrInjected}
		b := open(errorfs.Wrap(disk, failure), vfs.NewMem())
		stop := keep(t, b)
		failure.On()
		b.Note(0, at(5))
		synctest.Wait()
		failure.Off()
		b.Note(1, at(6))
		stop()
		if got := open(disk, vfs.NewMem()); got.Of(0) != at(5) || got.Of(1) != at(6) {
			t.Errorf("it has %v and %v", got.Of(0), got.Of(1))
		}
	})
}

// Every later release must read this file, which is of format 1.
func TestOnlyAnIntactRecordOfTheSameNetworkAndShardIsBelieved(t *testing.T) {
	content, err := hex.DecodeString("00000001000000000000000200000000000000050000000000000001b69f3bb300000001000000000000000200000000000000060000000000000001ec15de52")
	if err != nil || decode(content, network, 0) != at(5) || decode(content, network, 1) != at(6) {
		t.Fatalf("the file is no longer read. It would now be %x", encode([]marks.Mark{at(5), at(6)}, network))
	}
	wrong := []marks.Mark{decode(content, identity.Key{2}, 0), decode(content[recordBytes:], network, 0), decode(content[:len(content)-1], network, 1), decode(content, network, 9)}
	for i := range recordBytes {
		damaged := slices.Clone(content)
		damaged[i] ^= 0x40
		wrong = append(wrong, decode(damaged, network, 0))
		if decode(damaged, network, 1) != at(6) {
			t.Errorf("damage to byte %d has cost another shard's mark", i)
		}
	}
	if i := slices.IndexFunc(wrong, func(m marks.Mark) bool { return m != marks.Mark{} }); i >= 0 {
		t.Errorf("case %d was believed", i)
	}
}

func BenchmarkStoring128Shards(b *testing.B) {
	place := func() Place { return Place{FS: vfs.Default, Path: filepath.Join(b.TempDir(), "marks")} }
	book := Open(place(), place(), network, shards, slog.New(slog.DiscardHandler))
	for index := uint64(1); b.Loop(); index++ {
		for shard := range uint32(shards) {
			book.Note(shard, at(index))
		}
		book.store()
	}
}

func TestMessagesOutlastARestartAndNoDamageMakesOneUp(t *testing.T) {
	disk, saved := vfs.NewMem(), Message{Channel: "club", ID: chain.NewID(500, 127, 1, 7)}
	b := open(disk, vfs.NewMem())
	b.NoteMessage(3, Message{Channel: "a much longer name", ID: chain.NewID(9, 3, 0, 1)})
	for _, heard := range []Message{saved, {"club", chain.NewID(400, 127, 1, 6)}, {"club", chain.NewID(900, 127, 0, 9)}, {"", chain.NewID(900, 127, 1, 9)}} {
		b.NoteMessage(127, heard)
	}
	b.store()
	if got := open(disk, vfs.NewMem()).MessageOf(127); got != saved {
		t.Fatalf("after a restart it has %v", got)
	}
	sound := b.main.read()
	for i := len(b.appendTimes(encode(b.All(), network))); i < len(sound); i++ {
		damaged := slices.Clone(sound)
		damaged[i] ^= 0x40
		b.main.write(damaged)
		if got := open(disk, vfs.NewMem()).MessageOf(127); got != saved && got != (Message{}) {
			t.Fatalf("damage in byte %d gives %v", i, got)
		}
	}
}
