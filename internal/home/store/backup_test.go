package store

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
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
	ok(s.store.Backup(t.Context(), "/backup"))
	for _, name := range must(files.List("/backup/db")) {
		if strings.HasSuffix(name, ".log") {
			ok(files.Remove("/backup/db/" + name))
		}
	}
	if head := must(open(t, files, "/backup").Head("club")); head.ID != id {
		t.Errorf("the restored channel ends at seq %d", head.ID.Seq())
	}
}

// Pebble takes a bad last record of a manifest for a crash's, and opens what the flush before had left.
func TestABackupWithADamagedManifestIsWholeOrRefused(t *testing.T) {
	files := vfs.NewCrashableMem()
	s := open(t, files, "/data")
	s.save("club", "a", nil)
	ok(s.store.Backup(t.Context(), "/sunday"))
	last := s.save("club", "b", nil)
	ok(s.store.Backup(t.Context(), "/monday"))
	names := must(files.List("/monday/db"))
	path := "/monday/db/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "MANIFEST-") })]
	sound := must(io.ReadAll(must(files.Open(path))))
	for at := 0; at < len(sound); at += 7 {
		flipped := slices.Clone(sound)
		flipped[at] ^= 1
		for fault, manifest := range map[string][]byte{"flipped": flipped, "cut": sound[:at]} {
			host := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			must(must(host.Create(path, vfs.WriteCategoryUnspecified)).Write(slices.Clone(manifest)))
			folder := must(Lock(host, "/monday"))
			// The second start follows one that was killed before it had set the database aside.
			for range 2 {
				restored, err := folder.Open(network, quiet)
				if errors.Is(err, ErrDamaged) {
					continue
				}
				shard, _, err := must(restored, err).Load(7)
				if head := must(must(shard, err).Head("club")); head.ID != last {
					t.Fatalf("%s at %d of %d: the restored channel ends at seq %d", fault, at, len(sound), head.ID.Seq())
				}
				ok(restored.Close())
			}
		}
	}
}

func TestTablesThatARestoreHasNoNeedOfAreNoDamage(t *testing.T) {
	for cause, strays := range map[string][]string{
		"an earlier backup in the same place": {"000001.sst"},
		"a first start that was killed":       {"LOCK", "000999.sst"},
		"a copy through macOS":                {"._000999.sst"},
	} {
		files := vfs.NewMem()
		s := open(t, files, "/data")
		id := s.save("club", "a", nil)
		ok(s.store.Backup(t.Context(), "/backup"))
		for _, name := range strays {
			ok(must(files.Create("/backup/db/"+name, vfs.WriteCategoryUnspecified)).Close())
		}
		if head := must(open(t, files, "/backup").Head("club")); head.ID != id {
			t.Errorf("after %s, the restored channel ends at seq %d", cause, head.ID.Seq())
		}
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
	if err := s.store.Backup(t.Context(), "/backup"); err == nil {
		t.Fatal("a backup to a full disk succeeded")
	}
	folder := must(Lock(killed, "/backup"))
	defer folder.Close()
	if _, err := folder.Open(network, quiet); err == nil || !strings.Contains(err.Error(), "unfinished backup") {
		t.Errorf("restoring what a killed bridge left: %v", err)
	}
	failing = false
	if err := s.store.Backup(t.Context(), "/backup"); err != nil {
		t.Errorf("the repeat: %v", err)
	}
}

// `cp -r` puts a backup inside a data folder that exists, as a mount point does even after `rm -r`.
func TestABackupAtTheWrongDepthIsNotTakenForAnEmptyFolder(t *testing.T) {
	files := vfs.NewMem()
	ok(open(t, files, "/old").store.Backup(t.Context(), "/data/monday"))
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
	s.store.backingUp.Lock()
	for range 2 {
		go func() { results <- s.store.Backup(t.Context(), "/backup") }()
		<-looked
	}
	s.store.backingUp.Unlock()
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
	err := s.store.Backup(t.Context(), "/backup", addFile, func(string) error { return refusal })
	if left := must(files.List("/backup")); !errors.Is(err, refusal) || len(left) > 0 {
		t.Fatalf("a refused backup ended with %v, and left %q", err, left)
	}
	ok(s.store.Backup(t.Context(), "/backup", addFile))
	if names := slices.Sorted(slices.Values(must(files.List("/backup")))); !slices.Equal(names, []string{backupMark, databaseName, "extra"}) {
		t.Errorf("the backup has %q", names)
	}
}

// Such a folder's revocations count as complete, which a backup's are not.
func TestABackupThatHasBeenOpenedIsNotTakenForAnOlderReleasesFolder(t *testing.T) {
	files := vfs.NewMem()
	ok(open(t, files, "/data").store.Backup(t.Context(), "/backup"))
	if open(t, files, "/backup"); PredatesEpochs(files, "/backup") {
		t.Error("it is")
	}
}

func TestABackupThatIsCancelledCopiesNoFurtherTable(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	memory, copied := vfs.NewMem(), 0
	s := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "/backup/") && strings.HasSuffix(op.Path, ".sst") {
			copied++
			cancel()
		}
		return nil
	})), "/data")
	s.save("club", "a", nil)
	if err := s.store.Backup(ctx, "/backup"); !errors.Is(err, context.Canceled) || copied != 1 || len(must(memory.List("/backup"))) > 0 {
		t.Errorf("after %d tables, it ended with %v", copied, err)
	}
}

func TestAPurgeDoesNotWaitForABackupThatHasAllItsFiles(t *testing.T) {
	files := vfs.NewMem()
	s := open(t, files, "/data")
	id := s.save("club", "a", nil)
	ok(s.store.Backup(t.Context(), "/backup", func(string) error {
		if err := s.store.wipeLogs(); err != nil {
			t.Error(err)
		}
		return nil
	}))
	if head := must(open(t, files, "/backup").Head("club")); head.ID != id {
		t.Errorf("the backup ends at seq %d", head.ID.Seq())
	}
}

func TestNoBackupGoesWhereItsBridgeWouldDeleteIt(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data").store
	for _, dir := range []string{"/data/recovery", "/data/mending/", "/data/damaged-1", "/data/db/monday", "/other/../data/recovery/monday"} {
		if err := s.Backup(t.Context(), dir); err == nil || !strings.Contains(err.Error(), "would delete") {
			t.Errorf("%s: %v", dir, err)
		}
	}
	ok(s.Backup(t.Context(), "/other/recovery"))
}

func TestNoBackupMakesItsBridgesFolderPassForOne(t *testing.T) {
	if err := open(t, vfs.NewMem(), "/data").store.Backup(t.Context(), "/data/BACKUP/monday"); err == nil {
		t.Error("it took the name of a backup's mark")
	}
}

func TestNoBackupReachesItsBridgesOwnPartsThroughALink(t *testing.T) {
	data, link := t.TempDir(), t.TempDir()+"/link"
	ok(os.Symlink(data, link))
	s := open(t, vfs.Default, link).store
	if err := s.Backup(t.Context(), data+"/recovery/monday"); err == nil || !strings.Contains(err.Error(), "would delete") {
		t.Error(err)
	}
	ok(s.Backup(t.Context(), data+"/backups/recovery"))
}
