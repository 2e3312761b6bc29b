package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestASpareComesBackWholeWhereverThePowerFails(t *testing.T) {
	t.Parallel()
	files, rival := vfs.NewCrashableMem(), open(t, vfs.NewMem(), "/data")
	s := open(t, files, "/data")
	ok(s.Write([]*replica.Write{{Hard: &savepb.Hard{Version: 1, Term: 1}}}))
	var ids []chain.ID
	for index := uint64(1); index <= 12; index++ {
		ids = append(ids, s.commit(slowEntry(index, "club", 0)).ID)
		rival.save("chess", fmt.Sprint(index), nil)
	}
	before := must(s.WriteSpare(t.Context()))
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: 1}, Rebuild: &replica.Rebuild{}}))
	ok(s.Stage(1, "chess", must(rival.Page("chess", 0, 12))))
	ok(s.store.Sync())
	if kept := must(s.store.SettleSpare(s.number, 1)); kept != before || before.Index != 12 {
		t.Fatalf("of %+v, a restart in the same epoch keeps %+v", before, kept)
	}

	for syncs, all := int32(0), int32(1); syncs <= all; syncs++ {
		var crashed *vfs.MemFS
		crashed, all = takeBackUntil(files.CrashClone(vfs.CrashCloneCfg{}), syncs)
		after := open(t, crashed, "/data").store
		must(after.SettleSpare(s.number, 2))
		shard, saved, err := after.Load(s.number)
		ok(err)
		(&seat{Shard: shard}).wantKept(t, "club", ids)
		if c := must(shard.channel(after.db, "chess")); must(after.Copy(s.number)) != before || saved.Hard.Version != 2 || !c.staged.ID.IsZero() {
			t.Errorf("the seat has %v, and of the epoch that it left %v", saved.Hard, c.staged.ID)
		}
		if _, err := after.folder.fs.Stat(after.sparePath(s.number, "")); err == nil {
			t.Error("the spare is still there")
		}
	}
}

// takeBackUntil returns what a power cut leaves after so many syncs of that work, and how many it has in all.
func takeBackUntil(files *vfs.MemFS, syncs int32) (*vfs.MemFS, int32) {
	disk := &lateSyncs{FS: files}
	folder := must(Lock(disk, "/data"))
	s := must(folder.Open(network, quiet))
	disk.left.Store(syncs)
	disk.counting.Store(true)
	must(s.SettleSpare(7, 2))
	all := syncs - disk.left.Load()
	ok(errors.Join(s.Close(), folder.Close()))
	return files.CrashClone(vfs.CrashCloneCfg{}), all
}

// lateSyncs is a disk that only pretends to sync, once it has none left.
type lateSyncs struct {
	vfs.FS
	counting atomic.Bool
	left     atomic.Int32
}

func (d *lateSyncs) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return lateFile{file, d}, err
}

func (d *lateSyncs) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.ReuseForWrite(from, to, category)
	return lateFile{file, d}, err
}

func (d *lateSyncs) OpenDir(name string) (vfs.File, error) {
	file, err := d.FS.OpenDir(name)
	return lateFile{file, d}, err
}

type lateFile struct {
	vfs.File
	disk *lateSyncs
}

func (f lateFile) SyncData() error { return f.Sync() }

func (f lateFile) Sync() error {
	if f.disk.counting.Load() && f.disk.left.Add(-1) < 0 {
		return nil
	}
	return f.File.Sync()
}
