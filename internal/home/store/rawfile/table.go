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

// Part is a stretch of a table in which values can lie.
type Part struct {
	// Content shares the table's memory.
	Content []byte
	// Sound is set for a block whose checksum fits. HasWrites is set if it has keys too.
	Sound, HasWrites bool
}

// Table yields the writes in the content of a table that is not compressed.
func Table(data []byte, options sstable.ReaderOptions) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		parts, ranges := split(data, options)
		for _, part := range parts {
			// The copy is aligned.
			if part.HasWrites && !readBlock(slices.Clone(part.Content), yield) {
				return
			}
		}
		slices.Values(ranges)(yield)
	}
}

// Parts returns those of a table, in order. If its index is damaged, the last is all that follows the first sound blocks.
func Parts(data []byte, options sstable.ReaderOptions) []Part {
	parts, _ := split(data, options)
	return parts
}

// EditWrites lets edit overwrite bytes of each write's value.
func (p Part) EditWrites(edit func(Write)) {
	aligned := slices.Clone(p.Content)
	readBlock(aligned, func(w Write) bool {
		edit(w)
		return true
	})
	copy(p.Content, aligned)
}

// RenewSum makes a block that was sound so again, after a change.
func (p Part) RenewSum() {
	if sumAt := len(p.Content) + 1; p.Sound {
		whole := p.Content[:len(p.Content)+block.TrailerLen]
		binary.LittleEndian.PutUint32(whole[sumAt:], Sum(whole[:sumAt]))
	}
}

func split(data []byte, options sstable.ReaderOptions) (parts []Part, ranges []Write) {
	leading, reach := leadingBlocks(data)
	// Pebble must find no footer or index among the payloads.
	behindData := make([]byte, len(data))
	copy(behindData[reach:], data[reach:])
	table, err := sstable.NewMemReader(behindData, options)
	if err != nil {
		return leading, nil
	}
	defer table.Close()
	layout, err := table.Layout()
	if err != nil {
		return leading, rangesOf(table)
	} else if !agreesWithHeaders(layout, data) {
		return leading, nil
	}
	for _, handle := range layout.Data {
		part := partAt(data, handle.Handle)
		_, size := dataBlockSize(part.Content)
		part.HasWrites = part.Sound && size > 0
		parts = append(parts, part)
	}
	// These have only values that a later one has replaced, end to end.
	for _, handle := range layout.ValueBlock {
		parts = append(parts, partAt(data, handle))
	}
	return parts, rangesOf(table)
}

func partAt(data []byte, handle block.Handle) Part {
	whole := data[handle.Offset:][:handle.Length+block.TrailerLen]
	// Another program may have written a table, and compressed it.
	plain, sumAt := whole[handle.Length] == 0, handle.Length+1
	return Part{Content: whole[:handle.Length], Sound: plain && binary.LittleEndian.Uint32(whole[sumAt:]) == Sum(whole[:sumAt])}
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

// Sum returns the checksum that Pebble stores for a block of a table, or a chunk of a log.
func Sum(content []byte) uint32 {
	return bits.RotateLeft32(crc32.Checksum(content, castagnoli), 17) + 0xa282ead8
}

// readBlock reports whether yield wants more.
func readBlock(content []byte, yield func(Write) bool) bool {
	var decoder colblk.DataBlockDecoder
	var rows colblk.DataBlockIter
	decoder.Init(&schema, content)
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
