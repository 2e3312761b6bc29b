package operate

import (
	"io/fs"
	"testing"
)

func TestARefusedNoteInAWritableFolderFailsTheCommand(t *testing.T) {
	n := &Network{Dir: t.TempDir()}
	if n.unlessReadOnly(&fs.PathError{Op: "open", Path: erasuresFile, Err: fs.ErrPermission}) == nil {
		t.Error("another user's file was taken for a read-only folder")
	}
}
