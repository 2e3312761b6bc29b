package rawfile

import (
	"bytes"
	"encoding/binary"
	"io"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
)

// pageBytes is the part of a log that damage takes with it.
const pageBytes = 32 << 10

// Log yields the writes in the content of the write-ahead log with a file number.
func Log(data []byte, number uint64) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for rest := data; len(rest) > 0; {
			if !isOf(rest, number) {
				rest = rest[min(pageBytes, len(rest)):]
				continue
			}
			batches, reached := openLog(record.NewReader, rest, number), int64(0)
			for batch := nextBatch(batches); batch != nil; batch = nextBatch(batches) {
				if !readBatch(batch, yield) {
					return
				}
				reached = batches.Offset()
			}
			rest = rest[min(int(reached/pageBytes+1)*pageBytes, len(rest)):]
		}
	}
}

// isOf reports whether a page begins with a chunk of the log. A file that has been reused ends with an earlier log's pages.
func isOf(page []byte, number uint64) bool {
	const numberAt = 7
	return len(page) >= numberAt+4 && binary.LittleEndian.Uint32(page[numberAt:]) == uint32(number)
}

// openLog gets round the type of a file's number, which Pebble does not export.
func openLog[Number ~uint64](newReader func(io.Reader, Number) *record.Reader, data []byte, number uint64) *record.Reader {
	return newReader(bytes.NewReader(data), Number(number))
}

// nextBatch returns nil at the end, and at damage.
func nextBatch(batches *record.Reader) []byte {
	next, err := batches.Next()
	if err != nil {
		return nil
	}
	batch, err := io.ReadAll(next)
	if err != nil {
		return nil
	}
	return batch
}

// readBatch reports whether yield wants more.
func readBatch(batch []byte, yield func(Write) bool) bool {
	header, _ := batchrepr.ReadHeader(batch)
	for writes, number := batchrepr.Read(batch), uint64(header.SeqNum); ; {
		kind, key, value, ok, _ := writes.Next()
		if !ok {
			return true
		} else if kind == pebble.InternalKeyKindLogData {
			continue
		}
		if !yield(Write{opOf(kind), key, value, number}) {
			return false
		}
		number++
	}
}
