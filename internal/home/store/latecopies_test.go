package store

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// slowTarget calls a function before the first table of a backup is written.
type slowTarget struct {
	vfs.FS
	meanwhile func()
}

func (d *slowTarget) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, draftName) && strings.HasSuffix(name, ".sst") {
		d.meanwhile()
	}
	return d.FS.Create(name, category)
}

func TestAPurgeGoesAheadOfABackupThatIsCopyingItsTables(t *testing.T) {
	t.Parallel()
	const secret = "Zq8#kV2!xW9$mB4"
	dir, backup, disk := t.TempDir(), filepath.Join(t.TempDir(), "backup"), &slowTarget{FS: vfs.Default}
	s := open(t, disk, dir)
	s.save("club", "a", []byte(secret))
	ok(s.store.db.Flush())
	disk.meanwhile = sync.OnceFunc(func() {
		s.cutoff = stampOf(s.last + 1)
		s.save("club", "b", nil)
		s.sweep()
		residue := must(s.store.Residue())
		lower, upper := s.bounds(kindLog)
		ok(s.store.db.DeleteRange(lower, upper, nil))
		if err := s.store.Purge(t.Context(), residue); err != nil {
			t.Errorf("the purge fails: %v", err)
		}
		s.store.db.TestOnlyWaitForCleaning()
		for _, name := range must(filepath.Glob(filepath.Join(dir, databaseName, "*"))) {
			if data, _ := os.ReadFile(name); bytes.Contains(data, []byte(secret)) {
				t.Errorf("%s still has the text", name)
			}
		}
	})
	ok(s.store.Backup(t.Context(), backup))
	if run := must(open(t, vfs.Default, backup).Page("club", 0, 1)); string(run.Record(1).Payload()) != secret {
		t.Error("the backup lacks what the shard had when it began")
	}
}
