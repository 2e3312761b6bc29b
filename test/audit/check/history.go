package check

import (
	"fmt"
	"slices"
	"sort"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

func (c *checker) checkQuery(q *record.Query) {
	what := "a query of " + q.Channel
	if q.Forbidden {
		if c.checkRead(what, q.Call, record.Denied, q.Channel); q.Outcome == record.OK || len(q.Messages) > 0 {
			c.breach(Access, "%s has no grant, and read %s at %v", q.Peer, q.Channel, q.Began)
		}
		return
	}
	if c.checkRead(what, q.Call, record.OK, q.Channel); (q.Outcome == record.OK || len(q.Messages) > 0) && c.lapsed(q.Peer, q.Began, q.Ended) {
		c.breach(Access, "%s read %s at %v, after its grant had expired", q.Peer, q.Channel, q.Began)
	}
	ch := c.channel(q.Channel)
	c.checkExpiry(what, ch, q.ExpiredThrough, q.Ended)
	if q.CompleteUntil > q.Ended.Add(clockError+c.slack) {
		c.breach(History, "%s through %s ended at %v, and claimed to be complete until %v", what, q.Peer, q.Ended, q.CompleteUntil.Time())
	}
	c.checkQueryReset(q, ch)
	var err error
	for _, l := range ch.during(q.Began, q.Ended) {
		if err = c.answers(q, l); err == nil {
			return
		}
	}
	bounds := *q
	bounds.Messages = nil
	c.breach(History, "%v, in the %d messages for %+v", err, len(q.Messages), bounds)
}

// checkQueryReset wants a reset to the fork for a query after a message that is undone, and none where nothing was.
func (c *checker) checkQueryReset(q *record.Query, ch *channel) {
	after := ch.byID[q.After]
	logs := ch.during(q.Began, q.Ended)
	switch {
	case q.ResetTo != nil && !c.mayReset(q.Channel, q.Ended) && !c.wasUndone(q.After, q.Ended):
		c.breach(Reset, "a query of %s after %s was reset at %v, which nobody had forced", q.Channel, q.After, q.Ended)
	case after == nil && q.ResetTo != nil:
		c.checkResetAfterAnotherChannel(q, ch, logs)
	case after == nil || q.ResetTo == nil && (q.Outcome != record.OK || q.Since > after.Time):
	case q.ResetTo == nil && !slices.ContainsFunc(logs, func(l *log) bool { return l.epoch <= after.epoch || l.has(after) }):
		c.breach(Reset, "a query through %s at %v got no reset after %s #%d, which had been undone", q.Peer, q.Began, q.Channel, after.Seq)
	case q.ResetTo != nil && !slices.ContainsFunc(ch.logs, func(l *log) bool { return l.epoch > after.epoch && !l.has(after) }):
		c.breach(Reset, "a query through %s at %v was reset after %s #%d, which had survived", q.Peer, q.Began, q.Channel, after.Seq)
	case q.ResetTo != nil && !slices.ContainsFunc(ch.logs, func(l *log) bool { return l.epoch > after.epoch && skipsNothing(q, l) }):
		c.breach(Reset, "a query through %s at %v was reset to %s #%d, which is past its start", q.Peer, q.Began, q.Channel, *q.ResetTo)
	case q.ResetTo != nil && c.takesBackTooMuch(q, ch, after):
		c.breach(Reset, "a query through %s at %v was reset to %s #%d, and the next had survived", q.Peer, q.Began, q.Channel, *q.ResetTo)
	}
}

// wasUndone reports whether an ID is that of a message, of any channel, that a force had undone by some time.
func (c *checker) wasUndone(id string, by record.Time) bool {
	for _, ch := range c.channels {
		if m := ch.byID[id]; m != nil {
			return c.mayReset(ch.name, by) && slices.ContainsFunc(ch.logs, func(l *log) bool { return l.epoch > m.epoch && l.from <= by && !l.has(m) })
		}
	}
	return false
}

// checkResetAfterAnotherChannel allows a reset that drops nothing, but none that skips a message or takes back one
// that was known by the time of the ID and never undone. In a shard that nobody forced, it may take back none at all.
func (c *checker) checkResetAfterAnotherChannel(q *record.Query, ch *channel, logs []*log) {
	id, _ := shardline.ParseID(q.After)
	first := ch.final().at(*q.ResetTo + 1)
	switch {
	case !slices.ContainsFunc(logs, func(l *log) bool { return skipsNothing(q, l) }):
		c.breach(Reset, "a query through %s at %v was reset to %s #%d, which is past %s", q.Peer, q.Began, q.Channel, *q.ResetTo, q.After)
	case first == nil || ch.revived(first) || *q.ResetTo == 0 && c.abandonedEpoch(first, q.Ended):
	case *q.ResetTo == 0 && c.provesNothing(q, id):
	case first.ID <= q.After && (!c.mayReset(q.Channel, q.Ended) || first.known().Add(c.slack) < record.TimeOf(id.Time())):
		c.breach(Reset, "a query through %s at %v was reset to %s #%d, and the next had survived from before %s", q.Peer, q.Began, q.Channel, *q.ResetTo, q.After)
	}
}

// provesNothing reports whether another channel's ID leaves a home without proof of what its reader shares. That is so after a
// force, and for another home's lost ID, which may have gone in a rollback of this one too.
func (c *checker) provesNothing(q *record.Query, id shardline.ID) bool {
	home := c.channel(q.Channel).final().messages[0].shard()
	return c.unproven(q.Channel, record.TimeOf(id.Time()), q.Ended, true) || id.Shard() != home && c.wasUndone(q.After, q.Ended)
}

// takesBackTooMuch reports whether a query's reset goes further back than that of a stream in its place may.
func (c *checker) takesBackTooMuch(q *record.Query, ch *channel, after *saved) bool {
	first, reset := ch.logOf(after).at(*q.ResetTo+1), &record.Event{At: q.Ended, Seq: *q.ResetTo}
	return first != nil && !ch.mayUndo(first, after, reset) && !c.mayStartAgain(ch, first, after, reset, true)
}

// skipsNothing reports whether a query's reset names no message of a log that follows its start.
func skipsNothing(q *record.Query, l *log) bool {
	kept := l.above(*q.ResetTo)
	return kept == 0 || l.messages[kept-1].ID <= q.After
}

// inRange returns the messages that a query's bounds take in, less those it says have expired.
func inRange(q *record.Query, l *log) []*saved {
	all := l.messages[l.above(q.ExpiredThrough):]
	follows := func(m *saved) bool { return m.ID > q.After }
	if q.ResetTo != nil {
		follows = func(m *saved) bool { return m.Seq > *q.ResetTo }
	}
	all = all[sort.Search(len(all), func(i int) bool { return follows(all[i]) && all[i].Time >= q.Since }):]
	return all[:sort.Search(len(all), func(i int) bool {
		return q.Before != "" && all[i].ID >= q.Before || q.Until != 0 && all[i].Time >= q.Until
	})]
}

// answers says why a query's answer is wrong for a log.
func (c *checker) answers(q *record.Query, l *log) error {
	want, got, acked := inRange(q, l), slices.Clone(q.Messages), l.ackedBefore(q.Began.Add(-c.slack))
	if q.Descending {
		slices.Reverse(got)
	}
	whole := q.Outcome == record.OK
	first := 0
	if len(got) > 0 && (q.Descending || !whole) {
		// An answer that was cut short has not said what had expired.
		first = max(slices.IndexFunc(want, func(m *saved) bool { return m.ID == got[0].ID }), 0)
	}
	for i, m := range got {
		if first+i >= len(want) || want[first+i].Message != m || m.Seq != got[0].Seq+uint64(i) {
			return fmt.Errorf("#%d is out of range, out of order, repeated or beside a gap", m.Seq)
		}
	}
	older, newer := want[:first], want[first+len(got):]
	if !whole {
		// Its reader asks again from the last message that it got, so it must have begun in the right place.
		switch {
		case len(got) > 0 && q.Descending && len(newer) > 0 && newer[0].Seq <= acked:
			return fmt.Errorf("it was cut short, and began below #%d", newer[0].Seq)
		case !q.Descending && len(older) > 0 && !c.mayExpire(older[len(older)-1], q.Ended):
			return fmt.Errorf("it was cut short, and began above #%d", older[len(older)-1].Seq)
		}
		return nil
	}
	cut := newer
	if q.Descending {
		cut = older
	}
	switch {
	case q.Limit > 0 && len(got) > q.Limit:
		return fmt.Errorf("the limit of %d is exceeded", q.Limit)
	case q.More && (len(got) != q.Limit || len(cut) == 0):
		return fmt.Errorf("it says that the limit left out more, and %d are left out", len(cut))
	case !q.More && len(older) > 0:
		return fmt.Errorf("#%d is missing", older[0].Seq)
	case len(newer) == 0 || q.More && !q.Descending:
		return nil
	case newer[0].Seq <= acked:
		return fmt.Errorf("#%d is missing, and #%d had been acknowledged", newer[0].Seq, acked)
	case newer[0].Time < q.CompleteUntil:
		return fmt.Errorf("#%d is missing, and its time %v is before complete_until", newer[0].Seq, newer[0].Time)
	}
	return nil
}

// mayExpire reports whether a retention lets a message be gone at a time, and its send key with it.
func (c *checker) mayExpire(m *saved, at record.Time) bool {
	return m != nil && slices.ContainsFunc(c.windows(record.Retention), func(w *record.Window) bool {
		return w.From <= at && m.Time.Add(w.Keep-clockError-c.slack) <= min(at, w.To)
	})
}

func (c *checker) checkExpiry(what string, ch *channel, through uint64, at record.Time) {
	if through > 0 && !c.mayExpire(ch.final().at(through), at) {
		c.breach(Retention, "%s was told at %v that %s #%d has expired, which no retention allows", what, at, ch.name, through)
	}
}

func (c *checker) checkHeads(h *record.Heads) {
	if c.checkRead("a call for heads", h.Call, record.OK, h.Channels...); h.Outcome != record.OK {
		return
	}
	if c.lapsed(h.Peer, h.Began, h.Ended) {
		c.breach(Access, "%s got heads at %v, after its grant had expired", h.Peer, h.Began)
	}
	if !slices.EqualFunc(h.Channels, h.Heads, func(name string, head record.Message) bool { return name == head.Channel }) {
		c.breach(Heads, "the heads of %q came as %+v", h.Channels, h.Heads)
		return
	}
	for _, head := range h.Heads {
		if !slices.ContainsFunc(c.channel(head.Channel).during(h.Began, h.Ended), func(l *log) bool {
			m := l.at(head.Seq)
			return head.Seq >= l.ackedBefore(h.Began.Add(-c.slack)) && (m == nil && head.Seq == 0 || m != nil && m.ID == head.ID)
		}) {
			c.breach(Heads, "%s gave #%d (%q) as the head of %s at %v, which is stale or no message", h.Peer, head.Seq, head.ID, head.Channel, h.Began)
		}
	}
}
