package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// AsideTable is a table of records in a damaged-N folder.
type AsideTable struct {
	Path  string
	bytes uint64
	// unrefilled counts its channels of which the database lacks the last record.
	unrefilled int
	firstKey   []byte
}

// Shed deletes tables until the disk is no longer low, with room for a quarter of them besides: each call costs a reading of the folder.
// Those that have been refilled go first, and the rest in the order in which a refill brings them.
func (f *Folder) Shed(tables []AsideTable) (deleted int, failures error) {
	slices.SortFunc(tables, func(a, b AsideTable) int {
		return cmp.Or(min(a.unrefilled, 1)-min(b.unrefilled, 1), bytes.Compare(a.firstKey, b.firstKey))
	})
	var total uint64
	for _, table := range tables {
		total += table.bytes
	}
	for ; deleted < len(tables) && f.spaceAfter(total/4) != savepb.Space_SPACE_AMPLE; deleted++ {
		failures = errors.Join(failures, f.fs.Remove(tables[deleted].Path))
	}
	return deleted, failures
}
