package blank

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// checked is a part of a file, and where its checksum lies.
type checked struct{ content, sum []byte }

func (c checked) due() uint32 {
	last := len(c.content) - 1
	return (&block.Checksummer{Type: block.ChecksumTypeCRC32c}).Checksum(c.content[:last], c.content[last])
}

func (c checked) damaged() bool { return binary.LittleEndian.Uint32(c.sum) != c.due() }

// keepingSums runs a change, after which the parts that were sound are sound again. So Pebble reads as much as before.
func (b *blanker) keepingSums(parts []checked, change func()) {
	parts = slices.DeleteFunc(slices.Clone(parts), checked.damaged)
	change()
	for _, c := range parts {
		if b.changed {
			binary.LittleEndian.PutUint32(c.sum, c.due())
		}
	}
}
