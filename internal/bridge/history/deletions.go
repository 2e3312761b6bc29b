package history

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// deletions lists those of which the bridge has heard. It holds only the last, so each lasts until every read has passed it.
type deletions struct {
	mu   sync.Mutex
	last *deletion
}

type deletion struct {
	channel string
	ids     []chain.ID
	next    atomic.Pointer[deletion]
}

func (d *deletions) newest() *deletion {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.last
}

// NoteRun has the reads in progress erase what new records delete.
func (s *Server) NoteRun(channel string, run chain.Run) {
	if ids := run.Deleted(); len(ids) > 0 {
		next := &deletion{channel: strings.Clone(channel), ids: ids}
		s.deletions.mu.Lock()
		defer s.deletions.mu.Unlock()
		s.deletions.last.next.Store(next)
		s.deletions.last = next
	}
}

// eraseHeard takes out of some pages what the bridge has heard to be deleted since the read began.
func (a *answer) eraseHeard(pages []*gathered) {
	for next := a.heard.next.Load(); next != nil; next = next.next.Load() {
		if a.heard = next; slices.ContainsFunc(a.Queries, func(q *wire.Query) bool { return q.Channel == next.channel }) {
			a.deleted[next.channel] = append(a.deleted[next.channel], next.ids...)
		}
	}
	for _, page := range pages {
		page.erase(a.deleted[page.Channel])
	}
}

// gathered is a page that is about to go.
type gathered struct {
	View
	run   chain.Run
	frame *wire.Page
	// charged is what it has taken of the reader's credit.
	charged int
	// begun is set once a slice of it has gone, and spoilt if its rest then cannot go without a deleted text.
	begun, spoilt bool
}

// erase goes by whole IDs, since a seq can mean another message after a rollback.
func (g *gathered) erase(ids []chain.ID) {
	var own []chain.ID
	for _, id := range ids {
		if seq := id.Seq(); seq > g.run.After() && seq <= g.run.Through() && g.run.Record(seq).ID() == id && !g.run.Record(seq).Erased() {
			own = append(own, id)
		}
	}
	if len(own) > 0 && g.begun {
		g.eraseInRest(own)
	} else if len(own) > 0 {
		g.run = g.run.Erase(own)
		g.frame.Run, g.frame.Deflated, g.frame.RecordBytes = g.run.Frame(g.Channel, g.frame.Run.Seal), nil, 0
	}
}

// eraseInRest leaves the records that have gone as they were, since the reader joins the rest to them.
func (g *gathered) eraseInRest(ids []chain.ID) {
	sent := g.run.Bytes() - len(g.frame.Run.Records)
	var unsent []chain.ID
	for _, id := range ids {
		start := g.run.Slice(0, id.Seq()-1).Bytes()
		if len(g.frame.Deflated) > 0 || start < sent && sent < start+len(g.run.Record(id.Seq())) {
			g.spoilt = true
			return
		}
		if start >= sent {
			unsent = append(unsent, id)
		}
	}
	g.run = g.run.Erase(unsent)
	g.frame.Run.Records = g.run.Frame(g.Channel, nil).Records[sent:]
}
