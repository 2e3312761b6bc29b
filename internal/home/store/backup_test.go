package store

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

func TestAFailedBackupCanBeRepeatedAndNotRestored(t *testing.T) {
	memory, failing := vfs.NewCrashableMem(), true
	var killed *vfs.MemFS
	s := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "/backup/unfinished/db/") && failing {
			return syscall.ENOSPC
		}
		if op.Kind == errorfs.OpMkdirAll && op.Path == "/backup/unfinished/db" {
			killed = memory.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	})), "/data")
	if err := s.store.Backup("/backup"); err == nil {
		t.Fatal("a backup to a full disk succeeded")
	}
	folder := must(Lock(killed, "/backup"))
	defer folder.Close()
	if _, err := folder.Open(network, quiet); err == nil || !strings.Contains(err.Error(), "unfinished backup") {
		t.Errorf("restoring what a killed bridge left: %v", err)
	}
	failing = false
	if err := s.store.Backup("/backup"); err != nil {
		t.Errorf("the repeat: %v", err)
	}
}

// `cp -r` puts a backup inside a data folder that exists, as a mount point does even after `rm -r`.
func TestABackupAtTheWrongDepthIsNotTakenForAnEmptyFolder(t *testing.T) {
	files := vfs.NewMem()
	ok(open(t, files, "/old").store.Backup("/data/monday"))
	for _, dir := range []string{"/data", "/data/monday/db"} {
		folder := must(Lock(files, dir))
		if _, err := folder.Open(network, quiet); err == nil || !strings.Contains(err.Error(), "one level") {
			t.Errorf("%s: %v", dir, err)
		}
		ok(folder.Close())
	}
}

func TestOfTwoBackupsToOneFolderTheLoserLeavesTheWinnersCopy(t *testing.T) {
	memory, looked := vfs.NewMem(), make(chan struct{}, 8)
	s := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpList && op.Path == "/backup" {
			looked <- struct{}{}
		}
		return nil
	})), "/data")
	id, results := s.save("club", "a", nil), make(chan error)
	// Both find the folder empty before either copies.
	s.store.copying.Lock()
	for range 2 {
		go func() { results <- s.store.Backup("/backup") }()
		<-looked
	}
	s.store.copying.Unlock()
	if first, second := <-results, <-results; (first == nil) == (second == nil) {
		t.Fatalf("the backups ended with %v and %v", first, second)
	}
	if head := must(open(t, memory, "/backup").Head("club")); head.ID != id {
		t.Errorf("the backup that succeeded ends at seq %d", head.ID.Seq())
	}
}

func TestABackupHasNoDatabaseUntilAllElseIsThere(t *testing.T) {
	files := vfs.NewMem()
	s, refusal := open(t, files, "/data"), errors.New("the revocations cannot be read")
	addFile := func(draft string) error {
		if _, err := files.Stat("/backup/db"); err == nil {
			t.Error("the backup could be restored already")
		}
		return must(files.Create(draft+"/extra", vfs.WriteCategoryUnspecified)).Close()
	}
	err := s.store.Backup("/backup", addFile, func(string) error { return refusal })
	if left := must(files.List("/backup")); !errors.Is(err, refusal) || len(left) > 0 {
		t.Fatalf("a refused backup ended with %v, and left %q", err, left)
	}
	ok(s.store.Backup("/backup", addFile))
	if names := slices.Sorted(slices.Values(must(files.List("/backup")))); !slices.Equal(names, []string{backupMark, databaseName, "extra"}) {
		t.Errorf("the backup has %q", names)
	}
}

// Such a folder's revocations count as complete, which a backup's are not.
func TestABackupThatHasBeenOpenedIsNotTakenForAnOlderReleasesFolder(t *testing.T) {
	files := vfs.NewMem()
	ok(open(t, files, "/data").store.Backup("/backup"))
	if open(t, files, "/backup"); PredatesEpochs(files, "/backup") {
		t.Error("it is")
	}
}
