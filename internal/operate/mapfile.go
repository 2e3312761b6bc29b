package operate

import (
	"fmt"
	"os"

	"github.com/shardline/shardline/internal/durable"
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
	return durable.WriteFile(path, []byte(m.Signed+"\n"), 0o644)
}
