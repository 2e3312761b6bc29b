package blank

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// checked is a part of a file, and where its checksum lies.
type checked struct{ content, sum []byte }

func (c checked) due() uint32 {
	last := len(c.content) - 1
	return (&block.Checksummer{Type: block.ChecksumTypeCRC32c}).Checksum(c.content[:last], c.content[last])
}

func (c checked) sound() bool { return binary.LittleEndian.Uint32(c.sum) == c.due() }

// keepingSums runs a change, after which the parts that were sound are sound again. So Pebble's tools read as much as before.
func keepingSums(parts []checked, change func() bool) bool {
	parts = slices.DeleteFunc(slices.Clone(parts), func(c checked) bool { return !c.sound() })
	if !change() {
		return false
	}
	for _, c := range parts {
		binary.LittleEndian.PutUint32(c.sum, c.due())
	}
	return true
}

// Table blanks what is chosen in the content of a table, which the store never compresses. It reports whether anything was.
func Table(data []byte, options sstable.ReaderOptions, chooser Chooser) bool {
	return keepingSums(blocksOf(data, options), func() bool { return texts(data, chooser) })
}

// blocksOf returns none if the table's index is damaged.
func blocksOf(data []byte, options sstable.ReaderOptions) (blocks []checked) {
	table, err := sstable.NewMemReader(data, options)
	if err != nil {
		return nil
	}
	defer table.Close()
	layout, err := table.Layout()
	if err != nil {
		return nil
	}
	handles := slices.Clone(layout.ValueBlock)
	for _, handle := range layout.Data {
		handles = append(handles, handle.Handle)
	}
	for _, handle := range handles {
		// The checksum also covers the byte that names the compression.
		if end := handle.Offset + handle.Length + 1; end+4 <= uint64(len(data)) {
			blocks = append(blocks, checked{data[handle.Offset:end], data[end:]})
		}
	}
	return blocks
}

// A write-ahead log is pages of chunks, and a batch can run over several. Each chunk begins with its
// checksum (4), its payload's size (2) and its type (1), which says how long the rest of its header is.
const (
	logPageBytes     = 32 << 10
	chunkTypeAt      = 6
	typesPerEncoding = 4
)

var chunkHeaderBytes = [...]int{7, 11, 19}

// Log blanks what is chosen in the content of a write-ahead log, and reports whether anything was.
func Log(data []byte, chooser Chooser) bool {
	var chunks []checked
	var pieces [][]byte
	for page := range slices.Chunk(data, logPageBytes) {
		// Damage, or the end of what has overwritten an older log, leaves bytes outside any chunk.
		loose := 0
		for at := 0; at < len(page); {
			chunk, payload := chunkAt(page[at:], at == loose)
			if payload == nil {
				at++
				continue
			}
			chunks, pieces = append(chunks, chunk), append(pieces, page[loose:at], payload)
			at += chunkTypeAt + len(chunk.content)
			loose = at
		}
		if !isBlank(page[loose:]) {
			pieces = append(pieces, page[loose:])
		}
	}
	return keepingSums(chunks, func() bool {
		joined := slices.Concat(pieces...)
		changed := texts(joined, chooser)
		for _, piece := range pieces {
			joined = joined[copy(piece, joined):]
		}
		return changed
	})
}

// chunkAt returns the chunk with which the rest of a page begins, or no payload. Unless one is due there, it must be sound.
func chunkAt(rest []byte, due bool) (chunk checked, payload []byte) {
	if len(rest) <= chunkTypeAt || rest[chunkTypeAt] == 0 || int(rest[chunkTypeAt]) > typesPerEncoding*len(chunkHeaderBytes) {
		return checked{}, nil
	}
	header := chunkHeaderBytes[(rest[chunkTypeAt]-1)/typesPerEncoding]
	end := header + int(binary.LittleEndian.Uint16(rest[4:]))
	if end > len(rest) {
		return checked{}, nil
	}
	if chunk = (checked{rest[chunkTypeAt:end], rest}); !due && !chunk.sound() {
		return checked{}, nil
	}
	return chunk, rest[header:end]
}
