package keyfile

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestThoseWhoMakeAKeyAtOnceAllGetTheStoredOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key.pem")
	keys := make([]ed25519.PrivateKey, 32)
	var makers sync.WaitGroup
	for i := range keys {
		makers.Go(func() { keys[i], _ = ReadOrCreate(path) })
	}
	makers.Wait()
	stored, err := Read(path)
	must(t, err)
	for i, key := range keys {
		if !stored.Equal(key) {
			t.Fatalf("maker %d has a key that is not the file's", i)
		}
	}
	if files, _ := os.ReadDir(filepath.Dir(path)); len(files) != 1 {
		t.Errorf("the folder holds %v", files)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the key is not its owner's alone: %v, %v", info, err)
	}
}

func TestALinkToAKeyOnAMissingVolumeIsNotReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key.pem")
	must(t, os.Symlink("unmounted/key.pem", path))
	if _, err := ReadOrCreate(path); err == nil {
		t.Error("a new key stands in for the missing one")
	}
	_, err := os.Readlink(path)
	must(t, err)
}

func TestAKeyIsReadHoweverAnEditorSavedIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key.pem")
	key, err := ReadOrCreate(path)
	must(t, err)
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(text), "\n", " \r\n")), 0o600))
	if read, err := Read(path); err != nil || !key.Equal(read) {
		t.Errorf("got another key: %v", err)
	}
}

func TestAHugeFileIsRefusedForItsSize(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disk.img")
	must(t, os.WriteFile(path, nil, 0o600))
	must(t, os.Truncate(path, 64<<20))
	if _, err := ReadOrCreate(path); err == nil || !strings.Contains(err.Error(), "disk.img is over") {
		t.Error(err)
	}
}
