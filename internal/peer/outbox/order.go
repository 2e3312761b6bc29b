package outbox

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A peer remembers so many writes that their homes may not know, and so many that they do. Only a force, or a
// home that does not say which answers are to repeats, makes the second kind matter.
const (
	maxUnknownWrites = 50_000
	maxKnownWrites   = 10_000
)

// writeOrder keeps the repeat of a write to state from overwriting a later one. A write has its number from its first try.
// Only a home's word shows that a later one is saved: its answer to that one, or else to the repeat, which names those in doubt.
// See journal/order-of-writes.md. The zero value has no writes, and a nil try is no write.
type writeOrder struct {
	// user is the peer's own. Until that is known, its writes are filed under "", and have no attempts.
	user           string
	tries          uint64
	unknown, known *simplelru.LRU[writeName, *write]
	entries        map[entryName]*entry
	notes          notes
}

type entryName struct {
	channel, user string
	about         chain.Stamp
	nameHash      string
	shared        bool
}

type entry struct {
	// uses counts its remembered writes and its open tries, and unsaved those of the writes that are unsaved.
	uses, unsaved int
	// lastUnsaved is the highest number that one of those has had.
	lastUnsaved uint64
	// open has its tries in the order of their calls. Of those, acting name their user.
	open   []*try
	acting int
	// savedThrough is the number of the latest write that a try has saved.
	savedThrough uint64
	// answeredThrough is the same for answers through bridges up to 0.9.0. Those may be to the repeat of an earlier run's
	// write, so they overtake only this run's.
	answeredThrough uint64
	// maybeSaved has that write, and the later ones that are in doubt, by their numbers.
	maybeSaved []*write
	// lapsesMs is when the last attempt lapses of the tries that have ended unknown.
	lapsesMs int64
}

// writeName is the same for a write and its repeats.
type writeName struct {
	entryName
	key     string
	payload [sha256.Size]byte
}

func nameOfWrite(channel, user, key string, payload [sha256.Size]byte) (_ writeName, ok bool) {
	slot, ok := keyed.SlotOf("someone", key)
	return writeName{entryName{channel, user, slot.About.Stamp(), slot.NameHash, slot.Owner == ""}, key, payload}, ok
}

type write struct {
	writeName
	entry     *entry
	number    uint64
	openTries int
	// keyUsed is set once the home has had a record under its key, and so decides its repeats. Until then, it is
	// unsaved once a try has ended.
	keyUsed, unsaved bool
	// salts are those with which a try may have saved it. With anySalt, they are too many or not all known.
	salts   [][]byte
	anySalt bool
	// noted is set once the next run may hear of it.
	noted bool
	// changedAt numbers its last change among those that need notes.
	changedAt uint64
	// inherited is set if an earlier run made it.
	inherited bool
}

func (w *write) setUnsaved(unsaved bool) {
	if unsaved && !w.unsaved {
		w.entry.unsaved, w.entry.lastUnsaved = w.entry.unsaved+1, max(w.entry.lastUnsaved, w.number)
	} else if !unsaved && w.unsaved {
		w.entry.unsaved--
	}
	w.unsaved = unsaved
}

// doubt takes some salts with which the write may have been saved.
func (w *write) doubt(salts [][]byte) {
	if w.salts = append(w.salts, salts...); w.anySalt || len(w.salts) > keyed.MaxLaterSalts {
		w.salts, w.anySalt = nil, true
	}
	e := w.entry
	if at, listed := e.placeOf(w.number); !listed && (w.anySalt || len(w.salts) > 0) && w.number >= e.savedThrough {
		e.maybeSaved = slices.Insert(e.maybeSaved, at, w)
	}
}

func (e *entry) placeOf(number uint64) (int, bool) {
	return slices.BinarySearchFunc(e.maybeSaved, number, func(w *write, number uint64) int { return cmp.Compare(w.number, number) })
}

func (e *entry) noteSaved(number uint64) {
	if number > e.savedThrough {
		at, _ := e.placeOf(number)
		e.savedThrough, e.maybeSaved = number, slices.Delete(e.maybeSaved, 0, at)
	}
}

// try is one send of a write.
type try struct {
	*write
	notes  *notes
	serial uint64
	// acts is set if it names its user, and so has a lane of its own even if that is the peer's.
	acts bool
	// attempted has the salts of its attempts.
	attempted [][]byte
	// expiresMs is when the last of them lapses.
	expiresMs int64
}

func (o *writeOrder) begin(send *wire.Content) *try {
	if send.Kind != wire.Kind_KIND_STATE {
		return nil
	}
	name, ok := nameOfWrite(send.Channel, cmp.Or(send.User, o.user), send.Key, sha256.Sum256(send.Payload))
	if !ok {
		return nil
	}
	o.tries++
	t := &try{notes: &o.notes, serial: o.tries, acts: send.User != ""}
	t.join(o.writeOf(name, t.serial))
	o.notes.add(t.write)
	return t
}

// writeOf remembers a write afresh. If it is new, it gets a number.
func (o *writeOrder) writeOf(name writeName, number uint64) *write {
	if o.entries == nil {
		// They fail only for a size of zero.
		o.unknown, _ = simplelru.NewLRU(maxUnknownWrites, o.forget)
		o.known, _ = simplelru.NewLRU(maxKnownWrites, o.forget)
		o.entries = map[entryName]*entry{}
	}
	unknown, _ := o.unknown.Peek(name)
	known, _ := o.known.Peek(name)
	w := cmp.Or(unknown, known)
	if w == nil {
		if o.entries[name.entryName] == nil {
			o.entries[name.entryName] = new(entry)
		}
		w = &write{writeName: name, entry: o.entries[name.entryName], number: number}
	}
	o.remember(w)
	return w
}

func (o *writeOrder) remember(w *write) {
	book := o.unknown
	if w.keyUsed {
		book = o.known
	}
	if !book.Contains(w.writeName) {
		w.entry.uses++
	}
	if book.Add(w.writeName, w); w.keyUsed {
		o.unknown.Remove(w.writeName)
	}
}

func (o *writeOrder) forget(name writeName, w *write) {
	if at, listed := w.entry.placeOf(w.number); listed && !o.known.Contains(name) {
		w.entry.maybeSaved = slices.Delete(w.entry.maybeSaved, at, at+1)
	}
	w.setUnsaved(false)
	o.release(w)
}

func (o *writeOrder) release(w *write) {
	if w.entry.uses--; w.entry.uses == 0 {
		delete(o.entries, w.entryName)
	}
}

func (t *try) join(w *write) {
	w.openTries++
	e := w.entry
	at, _ := slices.BinarySearchFunc(e.open, t.serial, func(other *try, serial uint64) int { return cmp.Compare(other.serial, serial) })
	if t.write, e.open, e.uses = w, slices.Insert(e.open, at, t), e.uses+1; t.acts {
		e.acting++
	}
}

func (o *writeOrder) leave(t *try) {
	t.openTries--
	e := t.entry
	at := slices.Index(e.open, t)
	if e.open = slices.Delete(e.open, at, at+1); t.acts {
		e.acting--
	}
	o.release(t.write)
}

// setUser files the writes from before the peer knew its user.
func (o *writeOrder) setUser(user string) {
	if o.user = user; o.entries == nil {
		return
	}
	for _, early := range o.unknown.Values() {
		if early.user != "" {
			continue
		}
		name := early.writeName
		name.user = user
		w := o.writeOf(name, early.number)
		w.inherited = w.inherited || early.inherited
		w.setUnsaved(w.unsaved || early.unsaved && !w.keyUsed)
		for _, t := range slices.Clone(early.entry.open) {
			if t.write == early {
				o.leave(t)
				t.join(w)
			}
		}
		o.unknown.Remove(early.writeName)
		o.notes.replace(early, w)
	}
}

// end takes a try's outcome.
func (o *writeOrder) end(t *try, ack *wire.Ack) {
	if t == nil {
		return
	}
	code, keySaved := ack.Problem.GetCode(), ack.Problem == nil && !ack.Overtaken
	saved := keySaved && !ack.Repeat && ack.Ordered
	t.keyUsed = t.keyUsed || keySaved || code == wire.Code_CODE_KEY_REUSED || ack.Problem.GetSuperseded()
	o.remember(t.write)
	t.setUnsaved(!t.keyUsed)
	// An answer tells only of the salt of its own attempt.
	if saved || code == wire.Code_CODE_UNKNOWN || keySaved && len(t.attempted) > 1 {
		t.doubt(t.attempted)
	}
	switch e := t.entry; {
	case code == wire.Code_CODE_UNKNOWN:
		e.lapsesMs = max(e.lapsesMs, t.expiresMs)
	case saved:
		e.noteSaved(t.number)
	case keySaved && !ack.Repeat:
		e.answeredThrough = max(e.answeredThrough, t.number)
	case ack.Overtaken && ack.Ordered:
		// The first write that the repeat has named is saved, or one that is later still.
		if at, _ := e.placeOf(t.number + 1); at < len(e.maybeSaved) {
			e.noteSaved(e.maybeSaved[at].number)
		}
	}
	o.notes.settle(t.write)
	o.leave(t)
}

func (t *try) noteSalt(salt []byte) {
	if t != nil && (len(t.attempted) == 0 || !bytes.Equal(t.attempted[len(t.attempted)-1], salt)) {
		t.attempted = append(t.attempted, salt)
	}
}

// overtaken reports whether a repeat is done without an attempt, as if it had been saved just before a later write.
func (t *try) overtaken() bool {
	return t != nil && !t.keyUsed && (t.entry.savedThrough > t.number || !t.inherited && t.entry.answeredThrough > t.number)
}

// held reports whether a try is to have no attempt for now. It waits for the outcomes of the tries before it that are
// of later writes, or in another lane.
func (t *try) held() bool {
	if t == nil {
		return false
	}
	if e := t.entry; t.serial != t.number || e.acting > 0 && e.acting < len(e.open) {
		for _, other := range e.open[:slices.Index(e.open, t)] {
			if other.number > t.number || other.acts != t.acts {
				return true
			}
		}
	}
	return t.user == "" || t.overtaken() || t.awaitsNote()
}
