package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
)

func TestABackupThatHasLostItsMarkIsStillABackup(t *testing.T) {
	t.Parallel()
	files := vfs.NewMem()
	s := open(t, files, "/data")
	ok(s.Write([]*replica.Write{{Hard: &savepb.Hard{Version: 1, ClearedAt: 1}}}))
	ok(s.store.Backup(t.Context(), "/backup"))
	ok(files.Remove("/backup/" + backupMark))
	if PredatesEpochs(files, "/backup") {
		t.Error("it passes for the data folder of an old release, whose revocations are complete")
	}
	if open(t, files, "/backup").saved.Hard.ClearedAt != 0 {
		t.Error("its seat counts as cleared")
	}
}
