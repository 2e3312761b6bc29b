package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

var ofACopy = []byte{kindChannel, kindGaps, kindStretch, kindRecord, kindProgress}

// chatTo applies the first entries of one history: three to a period, with some deletions, under a retention of 20 periods.
func (s *seat) chatTo(seed uint64, entries int) {
	random := rand.New(rand.NewPCG(seed, 0))
	var posts []Post
	for i := range uint64(entries) {
		send := &wire.Content{Channel: fmt.Sprint("c", random.IntN(1+int(i)/10)), User: "ada", Payload: fmt.Append(nil, "post ", i)}
		if len(posts) > 0 && random.IntN(6) == 0 {
			post := posts[random.IntN(len(posts))]
			send = &wire.Content{Kind: wire.Kind_KIND_DELETION, Channel: post.Channel, User: "ada", Payload: post.ID[:]}
		}
		s.cutoff = slowStamp(i - min(i, 60))
		if s.applySends(slowStamp(i), send); !send.Deletes() {
			posts = append(posts, Post{send.Channel, must(s.Head(send.Channel)).ID})
		}
	}
}

// followForce writes a thin spare, and enters the survivor's epoch.
func (s *seat) followForce(t *testing.T, survivor *seat) {
	t.Helper()
	theirs := must(survivor.Digest(s.epoch, chain.Stamp(s.progress.Stamp)))
	if own := must(s.Digest(s.epoch, chain.Stamp(theirs.Stamp))); !own.Keeps || !bytes.Equal(own.Heads, theirs.Heads) {
		t.Fatal("two copies of one history share nothing")
	}
	must(s.WriteSpareBeyond(t.Context(), theirs))
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: survivor.epoch}, Rebuild: &replica.Rebuild{}}))
}

func (s *seat) stageFrom(leader *seat) {
	mine := must(s.View())
	defer mine.Close()
	ok(must(leader.Refill(must(mine.Marks()), func(channel string, run chain.Run) error { return s.Stage(s.epoch, channel, run) })).Approach())
}

func TestASeatKeepsWhatItSharesAndCanStillGoBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random, files := rand.New(rand.NewPCG(seed, 1)), vfs.NewCrashableMem()
		s, twin, survivor := open(t, files, "/data"), open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
		own := 50 + random.IntN(50)
		s.chatTo(seed, own)
		twin.chatTo(seed, own)
		survivor.chatTo(seed, own+random.IntN(21)-10)
		if seed%2 == 0 {
			s.sweep()
			twin.sweep()
		}
		if seed%4 < 2 {
			survivor.sweep()
		}
		survivor.found(1)
		survivor.applySends(chain.Stamp(survivor.progress.Stamp), &wire.Content{Channel: "c0", User: "ada"}, &wire.Content{Channel: "new", User: "ada"})
		s.followForce(t, survivor)
		deletesMore := survivor.count(kindTombstone) > twin.count(kindTombstone)
		if !deletesMore {
			s.stageFrom(survivor)
		}
		ok(s.store.Sync())

		back := open(t, files.CrashClone(vfs.CrashCloneCfg{}), "/data")
		must(back.store.SettleSpare(7, 2))
		back.Shard, _, _ = back.store.Load(7)
		back.sweep()
		twin.sweep()
		back.wantSame(t, twin, ofACopy...)

		s.refillAtOnce(survivor)
		ok(s.DropSpare())
		s.sweep()
		survivor.sweep()
		s.wantSame(t, survivor, kindChannel, kindGaps, kindRecord, kindProgress)
		keys := s.pairs(kindName)
		if ok(s.Audit(t.Context(), true)); !maps.Equal(keys, s.pairs(kindName)) {
			t.Fatalf("seed %d: the refilled seat lacked send keys", seed)
		}
	}
}

func forcedPair(t *testing.T, files vfs.FS, own, theirs int) (s, survivor *seat) {
	s, survivor = open(t, files, "/data"), open(t, vfs.NewMem(), "/data")
	s.chatTo(1, own)
	survivor.chatTo(1, theirs)
	survivor.found(1)
	s.followForce(t, survivor)
	return s, survivor
}

func TestAForceSendsOnlyWhatASeatLacks(t *testing.T) {
	for _, lacks := range []int{0, 5} {
		s, survivor := forcedPair(t, vfs.NewMem(), 50, 50+lacks)
		if sent := s.refillAtOnce(survivor); sent > lacks {
			t.Errorf("%d records were sent for %d", sent, lacks)
		}
	}
}

func TestAThinSpareComesBackWholeWhereverThePowerFails(t *testing.T) {
	t.Parallel()
	files, survivor := vfs.NewCrashableMem(), open(t, vfs.NewMem(), "/data")
	before := open(t, files, "/data")
	before.chatTo(1, 50)
	survivor.chatTo(1, 40)
	survivor.found(1)
	survivor.applySends(slowStamp(45), &wire.Content{Channel: "c0", User: "ada"})
	before.settle()
	for syncs, all := int32(0), int32(1); syncs <= all; syncs++ {
		var crashed *vfs.MemFS
		crashed, all = runUntil(files.CrashClone(vfs.CrashCloneCfg{}), syncs, func(s *seat) {
			s.followForce(t, survivor)
			s.stageFrom(survivor)
			must(s.store.SettleSpare(7, 2))
		})
		after := open(t, crashed, "/data")
		must(after.store.SettleSpare(7, 2))
		after.wantSame(t, before, ofACopy...)
	}
}

func TestNothingDropsWhatAThinSparePins(t *testing.T) {
	s, _ := forcedPair(t, vfs.NewMem(), 50, 45)
	twin, stranger := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	twin.chatTo(1, 50)
	for i := range 50 {
		stranger.save("c0", fmt.Sprint(i), nil)
	}
	foreign := s.Stage(1, "c0", must(stranger.Page("c0", 0, 50)))
	dropped := s.DropKept(1)
	_, checked := s.CheckTables(t.Context())
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 3, Epoch: 2}, Rebuild: &replica.Rebuild{}}))
	_, overtaken := s.Kept()
	for i, err := range []error{foreign, dropped, checked, overtaken} {
		if !errors.Is(err, ErrPinned) {
			t.Errorf("step %d gave %v", i, err)
		}
	}
	must(s.store.SettleSpare(7, 3))
	s.wantSame(t, twin, ofACopy...)
	if must(s.Digest(0, math.MaxUint64)).Keeps {
		t.Error("the seat would write a thin spare again")
	}
}

func TestAThinSpareIsRecoveredWithTheRecordsThatItPins(t *testing.T) {
	t.Parallel()
	for _, beyond := range []int{0, 2} {
		c := newOnlyCopy(t)
		c.post(6, "ants", "bees")
		shared := must(c.Digest(0, math.MaxUint64))
		c.post(beyond, "ants")
		must(c.WriteSpareBeyond(t.Context(), shared))
		must(c.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: 1}, Rebuild: &replica.Rebuild{}}))
		ok(errors.Join(c.store.wipeLogs(), syncDir(c.files, "/data/db")))
		c.crash()
		if c.spoil(c.tableOf(kindChannel), -20); !c.restart() {
			t.Fatal("the damage went unnoticed")
		}
		if c.force(); len(c.lostOf()) > 0 {
			t.Errorf("it has cost %v", c.lostOf())
		}
	}
}
