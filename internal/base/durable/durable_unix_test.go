//go:build !windows

package durable

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestNoDraftIsMadeInTheTemporaryFolder(t *testing.T) {
	dir, temporary := t.TempDir(), t.TempDir()
	t.Setenv("TMPDIR", temporary)
	// Any name that comes or goes there moves its time on.
	if err := os.Chtimes(temporary, time.Time{}, time.Unix(0, 0)); err != nil {
		t.Fatal(err)
	}
	if err := WriteFile(filepath.Join(dir, "post"), []byte("text"), 0o600); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(temporary); err != nil || info.ModTime().Unix() != 0 {
		t.Errorf("the temporary folder has been written to: %v", err)
	}
}
