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
	tries          uint64
	unknown, known *simplelru.LRU[writeName, *write]
	entries        map[entryName]*entry
}

// entryName has no user if it was written before the peer knew its own.
type entryName struct {
	channel, user string
	about         chain.Stamp
	nameHash      string
	shared        bool
}

type entry struct {
	// uses counts its remembered writes and its open tries.
	uses int
	// open has its tries in the order of their calls.
	open []*try
	// savedThrough is the number of the latest write that a try has saved.
	savedThrough uint64
	// maybeSaved has that write, and the later ones that are in doubt, by their numbers.
	maybeSaved []*write
}

// writeName is the same for a write and its repeats.
type writeName struct {
	entryName
	key     string
	payload [sha256.Size]byte
}

type write struct {
	writeName
	entry  *entry
	number uint64
	// keyUsed is set once the home has had a record under its key. The home then decides its repeats.
	keyUsed bool
	// salts are those with which a try may have saved it, up to one more than a repeat can name.
	salts [][]byte
}

// try is one send of a write.
type try struct {
	*write
	serial uint64
	// attempted has the salts of its attempts.
	attempted [][]byte
}

func (t *try) repeats() bool { return t != nil && t.serial != t.number }

func (t *try) noteSalt(salt []byte) {
	if t != nil && (len(t.attempted) == 0 || !bytes.Equal(t.attempted[len(t.attempted)-1], salt)) {
		t.attempted = append(t.attempted, salt)
	}
}

// spellings returns the names under which an entry can be filed.
func (n entryName) spellings(ownUser string) []entryName {
	if ownUser == "" || n.user != "" && n.user != ownUser {
		return []entryName{n}
	}
	named, unnamed := n, n
	named.user, unnamed.user = ownUser, ""
	return []entryName{unnamed, named}
}

func (o *writeOrder) begin(send *wire.Content, ownUser string) *try {
	slot, isWrite := keyed.SlotOf("someone", send.Key)
	if send.Kind != wire.Kind_KIND_STATE || !isWrite {
		return nil
	}
	if o.entries == nil {
		// They fail only for a size of zero.
		o.unknown, _ = simplelru.NewLRU(maxUnknownWrites, o.forget)
		o.known, _ = simplelru.NewLRU(maxKnownWrites, o.forget)
		o.entries = map[entryName]*entry{}
	}
	o.tries++
	of := entryName{send.Channel, cmp.Or(send.User, ownUser), slot.About.Stamp(), slot.NameHash, keyed.SendsShared(send)}
	name := writeName{of, send.Key, sha256.Sum256(send.Payload)}
	w := o.find(name, ownUser)
	if w == nil {
		if o.entries[of] == nil {
			o.entries[of] = new(entry)
		}
		w = &write{writeName: name, entry: o.entries[of], number: o.tries}
	}
	t := &try{write: w, serial: o.tries}
	w.entry.open, w.entry.uses = append(w.entry.open, t), w.entry.uses+1
	o.remember(w)
	return t
}

func (o *writeOrder) find(name writeName, ownUser string) *write {
	for _, name.entryName = range name.spellings(ownUser) {
		unknown, _ := o.unknown.Peek(name)
		known, _ := o.known.Peek(name)
		if w := cmp.Or(unknown, known); w != nil {
			return w
		}
	}
	return nil
}

// remember needs an open try of the write, which keeps its entry.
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
	o.release(w)
}

func (o *writeOrder) release(w *write) {
	if w.entry.uses--; w.entry.uses == 0 {
		delete(o.entries, w.entryName)
	}
}

func (e *entry) placeOf(number uint64) (int, bool) {
	return slices.BinarySearchFunc(e.maybeSaved, number, func(w *write, number uint64) int { return cmp.Compare(w.number, number) })
}

// end takes a try's outcome.
func (o *writeOrder) end(t *try, ack *wire.Ack) {
	if t == nil {
		return
	}
	e, code := t.entry, ack.Problem.GetCode()
	keySaved := ack.Problem == nil && !ack.Overtaken
	saved := keySaved && !ack.Repeat
	t.keyUsed = t.keyUsed || keySaved || code == wire.Code_CODE_KEY_REUSED || ack.Problem.GetSuperseded()
	o.remember(t.write)
	// An answer tells only of the salt of its own attempt.
	if saved || code == wire.Code_CODE_UNKNOWN || keySaved && len(t.attempted) > 1 {
		t.salts = append(t.salts, t.attempted...)
		t.salts = t.salts[:min(len(t.salts), keyed.MaxLaterSalts+1)]
		if at, listed := e.placeOf(t.number); !listed && len(t.salts) > 0 && t.number >= e.savedThrough {
			e.maybeSaved = slices.Insert(e.maybeSaved, at, t.write)
		}
	}
	if saved && t.number > e.savedThrough {
		at, _ := e.placeOf(t.number)
		e.savedThrough, e.maybeSaved = t.number, slices.Delete(e.maybeSaved, 0, at)
	}
	at := slices.Index(e.open, t)
	e.open = slices.Delete(e.open, at, at+1)
	o.release(t.write)
}

// entriesOf returns what is filed for a repeat's entry. A first try needs none of it, since no write before it is later.
func (o *writeOrder) entriesOf(t *try, ownUser string) (entries []*entry) {
	if !t.repeats() {
		return nil
	}
	for _, name := range t.spellings(ownUser) {
		if e := o.entries[name]; e != nil {
			entries = append(entries, e)
		}
	}
	return entries
}

// overtaken reports whether a repeat is done without an attempt, as if it had been saved just before a later write.
func (o *writeOrder) overtaken(t *try, ownUser string) bool {
	return slices.ContainsFunc(o.entriesOf(t, ownUser), func(e *entry) bool { return !t.keyUsed && e.savedThrough > t.number })
}

// holds reports whether a repeat is to have no attempt for now: it is overtaken, or a later write that was sent before it has no outcome yet.
func (o *writeOrder) holds(t *try, ownUser string) bool {
	for _, e := range o.entriesOf(t, ownUser) {
		for _, other := range e.open {
			if other.serial >= t.serial {
				break
			} else if other.number > t.number {
				return true
			}
		}
	}
	return o.overtaken(t, ownUser)
}

// forAttempt names the writes that an attempt must not be saved behind. Of too many it keeps the first and the last,
// since a cut lets through those before it or those after it.
func (o *writeOrder) forAttempt(t *try, ownUser string) *wire.WriteOrder {
	if t == nil {
		return nil
	}
	var writes []*write
	for _, e := range o.entriesOf(t, ownUser) {
		from, _ := e.placeOf(t.number + 1)
		writes = append(writes, e.maybeSaved[from:]...)
	}
	if len(writes) > keyed.MaxLater {
		writes = slices.Delete(writes, keyed.MaxLater/2, len(writes)-keyed.MaxLater/2)
	}
	order := new(wire.WriteOrder)
	for _, w := range writes {
		named := &wire.LaterWrite{Key: w.key}
		if len(w.salts) <= keyed.MaxLaterSalts {
			named.Salts = w.salts
		}
		order.Later = append(order.Later, named)
	}
	return order
}
