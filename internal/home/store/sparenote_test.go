package store

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/expiry"
)

const spareFolder = "/data/db/spare-7/"

// onlyInSpare returns the files of a seat that has given its copy up for a spare.
func onlyInSpare(t *testing.T) (*vfs.MemFS, replica.Copy) {
	t.Parallel()
	files := vfs.NewCrashableMem()
	s := open(t, files, "/data")
	ok(s.Write([]*replica.Write{{Hard: &savepb.Hard{Version: 1, Term: 1}}}))
	s.commit(slowEntry(1, "club", 0))
	spare := must(s.WriteSpare(t.Context()))
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: 1}, Rebuild: &replica.Rebuild{}}))
	ok(s.store.Sync())
	return killed(files), spare
}

func TestAPassingReadErrorCostsNoSpare(t *testing.T) {
	files, spare := onlyInSpare(t)
	var failing atomic.Bool
	s := open(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == spareFolder+spareNoteName && failing.Swap(false) {
			return syscall.EIO
		}
		return nil
	})), "/data")
	failing.Store(true)
	if err := s.CheckSpareRedundant(t.Context(), expiry.Cutoff{}); !errors.Is(err, syscall.EIO) {
		t.Errorf("a comparison ended with %v", err)
	}
	failing.Store(true)
	if _, err := s.store.SettleSpare(7, 1); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
		t.Errorf("a seat's start ended with %v", err)
	}
	if kept := must(s.store.SettleSpare(7, 1)); kept != spare {
		t.Errorf("of %+v, the next start has %+v", spare, kept)
	}
}

func TestASpareThatLacksAnyFileIsDamagedAndStays(t *testing.T) {
	files, _ := onlyInSpare(t)
	names := must(files.List(spareFolder))
	for _, name := range names {
		left := killed(files)
		ok(left.Remove(spareFolder + name))
		if _, err := open(t, left, "/data").store.SettleSpare(7, 2); !errors.Is(err, ErrDamaged) || len(must(left.List(spareFolder))) != len(names)-1 {
			t.Errorf("without %s, taking it back ended with %v", name, err)
		}
	}
}

func TestNoFlippedBitChangesWhatASpareClaims(t *testing.T) {
	files, spare := onlyInSpare(t)
	s, note := open(t, files, "/data"), string(readFile(files, spareFolder+spareNoteName))
	for at := range note {
		flipped := []byte(note)
		flipped[at] ^= 1
		must(must(files.Create(spareFolder+spareNoteName, vfs.WriteCategoryUnspecified)).Write(flipped))
		if kept, err := s.store.SettleSpare(7, 1); kept != spare && !errors.Is(err, ErrDamaged) {
			t.Fatalf("a flip at %d of %s gives %+v and %v", at, note, kept, err)
		}
	}
}

func TestACopyWithoutItsHeadsCannotBeginAnEpoch(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.save("club", "a", nil)
	lower, upper := s.bounds(kindChannel)
	ok(s.store.db.DeleteRange(lower, upper, nil))
	if err := s.Prove(t.Context()); !errors.Is(err, ErrDamaged) {
		t.Errorf("the check ended with %v", err)
	}
}
