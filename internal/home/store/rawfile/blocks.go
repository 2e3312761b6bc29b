package rawfile

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// A post can hold a checksum of all before it, a block, or an index and a footer at which a table is then cut.
// But a table begins with its data blocks, end to end, and each has a header that gives its size. So those come first.
//
// A header is the longest key's size (4, only in a data block), a version (1), the number of columns (2) and of
// rows (4), and each column's type (1) and offset (4).
const dataHeaderAt, blockHeaderBytes, columnHeaderBytes = 4, 7, 5

// leadingBlocks follows the headers. It returns the sound blocks with which a table begins and then all the rest,
// and an offset before which there are only data blocks.
func leadingBlocks(data []byte) (parts []Part, reach int) {
	soundEnd := 0
	for at := 0; ; {
		least, size := dataBlockSize(data[at:])
		if size == 0 {
			break
		} else if reach = min(at+least, len(data)); at+size+block.TrailerLen > len(data) {
			break
		}
		part, end := partAt(data, block.Handle{Offset: uint64(at), Length: uint64(size)}), at+size+block.TrailerLen
		if part.HasWrites = part.Sound; part.Sound && at == soundEnd {
			parts, soundEnd = append(parts, part), end
		}
		at = end
	}
	return append(parts, Part{Content: data[soundEnd:]}), reach
}

// dataBlockSize returns zeros unless data begins with a data block's header that agrees with itself. The header alone
// gives the least size. The last two columns are bitmaps, whose first byte says whether any more follow.
func dataBlockSize(data []byte) (least, size int) {
	const columnsBesideKey = 5
	rows, offsets := columnsOf(data, dataHeaderAt, len(schema.ColumnTypes)+columnsBesideKey)
	if offsets == nil {
		return 0, 0
	}
	words := (rows + 63) / 64
	fullEnd := func(offset int) int { return (offset+8)&^7 + 8*(words+(words+63)/64) }
	const paddingBytes = 1
	switch before, last := offsets[len(offsets)-2], offsets[len(offsets)-1]; {
	case last != before+1 && last != fullEnd(before):
		return 0, 0
	case last < len(data) && data[last] == 0:
		return before, fullEnd(last) + paddingBytes
	default:
		return before, last + 1 + paddingBytes
	}
}

// columnsOf returns no offsets unless a block has a header with so many columns.
func columnsOf(data []byte, headerAt, columns int) (rows int, offsets []int) {
	end := headerAt + blockHeaderBytes + columns*columnHeaderBytes
	if len(data) < end {
		return 0, nil
	}
	for at := headerAt + blockHeaderBytes; at < end; at += columnHeaderBytes {
		offsets = append(offsets, int(binary.LittleEndian.Uint32(data[at+1:])))
	}
	header := colblk.DecodeHeader(data[headerAt:])
	if header.Version != colblk.Version1 || int(header.Columns) != columns || offsets[0] != end {
		return 0, nil
	}
	return int(header.Rows), offsets
}

// agreesWithHeaders reports whether an index lists just the data blocks that their headers give, wherever those can be read.
func agreesWithHeaders(layout *sstable.Layout, data []byte) bool {
	const indexColumns = 4
	rest := data
	for _, handle := range layout.Data {
		_, size := dataBlockSize(rest)
		_, ofIndex := columnsOf(rest, 0, indexColumns)
		fits := handle.Offset == uint64(len(data)-len(rest)) && handle.Length < uint64(max(len(rest)-block.TrailerLen, 0))
		if !fits || ofIndex != nil || size != 0 && uint64(size) != handle.Length && !endsInDamage(rest, handle.Length) {
			return false
		}
		rest = rest[handle.Length+block.TrailerLen:]
	}
	_, size := dataBlockSize(rest)
	return size == 0
}

// endsInDamage reports whether a block can have a length if its number of rows or its last bitmap is damaged.
func endsInDamage(data []byte, length uint64) bool {
	least, size := dataBlockSize(data)
	soundAsItIs := size+block.TrailerLen <= len(data) && partAt(data, block.Handle{Length: uint64(size)}).Sound
	// A row takes over a byte, and a bit in each of the two bitmaps.
	return !soundAsItIs && uint64(least) < length && length <= uint64(least+least/4+64)
}
