package blank

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// A write-ahead log is pages of chunks, and a batch can run over several. Each chunk begins with its checksum (4), its
// payload's size (2) and its type (1). That says which part of a batch it is, and whether the log's number (4) and more follow.
const (
	logPageBytes = 32 << 10
	chunkTypeAt  = 6
)

const (
	wholeBatch = iota
	firstPart
	_
	lastPart
	typesPerEncoding
)

var chunkHeaderBytes = [...]int{7, 11, 19}

// piece is a chunk's payload, or loose bytes that damage has left outside any chunk.
type piece struct {
	bytes []byte
	// end is its place in the file.
	end int
	// These are unset unless it is a sound chunk of this log, and not of the older one whose file this reuses.
	sound                  bool
	chunk                  checked
	beginsBatch, endsBatch bool
}

// Log blanks what is chosen in the content of the write-ahead log with a number, and reports whether anything was.
//
// It also cuts off all that follows the last sound batch, which the database would itself have dropped. That is a write
// that a crash has cut short, and what is left of an older log. Both have pieces of text that nothing names.
func Log(data []byte, number uint32, chooser Chooser) (kept []byte, changed bool) {
	pieces, end := splitLog(data, number), 0
	for len(pieces) > 0 && !pieces[len(pieces)-1].endsBatch {
		pieces = pieces[:len(pieces)-1]
	}
	var chunks []checked
	for _, p := range pieces {
		end = p.end
		if p.sound {
			chunks = append(chunks, p.chunk)
		}
	}
	b := &blanker{Chooser: chooser}
	b.keepingSums(chunks, func() {
		first := 0
		for i, p := range pieces {
			if p.endsBatch || pieces[i+1].beginsBatch {
				b.batch(pieces[first : i+1])
				first = i + 1
			}
		}
	})
	// A log that was closed ends with an empty header.
	return data[:end], b.changed || !isBlank(data[min(end+chunkHeaderBytes[1], len(data)):])
}

// batch takes the pieces of one, or a stretch of damage between two.
func (b *blanker) batch(pieces []piece) {
	var parts [][]byte
	for _, p := range pieces {
		parts = append(parts, p.bytes)
	}
	if !pieces[0].beginsBatch || !pieces[len(pieces)-1].endsBatch || slices.ContainsFunc(pieces, func(p piece) bool { return !p.sound }) {
		across(parts, b.search)
		return
	}
	across(parts, func(batch []byte) {
		for reader := batchrepr.Read(batch); ; {
			_, key, value, more, _ := reader.Next()
			if !more {
				return
			}
			b.pair(key, value)
		}
	})
}

func splitLog(data []byte, number uint32) (pieces []piece) {
	for start := 0; start < len(data); start += logPageBytes {
		page, loose := data[start:min(start+logPageBytes, len(data))], 0
		takeLoose := func(end int) {
			if !isBlank(page[loose:end]) {
				pieces = append(pieces, piece{bytes: page[loose:end], end: start + end})
			}
		}
		for at := 0; at < len(page); {
			p, size := chunkAt(page[at:], number)
			// Among loose bytes, only a checksum shows where the next chunk begins.
			if size == 0 || at > loose && !p.sound {
				at++
				continue
			}
			takeLoose(at)
			at += size
			p.end, loose = start+at, at
			pieces = append(pieces, p)
		}
		takeLoose(len(page))
	}
	return pieces
}

// chunkAt returns the chunk with which the rest of a page begins, and its size, which is 0 if there is none.
func chunkAt(rest []byte, number uint32) (p piece, size int) {
	if len(rest) <= chunkTypeAt || rest[chunkTypeAt] == 0 || int(rest[chunkTypeAt]) > typesPerEncoding*len(chunkHeaderBytes) {
		return piece{}, 0
	}
	encoding, part := (rest[chunkTypeAt]-1)/typesPerEncoding, (rest[chunkTypeAt]-1)%typesPerEncoding
	size = chunkHeaderBytes[encoding] + int(binary.LittleEndian.Uint16(rest[4:]))
	if size > len(rest) {
		return piece{}, 0
	}
	p.bytes = rest[chunkHeaderBytes[encoding]:size]
	chunk := checked{rest[chunkTypeAt:size], rest}
	if own := encoding == 0 || binary.LittleEndian.Uint32(rest[chunkTypeAt+1:]) == number; own && !chunk.damaged() {
		p.sound, p.chunk = true, chunk
		p.beginsBatch, p.endsBatch = part == wholeBatch || part == firstPart, part == wholeBatch || part == lastPart
	}
	return p, size
}
