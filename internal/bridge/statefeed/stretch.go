package statefeed

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// itemBytes is what an entry or a count takes in memory besides its encoding.
const itemBytes = 160

// Footprint is about the memory that a page takes.
func Footprint(page *wire.StatePage) int {
	return page.SizeVT() + itemBytes*(len(page.Entries)+len(page.Counts))
}

// stretch is a home's page of changes, in the order of their seqs. It never changes.
type stretch struct {
	changes []change
	cursor  chain.ID
	// more is set if the home had further changes.
	more, knowsAuthors bool
	// maySpan lets it be cut, at a cursor that no page has.
	maySpan bool
	bytes   int
}

// change has an entry or a count, as a peer gets it. It shares no memory with its frame, all of which an answer would otherwise keep.
type change struct {
	seq      uint64
	entry    *wire.StateEntry
	count    *wire.StateCount
	byAuthor bool
	size     int
}

func stretchOf(page *wire.StatePage) *stretch {
	s := &stretch{cursor: chain.IDFromBytes(page.Cursor), more: page.More, knowsAuthors: page.KnowsAuthors, maySpan: page.CursorsMaySpan, bytes: Footprint(page) + itemBytes}
	s.changes = make([]change, 0, len(page.Entries)+len(page.Counts))
	for _, e := range page.Entries {
		own := &wire.StateEntry{About: bytes.Clone(e.About), Name: strings.Clone(e.Name), User: strings.Clone(e.User), Value: bytes.Clone(e.Value), Cleared: e.Cleared}
		s.changes = append(s.changes, change{seq: e.Seq, entry: own, byAuthor: e.ByAuthor, size: own.SizeVT()})
	}
	for _, c := range page.Counts {
		own := &wire.StateCount{About: bytes.Clone(c.About), Name: strings.Clone(c.Name), Count: c.Count}
		s.changes = append(s.changes, change{seq: c.Seq, count: own, size: own.SizeVT()})
	}
	slices.SortStableFunc(s.changes, func(a, b change) int { return cmp.Compare(a.seq, b.seq) })
	return s
}

func (s *stretch) after(seq uint64) []change {
	return s.changes[sort.Search(len(s.changes), func(i int) bool { return s.changes[i].seq > seq }):]
}

// cursorAt keeps the stamp, which says how late a write the values may be of.
func (s *stretch) cursorAt(seq uint64) chain.ID {
	return chain.NewID(s.cursor.Stamp(), s.cursor.Shard(), s.cursor.Epoch(), seq)
}

// through returns the part up to a seq. Whatever has changed on both sides of that goes with its last change.
func (s *stretch) through(seq uint64) *stretch {
	return &stretch{changes: s.changes[:len(s.changes)-len(s.after(seq))], cursor: s.cursorAt(seq), more: true, knowsAuthors: s.knowsAuthors, maySpan: true}
}

func (c change) wantedBy(query *wire.StateQuery) bool {
	if c.entry == nil {
		return query.Count
	}
	return keyed.Wants(query, c.entry, c.byAuthor)
}

// itemKey tells entries and counts apart.
type itemKey struct {
	about      chain.ID
	name, user string
	isCount    bool
}

func (c change) key() itemKey {
	if c.entry == nil {
		return itemKey{about: chain.IDFromBytes(c.count.About), name: c.count.Name, isCount: true}
	}
	return itemKey{about: chain.IDFromBytes(c.entry.About), name: c.entry.Name, user: c.entry.User}
}

// merge returns the latest of each entry and count that a query wants, among those that changed after a seq.
// The page ends at its PageBytes, or with the stretch if that may not be cut, and then has More set. It needs a stretch.
func merge(query Request, after uint64, stretches ...*stretch) *wire.StatePage {
	m := merged{page: &wire.StatePage{KnowsAuthors: query.Author}, places: map[itemKey]int{}}
	var cursor chain.ID
	for _, s := range stretches {
		if m.page.More = m.bytes >= query.PageBytes && !s.maySpan; m.page.More {
			break
		}
		m.page.KnowsAuthors, cursor = m.page.KnowsAuthors && s.knowsAuthors, s.cursor
		for _, c := range s.after(after) {
			if !c.wantedBy(query.StateQuery) {
				continue
			}
			if m.page.More = s.maySpan && m.bytes >= query.PageBytes && c.seq > m.seq; m.page.More {
				cursor = s.cursorAt(c.seq - 1)
				break
			}
			m.add(c)
		}
		if m.page.More {
			break
		}
	}
	m.page.Cursor = cursor[:]
	return m.page
}

// merged is a page in the making, up to a seq.
type merged struct {
	page   *wire.StatePage
	places map[itemKey]int
	bytes  int
	seq    uint64
}

func (m *merged) add(c change) {
	m.seq, m.bytes = c.seq, m.bytes+c.size
	switch place, had := m.places[c.key()]; {
	case had && c.entry != nil:
		m.bytes, m.page.Entries[place] = m.bytes-m.page.Entries[place].SizeVT(), c.entry
	case had:
		m.bytes, m.page.Counts[place] = m.bytes-m.page.Counts[place].SizeVT(), c.count
	case c.entry != nil:
		m.places[c.key()], m.page.Entries = len(m.page.Entries), append(m.page.Entries, c.entry)
	default:
		m.places[c.key()], m.page.Counts = len(m.page.Counts), append(m.page.Counts, c.count)
	}
}
