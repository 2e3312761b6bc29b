package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble misses a table, but takes a missing or shortened write-ahead log for a crash.
func TestABackupCopiedWithoutItsLogFilesKeepsItsMessages(t *testing.T) {
	files := vfs.NewMem()
	s := open(t, files, "/data")
	id := s.save("club", "a", nil)
	ok(s.store.Backup("/backup"))
	for _, name := range must(files.List("/backup/db")) {
		if strings.HasSuffix(name, ".log") {
			ok(files.Remove("/backup/db/" + name))
		}
	}
	if head := must(open(t, files, "/backup").Head("club")); head.ID != id {
		t.Errorf("the restored channel ends at seq %d", head.ID.Seq())
	}
}
