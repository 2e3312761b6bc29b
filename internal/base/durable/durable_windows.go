package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile replaces a file in one step. Windows cannot sync a folder, and NTFS journals the name.
func WriteFile(path string, data []byte, _ os.FileMode) error { return write(path, data, os.Rename) }

// CreateFile is WriteFile for a file that must not replace another. If the name is taken, the error is [fs.ErrExist].
func CreateFile(path string, data []byte, _ os.FileMode) error {
	return write(path, data, func(draft, path string) error {
		if err := os.Link(draft, path); err == nil || errors.Is(err, fs.ErrExist) {
			return err
		}
		// FAT has no hard links.
		return os.Rename(draft, path)
	})
}

func write(path string, data []byte, publish func(draft, path string) error) error {
	draft, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(draft.Name()) }()
	_, err = draft.Write(data)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return publish(draft.Name(), path)
}

// SyncName has nothing to do here.
func SyncName(string) error { return nil }
