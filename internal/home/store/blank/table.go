package blank

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// Table blanks what is chosen in the content of a table, which the store never compresses. It reports whether anything was.
func Table(data []byte, options sstable.ReaderOptions, chooser Chooser) bool {
	b := &blanker{Chooser: chooser}
	if t, err := readTable(data, options); err == nil {
		b.keepingSums(t.blocks(), func() { b.table(t) })
	} else {
		// It may end within a record, if a crash has left it unfinished.
		across([][]byte{data, make([]byte, maxBytes)}, b.search)
	}
	return b.changed
}

// table has the pairs that can be read from a table's start, and if that meets damage, from its end.
type table struct {
	data        []byte
	layout      *sstable.Layout
	front, back []pair
	whole       bool
}

// pair has a key, and its value as a part of the table's data, at an offset.
type pair struct {
	key, value []byte
	at         int
}

func (b *blanker) table(t *table) {
	from, to := 0, t.dataEnd()
	for _, p := range t.front {
		b.pair(p.key, p.value)
		from = p.at + len(p.value)
	}
	for _, p := range t.back {
		b.pair(p.key, p.value)
		to = p.at
	}
	if !t.whole && from < to {
		b.search(t.data[from:to])
	}
	// These have only values that a later one has replaced, end to end.
	for _, handle := range t.layout.ValueBlock {
		b.search(t.data[min(int(handle.Offset), len(t.data)):min(int(handle.Offset+handle.Length), len(t.data))])
	}
}

func readTable(data []byte, options sstable.ReaderOptions) (*table, error) {
	reader, err := sstable.NewMemReader(data, options)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	t := &table{data: data}
	if t.layout, err = reader.Layout(); err != nil {
		return nil, err
	}
	t.front, t.whole = t.walk(reader, true)
	if !t.whole {
		t.back, _ = t.walk(reader, false)
	}
	return t, nil
}

// walk reads from one end, and reports whether it has reached the other. The reader hands out copies, which lie in the data in the same order.
func (t *table) walk(reader *sstable.Reader, forward bool) (pairs []pair, whole bool) {
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, false
	}
	defer iterator.Close()
	first, next, find := iterator.First, iterator.Next, bytes.Index
	if !forward {
		first, next, find = iterator.Last, iterator.Prev, bytes.LastIndex
	}
	from, to := 0, t.dataEnd()
	for kv := first(); kv != nil; kv = next() {
		if !kv.V.IsInPlaceValue() || kv.V.Len() <= hashBytes {
			continue
		}
		found := find(t.data[from:to], kv.InPlaceValue())
		if found < 0 {
			return pairs, false
		}
		p := pair{key: bytes.Clone(kv.K.UserKey), at: from + found}
		p.value = t.data[p.at:][:kv.V.Len()]
		pairs = append(pairs, p)
		if forward {
			from = p.at + len(p.value)
		} else {
			to = p.at
		}
	}
	return pairs, iterator.Error() == nil
}

func (t *table) dataEnd() int {
	if len(t.layout.Data) == 0 {
		return 0
	}
	last := t.layout.Data[len(t.layout.Data)-1]
	return min(int(last.Offset+last.Length), len(t.data))
}

func (t *table) blocks() (blocks []checked) {
	handles := slices.Clone(t.layout.ValueBlock)
	for _, handle := range t.layout.Data {
		handles = append(handles, handle.Handle)
	}
	for _, handle := range handles {
		// The checksum also covers the byte that names the compression.
		if end := handle.Offset + handle.Length + 1; end+4 <= uint64(len(t.data)) {
			blocks = append(blocks, checked{t.data[handle.Offset:end], t.data[end:]})
		}
	}
	return blocks
}
