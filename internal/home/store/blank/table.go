package blank

import (
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/shardline/shardline/internal/home/store/rawfile"
)

// Table blanks what is chosen in the content of a table, which the store never compresses. It reports whether anything was.
// It goes by the same parts as a recovery, which therefore reads as much afterwards.
func Table(data []byte, options sstable.ReaderOptions, chooser Chooser) (changed bool) {
	for _, part := range rawfile.Parts(data, options) {
		b := &blanker{Chooser: chooser}
		if part.HasWrites {
			part.EditWrites(func(w rawfile.Write) {
				b.write(w)
				chooser.Pair(w.Key, w.Value)
			})
		} else {
			// It may end within a record, if a crash has left the table unfinished.
			across([][]byte{part.Content, make([]byte, maxBytes)}, b.search)
		}
		if b.changed {
			part.RenewSum()
			changed = true
		}
	}
	return changed
}
