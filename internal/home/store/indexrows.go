package store

import (
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// stepRows is the index as a step has changed it. Only Get shows the changes.
type stepRows struct {
	moment
	// changed has nil for a row that has been deleted.
	changed map[string][]byte
}

func (r stepRows) set(key, value []byte) { r.changed[string(key)] = value }
func (r stepRows) delete(key []byte)     { r.changed[string(key)] = nil }

func (r stepRows) Get(key []byte) ([]byte, io.Closer, error) {
	switch value, isChanged := r.changed[string(key)]; {
	case !isChanged:
		return r.moment.Get(key)
	case value == nil:
		return nil, nil, pebble.ErrNotFound
	default:
		return value, io.NopCloser(nil), nil
	}
}

// putIn goes by the order of the keys, in which Pebble finds each one's place from the last.
func (r stepRows) putIn(batch *pebble.Batch) {
	for _, key := range slices.Sorted(maps.Keys(r.changed)) {
		if value := r.changed[key]; value == nil {
			_ = batch.Delete([]byte(key), nil)
		} else {
			_ = batch.Set([]byte(key), value, nil)
		}
	}
}
