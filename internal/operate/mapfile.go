package operate

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/shardline/shardline/internal/netmap"
)

// ReadMap loads a signed map.
func ReadMap(path string) (*netmap.Map, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	m, err := netmap.ParseSelfSigned(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// WriteMap stores a signed map durably.
func WriteMap(path string, m *netmap.Map) error {
	if err := renameio.WriteFile(path, []byte(m.Signed+"\n"), 0o644); err != nil {
		return err
	}
	return syncFolderOf(path)
}

// syncFolderOf makes a rename survive a power cut.
func syncFolderOf(path string) error {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	return folder.Sync()
}
