package feed

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// CallTime is shorter than a peer's wait for spans, so that one stalled home holds up no other.
	CallTime = 2500 * time.Millisecond
	// reelectionRoundTrips allows for a second election, which one fault can cause if the old leader is back at a bad moment.
	reelectionRoundTrips = 6
	// stalledHint leaves a peer time to try its standby too.
	stalledHint = 300 * time.Millisecond
)

// Answer is a span for each query and the link that brought them, or else a problem.
type Answer struct {
	Spans   []*wire.Span
	Via     wire.LinkID
	Problem *wire.Problem
}

type question struct {
	queries []*wire.Query
	endsAt  time.Duration
	// answer is nil once it has been called.
	answer func(Answer)
}

// questions are the reads that wait for one home. All that come between two turns share one Locate.
type questions struct {
	unasked []*question
	asked   ordered.Map[uint64, *locate]
	askedAt time.Duration
}

type locate struct {
	id      uint64
	parts   []*question
	queries []*wire.Query
}

// Locate has a home resolve queries, on a quorum's word that is later than the call. If the feed moves
// first, the new seat is asked, so a failed seat holds a read up no longer than it does the feed. It
// calls answer once, within about CallTime, and at once if the home has been silent for that long already.
func (r *Reader) Locate(now time.Duration, shard uint32, queries []*wire.Query, answer func(Answer)) {
	h := &r.homes[shard]
	if problem := r.Stalled(now, shard); problem != nil {
		answer(Answer{Problem: problem})
		return
	}
	h.unasked = append(h.unasked, &question{queries, now + CallTime, answer})
	if r.waitsInInrush(now, h) {
		return
	}
	if r.wantTurn(h); now >= h.nextTurn() {
		r.speak(now, h, false)
	}
}

// Stalled returns the answer to any question for a home that has given none for longer than an election takes, or nil.
func (r *Reader) Stalled(now time.Duration, shard uint32) *wire.Problem {
	if h := &r.homes[shard]; r.Electing(now, shard) == 0 && r.late(now, h) {
		return r.noAnswer(h).Problem
	}
	return nil
}

// Electing returns for how much longer a home that gives no answer may only be electing. After that it is stalled.
func (r *Reader) Electing(now time.Duration, shard uint32) time.Duration {
	h := &r.homes[shard]
	longest := CallTime + min(reelectionRoundTrips*h.rtt, CallTime)
	return min(max(longest-r.overdue(now, h, max(h.trustedAt, r.wokeAt)), 0), longest)
}

func (r *Reader) noAnswer(h *home) Answer {
	return Answer{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has no answer from shard %d", r.name, h.shard).WithRetry(stalledHint)}
}

func (r *Reader) askQuestions(now time.Duration, h *home) {
	var all []*locate
	var shared *locate
	for _, q := range h.unasked {
		// The home waits for a range's end to pass, which must hold up no other read.
		alone := slices.ContainsFunc(q.queries, func(query *wire.Query) bool { return len(query.BeforeId) > 0 })
		l := shared
		if alone || l == nil || len(l.queries)+len(q.queries) > wire.MaxChannels {
			r.Counters.Questions++
			l = &locate{id: r.Counters.Questions<<16 | uint64(h.shard)}
			if all = append(all, l); !alone {
				shared = l
			}
		}
		l.parts, l.queries = append(l.parts, q), append(l.queries, q.queries...)
	}
	h.unasked = nil
	for _, l := range all {
		h.asked.Put(l.id, l)
		h.askedAt = now
		r.effects.Ask(h.source, &wire.Locate{Id: l.id, Shard: h.shard, Queries: l.queries})
	}
}

// Located takes a seat's answer to a Locate.
func (r *Reader) Located(id uint64, answer Answer) {
	shard := int(id & (1<<16 - 1))
	if shard >= len(r.homes) || r.homes[shard].asked.Get(id) == nil {
		return
	}
	h := &r.homes[shard]
	l := h.asked.Get(id)
	if h.asked.Delete(id); answer.Problem == nil && len(answer.Spans) != len(l.queries) {
		answer = r.noAnswer(h)
	}
	if r.waiting.Get(h) != nil {
		r.wantTurn(h)
	}
	for _, q := range l.parts {
		own := answer
		if answer.Problem == nil {
			own.Spans, answer.Spans = answer.Spans[:len(q.queries)], answer.Spans[len(q.queries):]
		}
		q.end(own)
	}
}

func (q *question) end(answer Answer) {
	if q.answer != nil {
		q.answer(answer)
		q.answer = nil
	}
}

func (q *question) ended() bool { return q.answer == nil }

func (qs *questions) askAgain() {
	for l := range qs.asked.All {
		qs.unasked = append(qs.unasked, slices.DeleteFunc(l.parts, (*question).ended)...)
		qs.asked.Delete(l.id)
	}
}

func (r *Reader) endOverdue(now time.Duration, h *home) {
	end := func(q *question) bool {
		if now >= q.endsAt {
			q.end(r.noAnswer(h))
		}
		return q.ended()
	}
	h.unasked = slices.DeleteFunc(h.unasked, end)
	for l := range h.asked.All {
		open := false
		for _, q := range l.parts {
			open = !end(q) || open
		}
		if !open {
			h.asked.Delete(l.id)
		}
	}
}
