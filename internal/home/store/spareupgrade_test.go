package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
)

func TestAnUpgradeDeletesASpareWithoutANoteOnlyBesideACopy(t *testing.T) {
	t.Parallel()
	for _, discarded := range []bool{false, true} {
		files := vfs.NewCrashableMem()
		s := open(t, files, "/data")
		ok(s.Write([]*replica.Write{{Hard: &savepb.Hard{Version: 1, Term: 1}}}))
		s.commit(slowEntry(1, "club", 0))
		must(s.WriteSpare(t.Context()))
		if discarded {
			must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: 1}, Rebuild: &replica.Rebuild{}}))
		}
		ok(files.Remove(spareFolder + spareNoteName))
		ok(syncDir(files, s.SpareFolder()))
		ok(s.store.db.Set(labelKey, labelOf(7, network), pebble.Sync))
		left := killed(files)
		open(t, left, "/data")
		if names, _ := left.List(spareFolder); (len(names) > 0) != discarded {
			t.Errorf("with the copy discarded: %v, the upgrade leaves %v of the spare", discarded, names)
		}
	}
}
