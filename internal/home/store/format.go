package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Format is the version of all that is stored: the keys in keys.go, their values, the log's entries and spares.
// Any change of those raises it. Otherwise the older data would pass for damage, and be set aside.
const Format = 7

// labelKey holds the format (1), the network's key (32) and, from format 2, the number of shards (2).
var labelKey = []byte("!shardline")

func labelOf(format byte, m *netmap.Map) []byte {
	return binary.BigEndian.AppendUint16(append([]byte{format}, m.Network[:]...), uint16(len(m.Shards)))
}

// claim marks a new database as the map's, or checks that it is.
func (s *Store) claim(m *netmap.Map) error {
	const shardsAt = 1 + len(identity.Key{})
	label, err := s.get(s.db, labelKey)
	switch {
	case err != nil:
		return err
	case label == nil:
		if err := s.wantNone(kindBaton, kindHard); err != nil {
			return err
		}
		return s.label(s.db.NewBatch(), Format, m)
	case len(label) > 0 && label[0] > Format:
		return fmt.Errorf("it has storage format %d, and this release reads up to format %d", label[0], Format)
	case len(label) < shardsAt || label[0] > 1 && len(label) != shardsAt+2:
		return damaged("the label has %d bytes", len(label))
	case !bytes.Equal(label[1:shardsAt], m.Network[:]):
		return fmt.Errorf("it belongs to network %s, not %s", identity.Key(label[1:]), m.Network)
	case label[0] <= 1:
		if err := s.migrate(m); err != nil {
			return err
		}
		return s.upgrade(m)
	case !bytes.Equal(label, labelOf(label[0], m)):
		return otherShards(fmt.Sprint("it belongs to a network of ", binary.BigEndian.Uint16(label[shardsAt:]), " shards"), m)
	case label[0] == 2:
		return s.upgrade(m)
	case label[0] < Format:
		return s.stepUpFrom(label[0], m)
	}
	return nil
}

func otherShards(sign string, m *netmap.Map) error {
	return fmt.Errorf("%s, and the map has %d: a network's shards cannot be changed, so start the bridge with the map that it had", sign, len(m.Shards))
}
