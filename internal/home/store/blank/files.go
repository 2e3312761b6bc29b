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
	if blocks := blocksOf(data, options); blocks != nil {
		return keepingSums(blocks, func() bool { return texts(data, chooser) })
	}
	// It may end within a record, if a crash has left it unfinished.
	return textsAcross([][]byte{data, make([]byte, maxBytes)}, chooser)
}

// textsAcross is texts for pieces that follow each other.
func textsAcross(pieces [][]byte, chooser Chooser) bool {
	joined := slices.Concat(pieces...)
	changed := texts(joined, chooser)
	for _, piece := range pieces {
		joined = joined[copy(piece, joined):]
	}
	return changed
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

// A write-ahead log is pages of chunks, and a batch can run over several. Each chunk begins with its checksum (4), its
// payload's size (2) and its type (1). That says whether it ends a batch, and whether the log's number (4) and more follow.
const (
	logPageBytes     = 32 << 10
	chunkTypeAt      = 6
	typesPerEncoding = 4
)

var chunkHeaderBytes = [...]int{7, 11, 19}

// Log blanks what is chosen in the content of the write-ahead log with a number, and reports whether anything was.
//
// It also cuts off all that follows the last sound batch, which the database would itself have dropped. That is a write
// that a crash has cut short, and what is left of the older log whose file this one reuses. Both have pieces of text that nothing names.
func Log(data []byte, number uint32, chooser Chooser) (kept []byte, changed bool) {
	_, _, end := splitLog(data, number)
	// A log that was closed ends with an empty header.
	hadRest := !isBlank(data[min(end+chunkHeaderBytes[1], len(data)):])
	chunks, pieces, _ := splitLog(data[:end], number)
	return data[:end], keepingSums(chunks, func() bool { return textsAcross(pieces, chooser) }) || hadRest
}

// splitLog returns a log's chunks, all of it but their headers, and where its last sound batch ends.
func splitLog(data []byte, number uint32) (chunks []checked, pieces [][]byte, end int) {
	for start := 0; start < len(data); start += logPageBytes {
		// Damage leaves loose bytes, outside any chunk.
		page, loose := data[start:min(start+logPageBytes, len(data))], 0
		for at := 0; at < len(page); {
			chunk, payload := chunkAt(page[at:], at == loose)
			if payload == nil {
				at++
				continue
			}
			chunks, pieces = append(chunks, chunk), append(pieces, page[loose:at], payload)
			at += chunkTypeAt + len(chunk.content)
			loose = at
			if endsBatch(chunk, number) {
				end = start + at
			}
		}
		if !isBlank(page[loose:]) {
			pieces = append(pieces, page[loose:])
		}
	}
	return chunks, pieces, end
}

func endsBatch(chunk checked, number uint32) bool {
	const whole, last = 0, 3
	encoding, position := (chunk.content[0]-1)/typesPerEncoding, (chunk.content[0]-1)%typesPerEncoding
	own := encoding == 0 || binary.LittleEndian.Uint32(chunk.content[1:]) == number
	return own && (position == whole || position == last) && chunk.sound()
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
