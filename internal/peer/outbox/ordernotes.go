package outbox

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"
)

// Note is what a later run needs to know of a write to state, to repeat it or an earlier one in its right place.
// It replaces the earlier notes of that write.
type Note struct {
	Channel     string `json:"channel"`
	User        string `json:"user"`
	Key         string `json:"key"`
	PayloadHash []byte `json:"payload_hash"`
	Number      uint64 `json:"number"`
	// SavedThrough is its entry's.
	SavedThrough uint64   `json:"saved_through,omitempty"`
	KeyUsed      bool     `json:"key_used,omitempty"`
	Salts        [][]byte `json:"salts,omitempty"`
	AnySalt      bool     `json:"any_salt,omitempty"`
}

// notes has the writes that have changed since the notes were last taken. One that is saved before that leaves none.
type notes struct {
	// due is nil if nobody takes them.
	due     func()
	changed map[*write]bool
	// outdated is set if notes that were taken are of writes that have gone.
	outdated bool
	// changes counts them all. Those up to urgent are waited for, and those up to kept are on disk.
	changes, urgent, kept uint64
}

// guards reports whether the next run must know of a write, since the repeat of an unsaved one could else overwrite it.
func (w *write) guards() bool {
	e := w.entry
	return e.lastUnsaved > e.savedThrough && (e.unsaved > 1 || e.unsaved == 1 && !w.unsaved)
}

// awaitsNote reports whether a try's first attempt is to wait for the disk.
func (t *try) awaitsNote() bool {
	return len(t.attempted) == 0 && t.changedAt > t.notes.kept && t.guards()
}

func (n *notes) add(w *write) {
	if n.due != nil {
		n.changes++
		if n.changed[w], w.changedAt = true, n.changes; w.unsaved || w.guards() {
			n.urgent = n.changes
		}
		n.due()
	}
}

func (n *notes) settle(w *write) {
	if w.noted || w.entry.unsaved > 0 {
		n.add(w)
	} else {
		delete(n.changed, w)
	}
}

func (n *notes) replace(old, w *write) {
	delete(n.changed, old)
	n.outdated = n.outdated || old.noted
	n.add(w)
}

// KeepOrder takes up the notes of earlier runs, oldest first, before any send. From then on the outbox calls due when it
// has new ones.
func (o *Outbox) KeepOrder(earlier []Note, due func()) {
	o.order.notes = notes{due: due, changed: map[*write]bool{}}
	latest := map[*write]Note{}
	for _, note := range earlier {
		if len(note.PayloadHash) != sha256.Size {
			continue
		}
		if name, ok := nameOfWrite(note.Channel, note.User, note.Key, [sha256.Size]byte(note.PayloadHash)); ok {
			w := o.order.writeOf(name, note.Number)
			w.keyUsed, w.noted, latest[w] = w.keyUsed || note.KeyUsed, true, note
			w.inherited = true
			o.order.remember(w)
			w.setUnsaved(!w.keyUsed)
			w.entry.noteSaved(note.SavedThrough)
			o.order.tries = max(o.order.tries, note.Number, note.SavedThrough)
		}
	}
	for w, note := range latest {
		// A write under no user has had no attempt.
		if w.anySalt = note.AnySalt; w.user != "" {
			w.doubt(note.Salts)
		}
	}
	// A bridge may have welcomed the peer already.
	if o.order.user != "" {
		o.order.setUser(o.order.user)
	}
}

// NoteCounts returns how many changes there have been, through which of them somebody waits, and how many are on disk.
func (o *Outbox) NoteCounts() (changes, urgent, kept uint64) {
	n := &o.order.notes
	return n.changes, n.urgent, n.kept
}

// NotesKept lets the writes go that have waited for so many changes to be on disk.
func (o *Outbox) NotesKept(now time.Duration, changes uint64) {
	o.order.notes.kept = changes
	o.Release(now)
}

// TakeNotes returns what has changed since the last call. With all, or if it says so, the notes replace all earlier ones.
func (o *Outbox) TakeNotes(all bool) (taken []Note, isAll bool) {
	n := &o.order.notes
	writes := slices.Collect(maps.Keys(n.changed))
	if isAll = all || n.outdated; isAll && o.order.entries != nil {
		// A saved write matters only beside an unsaved one.
		known := slices.DeleteFunc(o.order.known.Values(), func(w *write) bool { return w.entry.unsaved == 0 })
		writes = append(known, o.order.unknown.Values()...)
	}
	n.changed, n.outdated = map[*write]bool{}, false
	for _, w := range writes {
		// An open try may have any salt before the next notes.
		w.noted, taken = true, append(taken, Note{
			Channel: w.channel, User: w.user, Key: w.key, PayloadHash: w.payload[:], Number: w.number,
			SavedThrough: w.entry.savedThrough, KeyUsed: w.keyUsed, Salts: w.salts, AnySalt: w.anySalt || w.openTries > 0,
		})
	}
	return taken, isAll
}
