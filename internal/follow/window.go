// Package follow keeps the live end of a channel, for bridges and peers alike, and answers the
// one question that all delivery comes to: what follows number n?
package follow

import (
	"slices"
	"sort"
	"time"

	"github.com/shardline/shardline/internal/chain"
	"github.com/shardline/shardline/internal/wire"
)

// WindowBytes bounds one window. A reader that is further behind goes to history.
const WindowBytes = 2 << 20

// Sealed is a run with the seal on its end.
type Sealed struct {
	chain.Run
	Seal *wire.Seal
}

// Fit is how a run lies against a head.
type Fit int

// The ways that a run can lie.
const (
	// Old adds nothing.
	Old Fit = iota
	// Next continues the chain, perhaps after some records that are already held.
	Next
	// Gap begins beyond the head, or no head is known.
	Gap
	// Fork covers the head with another hash.
	Fork
)

// Head is the newest known place in a channel. The zero value knows none.
type Head struct {
	Known bool
	Seq   uint64
	Hash  chain.Hash
}

// HeadOf returns the place at a run's end.
func HeadOf(run chain.Run) Head { return Head{Known: true, Seq: run.Through(), Hash: run.Hash()} }

// Fit places a run.
func (h Head) Fit(run chain.Run) Fit {
	switch {
	case !h.Known || run.After() > h.Seq:
		return Gap
	case run.Through() <= h.Seq:
		return Old
	case run.HashAt(h.Seq) != h.Hash:
		return Fork
	}
	return Next
}

// Want asks for what follows the head, or for a head if none is known.
func (h Head) Want(channel string, eager bool) *wire.Want {
	want := &wire.Want{Channel: channel, Eager: eager}
	if h.Known {
		want.After = &h.Seq
	}
	return want
}

// Window is a channel's newest runs: verified, contiguous, and shared by all readers, each of
// which has only a cursor. So a slow reader holds nothing back.
type Window struct {
	Head    Head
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
		*w = Window{}
	} else {
		run.Run = run.Since(w.Head.Seq)
	}
	w.Head = HeadOf(run.Run)
	if run.Len() > 0 {
		w.entries = append(w.entries, entry{run, now})
		w.bytes += run.Bytes()
	}
}

// Budget is the memory that a node's windows share.
type Budget struct {
	// Age and Limit are how long a run is kept, and the bytes of all windows together.
	Age   time.Duration
	Limit int
	used  int
}

// Append adds a run to one of the windows. The caller trims it once the run has been passed on.
func (b *Budget) Append(now time.Duration, w *Window, run Sealed) {
	b.used -= w.bytes
	w.Append(now, run)
	b.used += w.bytes
}

// Trim brings one of the windows within the budget.
func (b *Budget) Trim(now time.Duration, w *Window) {
	others := b.used - w.bytes
	w.Trim(now-b.Age, min(WindowBytes, b.Limit-others))
	b.used = others + w.bytes
}

// Clear empties one of the windows, and forgets its head.
func (b *Budget) Clear(w *Window) {
	b.used -= w.bytes
	*w = Window{}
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

func (w *Window) from(after uint64) []entry {
	if !w.Holds(after) {
		return nil
	}
	return w.entries[sort.Search(len(w.entries), func(i int) bool { return w.entries[i].Through() > after }):]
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
