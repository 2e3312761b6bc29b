package node

import (
	"fmt"
	"slices"
	"sync"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/lab/record"
)

// sidebars is what all of a process's watchers have been told.
type sidebars struct {
	mu   sync.Mutex
	told record.Sidebars
}

func (s *sidebars) note(channel string, change func(*record.Watched)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.told == nil {
		s.told = record.Sidebars{}
	}
	change(s.told.Of(channel))
}

func (s *sidebars) take() (told record.Sidebars) {
	s.mu.Lock()
	defer s.mu.Unlock()
	told, s.told = s.told, nil
	return told
}

// watch follows the heads of the peer's sidebar in the background, for as long as a session lasts.
func (a *actor) watch(s *session) {
	if len(a.Watch) == 0 {
		return
	}
	events := s.client.watch(s.ctx, a.Watch)
	s.tasks.Go(func() {
		select {
		case <-a.cast.started:
		case <-s.ctx.Done():
			return
		}
		for event, err := range events {
			a.mu.Lock()
			switch {
			case err != nil && s.ctx.Err() == nil:
				a.fail("the watch ended: %v", err)
			case event.Kind == shardline.EventHead:
				a.noteHead(event.Head)
			case event.Kind == shardline.EventReset:
				a.fail("its watch of %q was reset", event.Channel)
			case event.Kind == shardline.EventDenied:
				a.fail("may not watch %q: %v", event.Channel, event.Err)
			}
			a.mu.Unlock()
		}
	})
}

// heldHead returns the last head that the peer got. It is owed the backlog from the start.
func (a *actor) heldHead(channel string) uint64 {
	return max(a.heads[channel], a.cast.Backlog[channel])
}

func (a *actor) noteHead(head shardline.Head) {
	channel, now := head.Channel, a.clock().Now()
	backlog, held := a.cast.Backlog[channel], a.heldHead(channel)
	a.figures.Heads++
	// A phone that starts offline may have got its first head before or during the backlog, which waits for no other machine.
	beforeBacklog := a.Phone && a.Offline && a.lacksHead(channel, 0)
	// A trace has no deletions, so each record is a post.
	var flaw string
	switch last := backlog + uint64(len(a.cast.Clocks[channel])); {
	case head.Posts != head.Seq:
		flaw = fmt.Sprintf("with %d posts", head.Posts)
	case head.Seq < held && !beforeBacklog:
		flaw = fmt.Sprintf("after seq %d", held)
	case head.Seq > last:
		flaw = fmt.Sprintf("though the trace ends at seq %d", last)
	}
	if flaw != "" {
		flaw = fmt.Sprintf("at %d ms %s got seq %d %s", now, a.node, head.Seq, flaw)
		a.cast.sidebars.note(channel, func(w *record.Watched) { w.AddFlaw(flaw) })
		return
	}
	if head.Seq > held {
		a.cast.sidebars.note(channel, func(w *record.Watched) { w.AddHead(head.Seq, a.clock().Of(head.ID.Time())) })
		a.timeHead(channel, a.lastOwedBy(a.waitedUntil, now), now)
		a.countIfCutShort(channel, now)
	}
	a.heads[channel] = head.Seq
	a.progress++
}

// timeHead takes the last time at which the peer, which still has the same head, was owed every post that was 5 s old.
func (a *actor) timeHead(channel string, owedAt, now int64) {
	held := a.heldHead(channel)
	uncounted := a.cast.Clocks[channel][held-a.cast.Backlog[channel]:]
	switch {
	case len(uncounted) == 0:
	case owedAt-uncounted[0] > record.PromiseMS:
		a.cast.sidebars.note(channel, func(w *record.Watched) { w.AddHeld(held, owedAt) })
	case owedAt == now && now >= uncounted[0]:
		a.figures.Watch.Add((now-uncounted[0])*1000, 1)
	}
}

// countIfCutShort counts a head that is on time only because its peer was waiting for the answer to its subscriptions.
func (a *actor) countIfCutShort(channel string, now int64) {
	due := a.cast.Clocks[channel][a.heldHead(channel)-a.cast.Backlog[channel]] + record.PromiseMS
	if now > due && a.lastOwedBy(a.readyAt, now) > due && a.lastOwedBy(a.waitedUntil, now) <= due {
		a.figures.CutShort.Heads++
	}
}

// lastOwedBy returns the latest time, up to a given one, at which the peer had been back from any absence for 5 s.
func (a *actor) lastOwedBy(waited waitRule, at int64) int64 {
	nowUS := at * 1000
	for i, absence := range slices.Backward(a.Absences) {
		if absence.Start <= at && at < a.backAt(i, waited(i, nowUS))+record.PromiseMS {
			at = absence.Start
		}
	}
	return at
}

// backAt returns when an absence ended for the peer's watch: no sooner than its subscriptions were answered.
func (a *actor) backAt(absence int, waitedUntilUS int64) int64 {
	reconnect := (reconnectTime + reconnectRoundTrips*a.cast.Conditions.RoundTrip).Milliseconds()
	return max(a.Absences[absence].End+reconnect, waitedUntilUS/1000)
}

// lacksHead reports whether the peer has had no head of a channel yet, or not the newest.
func (a *actor) lacksHead(channel string, newest uint64) bool {
	held, known := a.heads[channel]
	return !known || held < newest
}

func (a *actor) reportSidebar() {
	owedAt := int64(record.Never)
	if a.session == nil {
		owedAt = a.lastOwedBy(a.waitedUntil, a.clock().Now())
	}
	for _, channel := range a.Watch {
		if a.timeHead(channel, owedAt, record.Never); a.session != nil && a.lacksHead(channel, a.cast.Backlog[channel]) {
			a.fail("watches %q, and got no head that counts its backlog", channel)
		}
	}
}
