package statefeed

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// windowTime is how long a follower may take between two requests before its next one goes to the home.
const windowTime = 5 * time.Second

// window is the latest changes to the names under one prefix. It does no IO.
type window struct {
	// pages lead from the seq after, to cursor.
	pages  []timedPage
	after  uint64
	cursor chain.ID
	// vouched has other cursors that the home has given, and when. Only it can tell whether a cursor is of its history.
	vouched map[chain.ID]time.Time
}

type timedPage struct {
	*wire.StatePage
	at time.Time
}

func newWindow(cursor chain.ID) *window {
	return &window{after: cursor.Seq(), cursor: cursor, vouched: map[chain.ID]time.Time{}}
}

// add takes the page that follows the cursor.
func (w *window) add(now time.Time, page *wire.StatePage) {
	w.vouched[w.cursor] = now
	w.pages, w.cursor = append(w.pages, timedPage{page, now}), chain.IDFromBytes(page.Cursor)
}

func (w *window) expire(now time.Time) {
	for ; len(w.pages) > 0 && now.Sub(w.pages[0].at) > windowTime; w.pages = slices.Delete(w.pages, 0, 1) {
		w.after = chain.IDFromBytes(w.pages[0].Cursor).Seq()
	}
	maps.DeleteFunc(w.vouched, func(_ chain.ID, at time.Time) bool { return now.Sub(at) > windowTime })
}

// since returns what a query wants of the changes after a cursor, or nil if the window cannot tell.
func (w *window) since(cursor chain.ID, query *wire.StateQuery) *wire.StatePage {
	_, vouched := w.vouched[cursor]
	if cursor != w.cursor && !vouched || cursor.Seq() < w.after || cursor.Epoch() != w.cursor.Epoch() {
		return nil
	}
	if cursor.Seq() >= w.cursor.Seq() {
		return &wire.StatePage{Cursor: cursor[:], KnowsAuthors: query.Author}
	}
	var newer []*wire.StatePage
	for _, page := range w.pages {
		if chain.IDFromBytes(page.Cursor).Seq() > cursor.Seq() {
			newer = append(newer, page.StatePage)
		}
	}
	return merge(query, cursor.Seq(), newer...)
}

// merge returns the latest of each entry and count that a query wants, among those that changed after a seq. It needs a page.
func merge(query *wire.StateQuery, after uint64, pages ...*wire.StatePage) *wire.StatePage {
	type name struct {
		about      chain.ID
		name, user string
	}
	merged, entries, counts := &wire.StatePage{Cursor: pages[len(pages)-1].Cursor}, map[name]bool{}, map[name]bool{}
	merged.KnowsAuthors = query.Author
	for _, page := range slices.Backward(pages) {
		merged.KnowsAuthors = merged.KnowsAuthors && page.KnowsAuthors
		for _, e := range slices.Backward(page.Entries) {
			if e.Seq <= after || !keyed.Wants(query, e) {
				continue
			}
			if key := (name{chain.IDFromBytes(e.About), e.Name, e.User}); !entries[key] {
				entries[key] = true
				merged.Entries = append(merged.Entries, &wire.StateEntry{About: e.About, Name: e.Name, User: e.User, Value: e.Value, Cleared: e.Cleared})
			}
		}
		for _, c := range slices.Backward(page.Counts) {
			if key := (name{about: chain.IDFromBytes(c.About), name: c.Name}); query.Count && c.Seq > after && !counts[key] {
				counts[key] = true
				merged.Counts = append(merged.Counts, &wire.StateCount{About: c.About, Name: c.Name, Count: c.Count})
			}
		}
	}
	slices.Reverse(merged.Entries)
	slices.Reverse(merged.Counts)
	return merged
}
