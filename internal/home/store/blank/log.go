package blank

import "github.com/shardline/shardline/internal/home/store/rawfile"

// Log blanks what is chosen in the content of the write-ahead log with a number, and reports whether anything was.
// It goes by the same stretches as a recovery, which therefore reads as much afterwards.
//
// What follows the last sound batch is a write that a crash has cut short, the rest of an older log, or saved batches that are damaged.
// The messages there stay too, unless they are chosen. All else there is cleared, since it has pieces of text that nothing names.
func Log(data []byte, number uint64, chooser Chooser) (changed bool) {
	for stretch := range rawfile.Stretches(data, number) {
		b := &blanker{Chooser: chooser}
		for _, w := range stretch.Writes {
			if b.write(w); stretch.Proven {
				chooser.Pair(w.Key, w.Value)
			}
		}
		if stretch.Trailing {
			across([][]byte{stretch.Content, make([]byte, maxBytes)}, b.keepOnlyNamed)
		} else if !stretch.Sound {
			b.search(stretch.Content)
		}
		if b.changed {
			stretch.Save()
			changed = true
		}
	}
	return changed
}
