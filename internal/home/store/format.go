package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Format is the version of all that is stored: the keys in keys.go, their values, the log's entries and spares.
// Any change of those raises it. Otherwise the older data would pass for damage, and be set aside.
const Format = 13

// labelKey holds the format (1), the network's key (32) and, from format 2, the number of shards (2). During a migration
// the format is already the new one, which older releases refuse, and one more byte has the format that has been reached.
var labelKey = []byte("!shardline")

func labelOf(format byte, m *netmap.Map) []byte {
	return binary.BigEndian.AppendUint16(append([]byte{format}, m.Network[:]...), uint16(len(m.Shards)))
}

const (
	shardsAt   = 1 + len(identity.Key{})
	labelBytes = shardsAt + 2
)

// completedLabel returns a label as the last format to be completed would have it.
func completedLabel(label []byte) []byte {
	if len(label) != labelBytes+1 || label[0] > Format {
		return label
	}
	return append([]byte{label[labelBytes]}, label[1:labelBytes]...)
}

// claim marks a new database as the map's, or checks that it is.
func (s *Store) claim(m *netmap.Map) error {
	label, err := s.get(s.db, labelKey)
	switch label = completedLabel(label); {
	case err != nil:
		return err
	case label == nil:
		if err := s.wantNone(kindBaton, kindHard); err != nil {
			return err
		}
		return s.label(s.db.NewBatch(), Format, m)
	case len(label) > 0 && label[0] > Format:
		return fmt.Errorf("it has storage format %d, and this release reads up to format %d", label[0], Format)
	case len(label) < shardsAt || label[0] > 1 && len(label) != labelBytes:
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
		if err := s.checkReleased(label[0]); err != nil {
			return err
		}
		return s.stepUpFrom(label[0], m)
	}
	return nil
}

// checkReleased refuses the formats 8 and 9 of a build that was never released, which have other keys under those numbers.
// Its shards were above feature level 0 from their first election, and no release's were before format 11.
func (s *Store) checkReleased(format byte) error {
	for number := range uint32(len(s.parts)) {
		var progress savepb.Progress
		if err := s.shard(number).read(s.db, kindProgress, &progress); err != nil {
			return err
		} else if (format == 8 || format == 9) && progress.Level > 0 {
			return fmt.Errorf("it has the storage format %d of an unreleased build, which this release cannot read: export its messages with that build", format)
		}
	}
	return nil
}

func otherShards(sign string, m *netmap.Map) error {
	return fmt.Errorf("%s, and the map has %d: a network's shards cannot be changed, so start the bridge with the map that it had", sign, len(m.Shards))
}
