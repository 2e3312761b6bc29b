package rawfile

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A write-ahead log is pages of chunks, and a batch can run over several. Each chunk begins with its checksum (4), its
// payload's size (2), its type (1) and the log's number (4). The type says which part of a batch it is, and whether 8 more bytes follow.
//
// A post can hold a chunk with the right checksum and number. But a page always begins with a true header, so a
// chunk counts only if sound ones lead to it from there.
const (
	pageBytes                     = 32 << 10
	sizeAt, typeAt, numberAt      = 4, 6, 7
	shortHeader, longHeader       = 11, 19
	firstShortType, firstLongType = 5, 9
)

const (
	wholeBatch = iota
	firstPart
	_
	lastPart
	typesPerHeader
)

// piece is a chunk's payload, or the rest of a page in which no more chunks can be trusted.
type piece struct {
	bytes []byte
	// The others are unset unless it is a sound chunk of this log. chunk has its header too.
	chunk                  []byte
	beginsBatch, endsBatch bool
	// doubtful is set in a page where the log may end, and an older log's payloads follow.
	doubtful bool
}

func piecesOf(data []byte, number uint32) (pieces []piece) {
	data, reused := withoutEndMark(data, number)
	pages := slices.Collect(slices.Chunk(data, pageBytes))
	for i, page := range pages {
		chunks, rest := chunksOf(page, number)
		goesOn := len(rest) == 0 && i+1 < len(pages) && isOf(pages[i+1], number)
		for _, p := range chunks {
			p.doubtful = reused && !goesOn
			pieces = append(pieces, p)
		}
		if len(rest) > 0 {
			pieces = append(pieces, piece{bytes: rest})
		}
	}
	return pieces
}

// withoutEndMark cuts off the empty header with which Pebble closes a log. It also reports whether the file ends
// with an older log, as one of a release up to 0.8.0 can.
func withoutEndMark(data []byte, number uint32) (rest []byte, reused bool) {
	if at := len(data) - shortHeader; at >= 0 && bytes.HasPrefix(data[at:], []byte{typeAt: firstShortType}) {
		data, reused = data[:at], !isOf(data[at:], number+1)
	}
	lastPage := data[max(len(data)-shortHeader, 0)/pageBytes*pageBytes:]
	return data, reused || headerBytes(lastPage) > 0 && !isOf(lastPage, number)
}

func isOf(header []byte, number uint32) bool {
	return len(header) >= shortHeader && binary.LittleEndian.Uint32(header[numberAt:]) == number
}

// headerBytes returns 0 unless data begins with the type of a chunk.
func headerBytes(data []byte) int {
	switch {
	case len(data) < shortHeader || data[typeAt] < firstShortType || data[typeAt] >= firstLongType+typesPerHeader:
		return 0
	case data[typeAt] < firstLongType:
		return shortHeader
	}
	return longHeader
}

// chunksOf returns the sound chunks with which a page begins, and what follows them unless that is padding.
func chunksOf(page []byte, number uint32) (chunks []piece, rest []byte) {
	rest = page
	for p := chunkAt(rest, number); p.chunk != nil; p = chunkAt(rest, number) {
		chunks, rest = append(chunks, p), rest[len(p.chunk):]
	}
	switch {
	case len(chunks) == 0 && headerBytes(page) == shortHeader:
		return nil, page[shortHeader:]
	case len(chunks) == 0:
		// Without the header, a text that runs on from the last page is whole.
		return nil, page[min(longHeader, len(page)):]
	case len(page) == pageBytes && len(rest) < longHeader:
		return chunks, nil
	}
	return chunks, rest
}

// chunkAt returns the zero value unless the rest of a page begins with a sound chunk of the log.
func chunkAt(rest []byte, number uint32) piece {
	header := headerBytes(rest)
	if header == 0 || !isOf(rest, number) {
		return piece{}
	}
	size := header + int(binary.LittleEndian.Uint16(rest[sizeAt:]))
	if size > len(rest) || binary.LittleEndian.Uint32(rest) != Sum(rest[typeAt:size]) {
		return piece{}
	}
	part := (rest[typeAt] - firstShortType) % typesPerHeader
	return piece{
		bytes: rest[header:size], chunk: rest[:size],
		beginsBatch: part == wholeBatch || part == firstPart, endsBatch: part == wholeBatch || part == lastPart,
	}
}
