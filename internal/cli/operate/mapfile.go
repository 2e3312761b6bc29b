package operate

import (
	"fmt"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// ReadMap loads a signed map.
func ReadMap(path string) (*netmap.Map, error) {
	text, err := keyfile.ReadText(path, wire.MaxFrameBytes)
	if err != nil {
		return nil, err
	}
	m, err := netmap.ParseSelfSigned(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// WriteMap stores a signed map durably.
func WriteMap(path string, m *netmap.Map) error {
	return durable.WriteFile(path, []byte(m.Signed+"\n"), 0o644)
}
