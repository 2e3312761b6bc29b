package blank

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store/rawfile"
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
	// These are unset unless it is a sound chunk of this log, and not of the older one whose file this reuses. The first has its header too.
	sound                  []byte
	beginsBatch, endsBatch bool
}

// Log blanks what is chosen in the content of the write-ahead log with a number, and reports whether anything was.
//
// What follows the last sound batch is a write that a crash has cut short, the rest of an older log, or saved batches that are damaged.
// The messages there stay too, unless they are chosen. All else there is cleared, since it has pieces of text that nothing names.
func Log(data []byte, number uint32, chooser Chooser) (changed bool) {
	b, pieces := &blanker{Chooser: chooser}, splitLog(data, number)
	end := len(pieces)
	for end > 0 && !pieces[end-1].endsBatch {
		end--
	}
	first := 0
	for i, p := range pieces[:end] {
		if p.endsBatch || pieces[i+1].beginsBatch {
			b.batch(pieces[first : i+1])
			first = i + 1
		}
	}
	across(append(bytesOf(pieces[end:]), make([]byte, maxBytes)), b.keepOnlyNamed)
	for _, p := range pieces {
		if b.changed && p.sound != nil {
			binary.LittleEndian.PutUint32(p.sound, rawfile.Sum(p.sound[chunkTypeAt:]))
		}
	}
	return b.changed
}

func bytesOf(pieces []piece) (parts [][]byte) {
	for _, p := range pieces {
		parts = append(parts, p.bytes)
	}
	return parts
}

// batch takes the pieces of one, or a stretch of damage between two.
func (b *blanker) batch(pieces []piece) {
	parts := bytesOf(pieces)
	if !pieces[0].beginsBatch || !pieces[len(pieces)-1].endsBatch || slices.ContainsFunc(pieces, func(p piece) bool { return p.sound == nil }) {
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
			if !apply.IsBlank(page[loose:end]) {
				pieces = append(pieces, piece{bytes: page[loose:end]})
			}
		}
		for at := 0; at < len(page); {
			p, size := chunkAt(page[at:], number)
			// Among loose bytes, only a checksum shows where the next chunk begins.
			if size == 0 || at > loose && p.sound == nil {
				at++
				continue
			}
			takeLoose(at)
			at += size
			loose = at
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
	own := encoding == 0 || binary.LittleEndian.Uint32(rest[chunkTypeAt+1:]) == number
	if own && binary.LittleEndian.Uint32(rest) == rawfile.Sum(rest[chunkTypeAt:size]) {
		p.sound = rest[:size]
		p.beginsBatch, p.endsBatch = part == wholeBatch || part == firstPart, part == wholeBatch || part == lastPart
	}
	return p, size
}
