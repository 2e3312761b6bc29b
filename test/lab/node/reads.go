package node

import (
	"slices"
	"sync"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/lab/record"
)

// ask runs a history line. If the peer is offline, or goes offline, it is asked on its return.
func (a *actor) ask(line Line) {
	a.mu.Lock()
	defer a.mu.Unlock()
	read := &record.Read{Channel: line.Channel, From: line.From, To: line.To, Newest: line.Newest, Asked: line.At}
	a.reads, a.asked = append(a.reads, read), append(a.asked, read)
	if a.session != nil {
		a.startQuery(a.session, read, line.At)
	}
}

func (a *actor) startQuery(s *session, read *record.Read, at int64) {
	a.busy.Add(1)
	question := *read
	s.tasks.Go(func() {
		defer a.busy.Add(-1)
		if a.query(s, &question) {
			a.mu.Lock()
			defer a.mu.Unlock()
			*read = question
			a.figures.AddHistory(record.PhaseAt(a.cast.Faults, at), a.clock().NowUS()-at*1000)
		}
	})
}

// query reports whether the answer came before the session ended.
func (a *actor) query(s *session, read *record.Read) bool {
	err := Persist(s.ctx, func() error {
		return Query(s.ctx, s.client, a.clock(), read, func(*shardline.Message, Key) {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.progress++
		})
	})
	if err != nil && s.ctx.Err() == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.fail("history of %q: %v", read.Channel, err)
	}
	return err == nil
}

// fillScreen fetches the newest messages of some channels, beside the catch-up.
func (a *actor) fillScreen(s *session, streams []*stream, at int64) {
	defer a.busy.Add(-1)
	var queries sync.WaitGroup
	for _, shown := range streams {
		queries.Go(func() { a.fetchScreenful(s, shown.Channel) })
	}
	queries.Wait()
	a.mu.Lock()
	defer a.mu.Unlock()
	if s.ctx.Err() == nil && len(streams) > 0 {
		a.figures.Screenful.Add(a.clock().NowUS()-at*1000, 1)
	}
}

// fetchScreenful is in the record from its start, so that one which hangs counts. It leaves it if its session ends first.
func (a *actor) fetchScreenful(s *session, channel string) {
	read := record.Read{Channel: channel, From: record.Always, To: record.Never, Newest: a.cast.Screenful, Asked: a.clock().Now()}
	kept := new(read)
	a.mu.Lock()
	a.reads = append(a.reads, kept)
	a.mu.Unlock()
	answered := a.query(s, &read)
	a.mu.Lock()
	defer a.mu.Unlock()
	if answered {
		*kept = read
	} else if s.ctx.Err() != nil {
		a.reads = slices.DeleteFunc(a.reads, func(other *record.Read) bool { return other == kept })
	}
}
