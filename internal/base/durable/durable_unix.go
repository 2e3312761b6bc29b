//go:build !windows

package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// WriteFile replaces a file in one step, and syncs both it and its name.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	if err := renameio.WriteFile(path, data, mode, draftBeside(path)); err != nil {
		return err
	}
	return SyncName(path)
}

// draftBeside keeps what a crash leaves out of TMPDIR, where nobody would ever delete it.
func draftBeside(path string) renameio.Option { return renameio.WithTempDir(filepath.Dir(path)) }

// CreateFile is WriteFile for a file that must not replace another. If the name is taken, even by
// a broken symbolic link, the error is [fs.ErrExist].
func CreateFile(path string, data []byte, mode os.FileMode) error {
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(mode), draftBeside(path))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync()); err != nil {
		return err
	}
	if err = os.Link(file.Name(), path); err != nil && !errors.Is(err, fs.ErrExist) {
		// FAT and Android have no hard links.
		err = file.CloseAtomicallyReplace()
	}
	if err != nil {
		return err
	}
	return SyncName(path)
}

// SyncName makes the creation or removal of a name outlast a power cut.
func SyncName(path string) error {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
