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
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// pageRows bounds the rows of the index that one page looks at.
	pageRows = 4096
	// rowBytes of records take as long to load as a row to look at. An entry's message is loaded whole, and can be a picture.
	rowBytes = 16 << 10
	// promptLag records take about a third of a second to index.
	promptLag = 8192
)

var errValueEnded = errors.New("a value ended while the state was read")

// Level returns the shard's feature level, as far as the log has been applied.
func (s *Shard) Level() uint32 {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.progress.Level
}

// indexLag returns a log's head, and how many records the index has yet to take.
func (s *Shard) indexLag(log string) (head, lag uint64, err error) {
	v, err := s.View()
	if err != nil {
		return 0, 0, err
	}
	defer v.Close()
	c, err := s.channel(v.moment, log)
	mark, markErr := v.indexed(log)
	if head = c.head.ID.Seq(); err != nil || markErr != nil || mark.Seq() >= head {
		return head, 0, cmp.Or(err, markErr)
	}
	return head, max(head-max(mark.Seq(), c.gone.ID.Seq()), 1), nil
}

func (s *Shard) indexToHead(ctx context.Context, log string) (head uint64, err error) {
	head, lag, err := s.indexLag(log)
	if lag == 0 {
		return head, err
	}
	return head, s.indexThrough(ctx, log, head)
}

// Turn waits until a page may be made. What it returns then hears how many rows and bytes that took.
type Turn func(context.Context) (done func(rows, bytes int), err error)

// ReadState answers a request whose query has passed keyed.CheckQuery, with all that has been applied.
// A log that takes long to index, as after a refill, holds no turn meanwhile.
func (s *Shard) ReadState(ctx context.Context, request *wire.Fetch, turn Turn) (page *wire.StatePage, _ error) {
	log := wire.StateLog(request.State.Channel)
	for {
		head, lag, err := s.indexLag(log)
		if request.Prompt && lag > promptLag {
			return &wire.StatePage{Unindexed: true}, nil
		} else if lag > 0 {
			err = s.indexThrough(ctx, log, head)
		}
		if err == nil {
			page, err = s.statePage(ctx, head, request, turn)
		}
		if ctx.Err() != nil || !errors.Is(err, errValueEnded) && !errors.Is(err, errIndexDropped) {
			return page, err
		}
	}
}

// statePage fails unless the index has reached a seq, or the head.
func (s *Shard) statePage(ctx context.Context, seq uint64, request *wire.Fetch, turn Turn) (*wire.StatePage, error) {
	done, err := turn(ctx)
	if err != nil {
		return nil, err
	}
	query, log := request.State, wire.StateLog(request.State.Channel)
	r := &stateRead{query: query, log: log, authors: map[chain.ID]string{}, asked: map[chain.ID]chain.ID{}}
	defer func() { done(r.work()+len(query.About), r.bytes) }()
	v, err := s.View()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	c, err := s.channel(v.moment, log)
	mark, markErr := v.indexed(log)
	if err = cmp.Or(err, markErr); err != nil || mark.Seq() < min(seq, c.head.ID.Seq()) {
		return nil, cmp.Or(err, errIndexDropped)
	}
	v.loaded = &r.loadedBytes
	r.View, r.page = v, &wire.StatePage{Cursor: v.cursorAt(mark.Stamp(), mark.Seq()), KnowsAuthors: true}
	// A bridge that may not cut a page has to pass it on whole.
	if r.mostBytes, r.page.CursorsMaySpan = keyed.PageBytes, v.Progress.Level >= feature.SpanningCursors; r.page.CursorsMaySpan {
		r.mostBytes = int(min(max(request.PageBytes, keyed.PageBytes), keyed.LargestPageBytes))
	}
	held, err := r.holdsReader(c, mark)
	switch {
	case err != nil:
	case !held:
		r.page = &wire.StatePage{Lost: true}
	case len(query.After) > 0:
		if err = r.changes(mark); err == nil && r.page.More && !r.page.CursorsMaySpan {
			err = r.useOwnStamp(c)
		}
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
	if root, err := v.shard.readRoot(v.moment); err != nil || root.Generation == 0 || root.Epoch != v.Epoch {
		return chain.ID{}, err
	}
	return v.shard.indexedThrough(v.moment, log)
}

// cursorAt takes the stamp of the last write that the reader's pages have merged. Between two pages, that lies past the seq.
// None is earlier than an import, which numbers the writes afresh, so no cursor of the exported network passes for one.
func (v *View) cursorAt(merged chain.Stamp, seq uint64) []byte {
	cursor := chain.NewID(max(merged, chain.Stamp(v.Progress.Import.GetStamp())), v.shard.number, v.Epoch, seq)
	return cursor[:]
}

// hasCursor reports whether a cursor is of this epoch, and the log still has all the writes that it has merged.
func (v *View) hasCursor(log *finder, cursor chain.ID) bool {
	merged := log.idAt(cursor.Seq()).Stamp()
	if merged < cursor.Stamp() {
		merged = log.idAt(log.count(func(id chain.ID) bool { return id.Stamp() <= cursor.Stamp() })).Stamp()
	}
	return bytes.Equal(v.cursorAt(merged, cursor.Seq()), cursor[:])
}

// stateRead fills one page.
type stateRead struct {
	*View
	query       *wire.StateQuery
	log         string
	page        *wire.StatePage
	rows, bytes int
	mostBytes   int
	loadedBytes int
	authors     map[chain.ID]string
	// asked has the query's own ID for each message, which a force or an import may have renamed.
	asked map[chain.ID]chain.ID
}

// holdsReader reports whether the log still has all that the reader's earlier pages had.
func (r *stateRead) holdsReader(c channel, indexed chain.ID) (held bool, err error) {
	raw := r.query.After
	if len(raw) == 0 {
		raw = r.query.Since
	}
	if len(raw) == 0 {
		return true, nil
	}
	cursor := chain.IDFromBytes(raw)
	err = r.searchLog(c, func(log *finder) {
		held = cursor.Seq() >= c.gone.ID.Seq() && cursor.Seq() <= indexed.Seq() && r.hasCursor(log, cursor)
	})
	return held, err
}

// useOwnStamp gives the page's cursor the stamp of its seq.
func (r *stateRead) useOwnStamp(c channel) error {
	seq := chain.IDFromBytes(r.page.Cursor).Seq()
	return r.searchLog(c, func(log *finder) { r.page.Cursor = r.cursorAt(log.idAt(seq).Stamp(), seq) })
}

func (r *stateRead) searchLog(c channel, search func(*finder)) error {
	lower, upper := r.shard.bounds(kindRecord)
	iterator, err := r.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer iterator.Close()
	log := &finder{channel: c, name: r.log, view: r.View, iterator: iterator}
	search(log)
	return r.shard.store.events.check(log.err)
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

// work is in rows.
func (r *stateRead) work() int { return r.rows + r.loadedBytes/rowBytes }

// full counts a row, and reports whether that must go in the next page.
func (r *stateRead) full() bool {
	r.rows++
	r.page.More = r.rows > pageRows || r.bytes >= r.mostBytes
	return r.page.More
}

func (r *stateRead) entries() error {
	messages, err := r.askedMessages()
	if err != nil {
		return err
	}
	slices.SortFunc(messages, chain.ID.Compare)
	for _, about := range slices.CompactFunc(messages, func(a, b chain.ID) bool { return a.Stamp() == b.Stamp() && a.Seq() == b.Seq() }) {
		if err := r.entriesAbout(about); err != nil || r.page.More {
			return err
		}
	}
	return nil
}

// askedMessages returns their present IDs, as a write would find them. The answer names each as the query does,
// and by its present ID if the query has both.
func (r *stateRead) askedMessages() (messages []chain.ID, _ error) {
	if len(r.query.About) == 0 {
		return []chain.ID{{}}, nil
	}
	for _, raw := range r.query.About {
		asked := chain.IDFromBytes(raw)
		about, err := r.importedAs(r.query.Channel, asked)
		if err == nil && (r.Epoch > 0 || r.Progress.Import != nil) {
			about, err = r.presentID(r.log, about)
		}
		if err != nil {
			return nil, err
		}
		if messages = append(messages, about); r.asked[about] != about {
			r.asked[about] = asked
		}
	}
	return messages, nil
}

// entriesAbout goes through the names. A page ends at an entry's key, which for the shared entry is that of its name.
func (r *stateRead) entriesAbout(about chain.ID) error {
	s, first := r.shard, entry{log: r.log, about: about, name: r.query.Prefix}
	upper, covered := pastNames(s.countKey(first)), s.missingAboutKey(r.log, about)
	if !r.query.Count && !r.query.Author && keyed.NamesOwner(r.query) {
		covered = appendName(covered, r.query.User)
	}
	// A missing value has lost its name too, so no prefix rules it out.
	if err := r.checkNoneMissing(r.log, covered); err != nil {
		return err
	}
	if bytes.Compare(r.query.From, s.entryKey(first)) > 0 {
		from, err := parseEntryKey(r.query.From)
		if err != nil || bytes.Compare(s.countKey(from), upper) >= 0 || from.log != r.log || from.about.Stamp() != about.Stamp() {
			return nil //nolint:nilerr // The place is past this message's entries, or is none that a page has given.
		}
		first.name, first.owner = from.name, from.owner
	}
	if !r.query.Count && !r.query.Author && !keyed.NamesOwner(r.query) {
		return r.allEntriesFrom(first)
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

// allEntriesFrom serves a query that wants every entry with its prefix, and so need not go by the names.
func (r *stateRead) allEntriesFrom(e entry) error {
	s, checked := r.shard, false
	group := s.groupKey(rowEntry, e.log, e.about)
	return s.store.scan(r.moment, s.entryKey(e), pastNames(append(slices.Clip(group), r.query.Prefix...)), func(key, id []byte) (bool, error) {
		if !checked {
			if fate, err := r.fateOf(e.log, e.about); fate != messageKept || err != nil {
				return false, err
			}
			checked = true
		}
		if r.full() {
			r.page.Next = slices.Clone(key)
			return false, nil
		}
		e.name, e.owner, _ = strings.Cut(string(key[len(group):]), "\x00")
		return true, r.addEntry(e, id)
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
	added := &wire.StateEntry{About: r.aboutBytes(e.about), Name: e.name, User: e.owner, Cleared: id == nil}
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
	added := &wire.StateCount{About: r.aboutBytes(e.about), Name: e.name, Count: count}
	r.page.Counts, r.bytes = append(r.page.Counts, added), r.bytes+added.SizeVT()
	return added
}

func (r *stateRead) aboutBytes(about chain.ID) []byte {
	if about = cmp.Or(r.asked[about], about); about.IsZero() {
		return nil
	}
	return about[:]
}

// changes adds each entry that has changed after the query's cursor, as it is now, and its name's count.
func (r *stateRead) changes(indexed chain.ID) error {
	s, after, lost := r.shard, chain.IDFromBytes(r.query.After).Seq(), false
	if err := r.checkNoneMissing(r.log, s.logRowKey(rowMissing, r.log)); err != nil {
		return err
	}
	told := toldChanges{map[entry]*wire.StateEntry{}, map[entry]*wire.StateCount{}, map[chain.ID]fate{}}
	err := s.store.scan(r.moment, s.changeKey(r.log, after+1), s.changeKey(r.log, pastLastSeq), func(key, value []byte) (bool, error) {
		seq := decodeCount(key[len(key)-8:])
		// A read of entries loads only the messages that it names, but changes may be about any number.
		if r.page.More = r.full() || r.work() > pageRows; r.page.More {
			r.page.Cursor = r.cursorAt(indexed.Stamp(), seq-1)
			return false, nil
		}
		e, known := decodeEntry(r.log, value)
		if lost = !known; lost || !strings.HasPrefix(e.name, r.query.Prefix) {
			return !lost, nil
		}
		return true, r.addChange(e, seq, told)
	})
	if lost {
		r.page = &wire.StatePage{Lost: true}
	}
	return err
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
