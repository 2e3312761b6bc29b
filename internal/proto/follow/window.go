// Package follow keeps the live end of a channel, for bridges and peers alike, and answers the
// one question that all delivery comes to: what follows number n?
package follow

import (
	"slices"
	"sort"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Sealed is a run with the seal on its end.
type Sealed struct {
	chain.Run
	Seal *wire.Seal
}

// Window is a channel's newest runs: verified, contiguous, and shared by all readers, each of
// which has only a cursor. So a slow reader holds nothing back.
type Window struct {
	Head Head
	// Start is raised by an owner that begins the window from nothing. What was read before may be of another chain.
	Start uint64
	// Missed is the end of the last run that began with a message from while its owner was away.
	Missed  uint64
	entries []entry
	bytes   int
}

type entry struct {
	Sealed
	arrived time.Duration
}

// Append takes the new part of a run that is Next. A Gap restarts the window at that run.
func (w *Window) Append(now time.Duration, run Sealed) {
	if w.Head.Fit(run.Run) == Gap {
		*w = Window{Start: w.Start}
	} else {
		run.Run = run.Since(w.Head.Seq)
	}
	w.Head = HeadOf(run.Run)
	if run.Len() > 0 {
		w.entries = append(w.entries, entry{run, now})
		w.bytes += run.Bytes()
		w.erase(run.Deleted())
	}
}

// erase takes the payloads of deleted messages out, so that nobody is served them again.
func (w *Window) erase(deleted []chain.ID) {
	for i := 0; len(deleted) > 0 && i < len(w.entries); i++ {
		e := &w.entries[i]
		w.bytes -= e.Bytes()
		e.Run = e.Erase(deleted)
		w.bytes += e.Bytes()
	}
}

// Trim drops runs that arrived before a time, and then the oldest until the rest fit maxBytes.
func (w *Window) Trim(before time.Duration, maxBytes int) {
	drop := 0
	for ; drop < len(w.entries) && (w.entries[drop].arrived < before || w.bytes > maxBytes); drop++ {
		w.bytes -= w.entries[drop].Bytes()
	}
	// Otherwise every window would stay as large as its channel's greatest burst.
	if w.entries = slices.Delete(w.entries, 0, drop); len(w.entries) < cap(w.entries)/4 {
		w.entries = append([]entry(nil), w.entries...)
	}
}

// Holds reports whether the window has everything that is known to follow a seq.
func (w *Window) Holds(after uint64) bool {
	return w.Head.Known && (after >= w.Head.Seq || len(w.entries) > 0 && after >= w.entries[0].After())
}

// HoldsRecent is Holds, for runs that all arrived since a time.
func (w *Window) HoldsRecent(after uint64, since time.Duration) bool {
	rest := w.from(after)
	return w.Holds(after) && (len(rest) == 0 || rest[0].arrived >= since)
}

// NextArrivedAt returns when the records that directly follow a seq came, or else the oldest that it holds after it.
func (w *Window) NextArrivedAt(after uint64) (at time.Duration, holds bool) {
	for i := len(w.entries) - 1; i >= 0 && w.entries[i].Through() > after; i-- {
		at, holds = w.entries[i].arrived, true
	}
	return at, holds
}

func (w *Window) from(after uint64) []entry {
	if !w.Holds(after) {
		return nil
	}
	return w.entries[sort.Search(len(w.entries), func(i int) bool { return w.entries[i].Through() > after }):]
}

// HashAt returns the chain hash at a seq, if the window has it.
func (w *Window) HashAt(seq uint64) (chain.Hash, bool) {
	if run, ok := w.Next(seq); ok {
		return run.HashAt(seq), true
	}
	return w.Head.Hash, w.Head.Known && seq == w.Head.Seq
}

// Next returns some records that directly follow a seq, if the window holds any.
func (w *Window) Next(after uint64) (chain.Run, bool) {
	if rest := w.from(after); len(rest) > 0 {
		return rest[0].Since(after), true
	}
	return chain.Run{}, false
}

// Since returns all that follows a seq, in as few runs as fit in frames, since each run costs its
// receiver a signature check. It returns nothing unless the window Holds the seq.
func (w *Window) Since(after uint64) (merged []Sealed) {
	rest := w.from(after)
	var runs []chain.Run
	size := 0
	for i, e := range rest {
		runs, size = append(runs, e.Since(after)), size+e.Bytes()
		if size >= chain.RunBytes || i == len(rest)-1 {
			merged = append(merged, Sealed{chain.Concat(runs), e.Seal})
			runs, size = runs[:0], 0
		}
	}
	return merged
}
