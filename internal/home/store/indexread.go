package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// pageRows bounds the rows of the index that one page looks at.
const pageRows = 4096

var errValueEnded = errors.New("a value ended while the state was read")

// Level returns the shard's feature level, as far as the log has been applied.
func (s *Shard) Level() uint32 {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.progress.Level
}

// IndexState brings the index up to the head of a channel's state log.
func (s *Shard) IndexState(ctx context.Context, channel string) error {
	_, err := s.indexToHead(ctx, wire.StateLog(channel))
	return err
}

func (s *Shard) indexToHead(ctx context.Context, log string) (head uint64, err error) {
	v, err := s.View()
	if err != nil {
		return 0, err
	}
	c, err := s.channel(v.moment, log)
	mark, markErr := v.indexed(log)
	v.Close()
	if head = c.head.ID.Seq(); err != nil || markErr != nil || mark.Seq() >= head {
		return head, cmp.Or(err, markErr)
	}
	return head, s.indexThrough(ctx, log, head)
}

// State answers a query that has passed keyed.CheckQuery, with all that has been applied.
func (s *Shard) State(ctx context.Context, query *wire.StateQuery) (page *wire.StatePage, err error) {
	log := wire.StateLog(query.Channel)
	for {
		head, err := s.indexToHead(ctx, log)
		if err == nil {
			page, err = s.statePage(log, head, query)
		}
		if ctx.Err() != nil || !errors.Is(err, errValueEnded) && !errors.Is(err, errIndexDropped) {
			return page, err
		}
	}
}

// statePage fails unless the index has reached a seq.
func (s *Shard) statePage(log string, seq uint64, query *wire.StateQuery) (*wire.StatePage, error) {
	v, err := s.View()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	c, err := s.channel(v.moment, log)
	mark, markErr := v.indexed(log)
	if err = cmp.Or(err, markErr); err != nil || mark.Seq() < seq {
		return nil, cmp.Or(err, errIndexDropped)
	}
	r := &stateRead{View: v, query: query, log: log, page: &wire.StatePage{Cursor: v.cursorAt(mark), KnowsAuthors: true}, authors: map[chain.ID]string{}}
	switch {
	case len(query.After) > 0:
		err = r.changes(c, mark.Seq())
	case mark.Seq() > 0:
		err = r.entries()
	}
	if errors.Is(err, errValueEnded) && mark == c.head.ID {
		// No record is left to explain it. The value was purged while the bridge had no seat, by a write that the shard has lost.
		err = cmp.Or(s.dropIndex(), err)
	}
	return r.page, err
}

// indexed returns the last record of a log that this epoch's index has.
func (v *View) indexed(log string) (chain.ID, error) {
	if root, err := v.shard.readRoot(v.moment); err != nil || root.Epoch != v.Epoch {
		return chain.ID{}, err
	}
	return v.shard.indexedThrough(v.moment, log)
}

func (v *View) cursorAt(id chain.ID) []byte {
	cursor := chain.NewID(id.Stamp(), v.shard.number, v.Epoch, id.Seq())
	return cursor[:]
}

// stateRead fills one page.
type stateRead struct {
	*View
	query       *wire.StateQuery
	log         string
	page        *wire.StatePage
	rows, bytes int
	authors     map[chain.ID]string
}

// authorOf returns the user who posted a message, or "" if there is none.
func (r *stateRead) authorOf(about chain.ID) (string, error) {
	if author, known := r.authors[about]; known || about.IsZero() {
		return author, nil
	}
	message, err := r.recordAt(r.query.Channel, about)
	if message != nil {
		r.authors[about] = string(message.User())
	}
	return r.authors[about], err
}

// full counts a row, and reports whether that must go in the next page.
func (r *stateRead) full() bool {
	r.rows++
	r.page.More = r.rows > pageRows || r.bytes >= keyed.PageBytes
	return r.page.More
}

func (r *stateRead) entries() error {
	messages := []chain.ID{{}}
	if len(r.query.About) > 0 {
		messages = messages[:0]
		for _, raw := range r.query.About {
			messages = append(messages, chain.IDFromBytes(raw))
		}
	}
	slices.SortFunc(messages, chain.ID.Compare)
	for _, about := range slices.CompactFunc(messages, func(a, b chain.ID) bool { return a.Stamp() == b.Stamp() && a.Seq() == b.Seq() }) {
		if err := r.entriesAbout(about); err != nil || r.page.More {
			return err
		}
	}
	return nil
}

// entriesAbout goes through the names. A page ends at an entry's key, which for the shared entry is that of its name.
func (r *stateRead) entriesAbout(about chain.ID) error {
	s, first := r.shard, entry{log: r.log, about: about, name: r.query.Prefix}
	upper := pastNames(s.countKey(first))
	if bytes.Compare(r.query.From, s.entryKey(first)) > 0 {
		from, err := parseEntryKey(r.query.From)
		if err != nil || bytes.Compare(s.countKey(from), upper) >= 0 || from.log != r.log || from.about.Stamp() != about.Stamp() {
			return nil //nolint:nilerr // The place is past this message's entries, or is none that a page has given.
		}
		first.name, first.owner = from.name, from.owner
	}
	nameAt, checked := len(s.groupKey(rowName, r.log, about)), false
	return s.store.scan(r.moment, s.countKey(first), upper, func(key, value []byte) (bool, error) {
		if !checked {
			if fate, err := r.fateOf(r.log, about); fate != messageKept || err != nil {
				return false, err
			}
			checked = true
		}
		e := entry{log: r.log, about: about, name: string(key[nameAt:])}
		if e.name == first.name {
			e.owner = first.owner
		}
		if r.full() {
			r.page.Next = s.entryKey(e)
			return false, nil
		}
		if r.query.Count && e.owner == "" {
			r.addCount(e, decodeCount(value))
		}
		err := r.entriesFrom(e)
		return !r.page.More, err
	})
}

// entriesFrom adds those of one name that the query wants.
func (r *stateRead) entriesFrom(e entry) error {
	s := r.shard
	if !keyed.WantsEveryones(r.query, e.name) {
		if e.owner = r.query.User; !keyed.NamesOwner(r.query) {
			return nil
		}
		return r.addIfSet(e)
	} else if r.query.Author {
		author, err := r.authorOf(e.about)
		if e.owner = author; author == "" {
			return err
		}
		return r.addIfSet(e)
	}
	name, begun := s.entryKey(entry{e.log, e.about, e.name, ""}), false
	return s.store.scan(r.moment, s.entryKey(e), pastNames(name), func(key, id []byte) (bool, error) {
		if begun && r.full() {
			r.page.Next = slices.Clone(key)
			return false, nil
		}
		e.owner, begun = string(key[len(name):]), true
		return true, r.addEntry(e, id)
	})
}

func (r *stateRead) addIfSet(e entry) error {
	id, err := r.shard.store.get(r.moment, r.shard.entryKey(e))
	if id == nil {
		return err
	}
	return r.addEntry(e, id)
}

// addEntry takes the ID of the record with the value, or nil for an entry that has been cleared.
func (r *stateRead) addEntry(e entry, id []byte) error {
	added := &wire.StateEntry{About: aboutBytes(e.about), Name: e.name, User: e.owner, Cleared: id == nil}
	if id != nil {
		record, err := r.recordAt(r.log, chain.IDFromBytes(id))
		if record == nil || record.Erased() {
			return cmp.Or(err, errValueEnded)
		}
		added.Value = keyed.ValueOf(record)
	}
	r.page.Entries, r.bytes = append(r.page.Entries, added), r.bytes+added.SizeVT()
	return nil
}

func (r *stateRead) addCount(e entry, count uint64) *wire.StateCount {
	added := &wire.StateCount{About: aboutBytes(e.about), Name: e.name, Count: count}
	r.page.Counts, r.bytes = append(r.page.Counts, added), r.bytes+added.SizeVT()
	return added
}

func aboutBytes(about chain.ID) []byte {
	if about.IsZero() {
		return nil
	}
	return about[:]
}

// changes adds each entry that has changed after the query's cursor, as it is now, and its name's count.
func (r *stateRead) changes(c channel, indexed uint64) error {
	s, cursor := r.shard, chain.IDFromBytes(r.query.After)
	lower, upper := s.bounds(kindRecord)
	iterator, err := r.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer iterator.Close()
	log, after := &finder{channel: c, name: r.log, view: r.View, iterator: iterator}, cursor.Seq()
	lost := after < c.gone.ID.Seq() || after > indexed || !bytes.Equal(r.cursorAt(log.idAt(after)), r.query.After)
	told := toldChanges{map[entry]*wire.StateEntry{}, map[entry]*wire.StateCount{}, map[chain.ID]fate{}}
	if !lost {
		err = s.store.scan(r.moment, s.changeKey(r.log, after+1), s.changeKey(r.log, pastLastSeq), func(key, value []byte) (bool, error) {
			seq := decodeCount(key[len(key)-8:])
			if r.full() {
				r.page.Cursor = r.cursorAt(log.idAt(seq - 1))
				return false, nil
			}
			e, known := decodeEntry(r.log, value)
			if lost = !known; lost || !strings.HasPrefix(e.name, r.query.Prefix) {
				return !lost, nil
			}
			return true, r.addChange(e, seq, told)
		})
	}
	if lost {
		r.page = &wire.StatePage{Lost: true}
	}
	return cmp.Or(err, s.store.events.check(log.err))
}

// toldChanges is what a page has already.
type toldChanges struct {
	entries map[entry]*wire.StateEntry
	counts  map[entry]*wire.StateCount
	fates   map[chain.ID]fate
}

func (r *stateRead) addChange(e entry, seq uint64, told toldChanges) (err error) {
	s, name := r.shard, entry{e.log, e.about, e.name, ""}
	if _, known := told.fates[e.about]; !known {
		told.fates[e.about], err = r.fateOf(r.log, e.about)
	}
	if err != nil || told.fates[e.about] != messageKept {
		return err
	}
	if told.counts[name] == nil {
		count, err := s.countAt(r.moment, s.countKey(e))
		if err != nil {
			return err
		}
		told.counts[name] = r.addCount(e, count)
	}
	if told.entries[e] == nil {
		id, err := s.store.get(r.moment, s.entryKey(e))
		author, authorErr := r.authorOf(e.about)
		if err = cmp.Or(err, authorErr, r.addEntry(e, id)); err != nil {
			return err
		}
		told.entries[e] = r.page.Entries[len(r.page.Entries)-1]
		told.entries[e].ByAuthor = author != "" && author == e.owner
	}
	told.counts[name].Seq, told.entries[e].Seq = seq, seq
	return nil
}
