// Package rawfile reads what is sound of a Pebble table or write-ahead log. Pebble itself stops at the first damage.
package rawfile

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// Op is what a Write does.
type Op int

// The operations.
const (
	Set Op = iota
	Merge
	Delete
	// DeleteRange removes the keys from Key up to Value.
	DeleteRange
)

// Write is one change of a database. Of two for one key, that with the higher Number counts. Its bytes last until the next is read.
type Write struct {
	Op         Op
	Key, Value []byte
	Number     uint64
}

func opOf(kind pebble.InternalKeyKind) Op {
	switch kind {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		return Set
	case pebble.InternalKeyKindMerge:
		return Merge
	case pebble.InternalKeyKindRangeDelete:
		return DeleteRange
	default:
		return Delete
	}
}

// schema is the one that Pebble uses unless it is told otherwise.
var schema = colblk.DefaultKeySchema(pebble.DefaultComparer, 16)

// Table yields the writes in the content of a table that is not compressed.
func Table(data []byte, options sstable.ReaderOptions) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		blocks, ranges := indexOf(data, options)
		if blocks == nil {
			blocks = blocksBySums(data)
		}
		for _, content := range blocks {
			if !readBlock(content, yield) {
				return
			}
		}
		slices.Values(ranges)(yield)
	}
}

// indexOf returns a table's sound data blocks and its deleted ranges, unless the way to them is damaged.
func indexOf(data []byte, options sstable.ReaderOptions) (blocks [][]byte, ranges []Write) {
	table, err := sstable.NewMemReader(data, options)
	if err != nil {
		return nil, nil
	}
	defer table.Close()
	layout, err := table.Layout()
	if err != nil {
		return nil, rangesOf(table)
	}
	for _, handle := range layout.Data {
		whole := data[handle.Offset:][:handle.Length+block.TrailerLen]
		// Another program may have written a table, and compressed it.
		plain, sumAt := whole[handle.Length] == 0 && beginsWithDataBlock(whole), handle.Length+1
		if plain && hasSum(whole[sumAt:], crc32.Checksum(whole[:sumAt], castagnoli)) {
			blocks = append(blocks, whole[:handle.Length])
		}
	}
	return blocks, rangesOf(table)
}

func rangesOf(table *sstable.Reader) (ranges []Write) {
	spans, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || spans == nil {
		return nil
	}
	defer spans.Close()
	for span, _ := spans.First(); span != nil; span, _ = spans.Next() {
		ranges = append(ranges, Write{DeleteRange, slices.Clone(span.Start), slices.Clone(span.End), uint64(span.LargestSeqNum())})
	}
	return ranges
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// hasSum reports whether data begins with a checksum, in the masked form that Pebble stores.
func hasSum(data []byte, sum uint32) bool {
	return binary.LittleEndian.Uint32(data) == bits.RotateLeft32(sum, 17)+0xa282ead8
}

// blocksBySums needs no index. The data blocks come first, and each ends with a zero and the checksum of all through that.
// It finds none behind one that is damaged.
func blocksBySums(data []byte) (blocks [][]byte) {
	for sum, end := uint32(0), 0; end+block.TrailerLen <= len(data) && beginsWithDataBlock(data); {
		sum = crc32.Update(sum, castagnoli, data[end:end+1])
		if data[end] == 0 && hasSum(data[end+1:], sum) {
			blocks = append(blocks, data[:end])
			data, sum, end = data[end+block.TrailerLen:], 0, 0
		} else {
			end++
		}
	}
	return blocks
}

func beginsWithDataBlock(data []byte) bool {
	const headerAt, headerBytes, columnsBesideKey = 4, 7, 5
	if len(data) < headerAt+headerBytes {
		return false
	}
	header := colblk.DecodeHeader(data[headerAt:])
	return header.Version == colblk.Version1 && int(header.Columns) == len(schema.ColumnTypes)+columnsBesideKey
}

// readBlock reports whether yield wants more.
func readBlock(content []byte, yield func(Write) bool) bool {
	var decoder colblk.DataBlockDecoder
	var rows colblk.DataBlockIter
	decoder.Init(&schema, slices.Clone(content)) // The copy is aligned.
	rows.InitOnce(&schema, pebble.DefaultComparer, nil)
	_ = rows.Init(&decoder, sstable.NoTransforms) // It has no failing case.
	for row := rows.First(); row != nil; row = rows.Next() {
		// Only a key's older values can lie outside their block.
		if row.V.IsInPlaceValue() && !yield(Write{opOf(row.Kind()), row.K.UserKey, row.InPlaceValue(), uint64(row.SeqNum())}) {
			return false
		}
	}
	return true
}
