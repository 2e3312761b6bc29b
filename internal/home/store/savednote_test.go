package store

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// killedFollower returns the disk of a following backup in /data that has reported three rounds of shard 7, and the size
// of its write-ahead log before the last of them.
func killedFollower() (_ *vfs.MemFS, log string, beforeLast int) {
	files := vfs.NewCrashableMem()
	folder := must(LockFollowing(files, "/data"))
	opened := must(folder.Open(network, quiet))
	shard, _, err := opened.Load(7)
	ok(err)
	for _, name := range must(files.List("/data/db")) {
		if _, isLog := logNumber(name); isLog {
			log = "/data/db/" + name
		}
	}
	for index := uint64(1); index <= 3; index++ {
		beforeLast = len(readFile(files, log))
		ok(shard.Advance(&replica.Manifest{Progress: &savepb.Progress{Index: index, Term: 1}}, &savepb.Hard{Version: 1, BaseIndex: index, BaseTerm: 1}))
	}
	killed := files.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(1, 1))})
	ok(errors.Join(opened.Close(), folder.Close()))
	return killed, log, beforeLast
}

func TestAKilledFollowingBackupThatHasLostItsLastWritesIsDamaged(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(files vfs.FS, log string, beforeLast int){
		"a missing log": func(files vfs.FS, log string, _ int) { ok(files.Remove(log)) },
		"a cut log": func(files vfs.FS, log string, beforeLast int) {
			writeFile(files, log, readFile(files, log)[:beforeLast])
		},
	} {
		for use, lock := range map[string]func(vfs.FS, string) (*Folder, error){"a restore": Lock, "following": LockFollowing} {
			files, log, beforeLast := killedFollower()
			spoil(files, log, beforeLast)
			folder := must(lock(files, "/data"))
			for start := range 2 {
				opened, err := folder.Open(network, quiet)
				if !errors.Is(err, ErrDamaged) {
					t.Errorf("with %s, start %d of %s gives %v", name, start, use, err)
				}
				if err == nil {
					ok(opened.Close())
				}
			}
		}
	}
}

func TestAKilledFollowingBackupRestoresWhole(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		spoil func(files vfs.FS, note string)
		warns bool
	}{
		"its note":       {func(vfs.FS, string) {}, false},
		"no note":        {func(files vfs.FS, note string) { _ = files.Remove(note) }, true},
		"a garbled note": {func(files vfs.FS, note string) { writeFile(files, note, []byte(strings.Repeat("garbled ", 32))) }, true},
	} {
		files, _, _ := killedFollower()
		c.spoil(files, "/data/db/saved.1")
		var log strings.Builder
		opened := must(must(Lock(files, "/data")).Open(network, slog.New(slog.NewTextHandler(&log, nil))))
		index := must(opened.Copy(7)).Index
		ok(opened.Close())
		if index != 3 || strings.Contains(log.String(), "last writes") != c.warns {
			t.Errorf("with %s, the copy ends at %d, and the log has %q", name, index, log.String())
		}
	}
}
