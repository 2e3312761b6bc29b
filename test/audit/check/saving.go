package check

import (
	"slices"
	"sort"

	"github.com/shardline/shardline/test/audit/record"
)

func (c *checker) checkChannel(ch *channel) {
	for _, l := range ch.logs {
		c.checkFirstIDs(l)
		if c.checkOrder(l); l.base == nil {
			continue
		}
		for _, m := range l.base.messages {
			if m.acked < l.whole && !l.has(m) {
				c.breach(Survives, "%s #%d was acknowledged at %v, long before the new epoch, which lacks it", ch.name, m.Seq, m.acked)
			}
			// A force gives new IDs to the last posts of a log, but it keeps them.
			samePost := func(kept *saved) bool { return kept.post == m.post }
			if l.repeat && m.epoch == l.base.epoch && m.acked != never && !slices.ContainsFunc(ch.final().messages, samePost) {
				c.breach(Survives, "%s #%d was acknowledged at %v, and a repeated force lost it", ch.name, m.Seq, m.acked)
			}
		}
	}
	for _, m := range ch.byID {
		c.checkOrigin(m)
	}
	c.checkMarks(ch)
	c.checkRecovered(ch)
	head, calm := ch.final().ackedBefore(never), c.lastOutage(ch.name)
	if head > 0 && !slices.ContainsFunc(c.Queries, func(q *record.Query) bool {
		unbounded := q.After == "" && q.Before == "" && q.Since == 0 && q.Until == 0 && q.Limit == 0
		reaches := q.ExpiredThrough >= head || slices.ContainsFunc(q.Messages, func(m record.Message) bool { return m.Seq == head })
		return q.Channel == ch.name && q.Outcome == record.OK && unbounded && reaches && q.Began >= calm
	}) {
		c.breach(Survives, "%s was not read whole after the last outage up to #%d, which was acknowledged", ch.name, head)
	}
}

// checkRecovered wants every post in the end that was acknowledged or read, if the bridges that each force gave up have come back.
func (c *checker) checkRecovered(ch *channel) {
	forces := c.windows(record.Forced, ch.name)
	if len(forces) == 0 || slices.ContainsFunc(forces, func(w *record.Window) bool { return !w.Returned }) {
		return
	}
	kept := map[*record.Post]bool{}
	for _, m := range ch.final().messages {
		kept[m.post] = true
	}
	for _, m := range ch.byID {
		if !kept[m.post] {
			c.breach(Survives, "%s #%d was known to be saved at %v, and was not recovered when its bridges had returned", ch.name, m.Seq, m.known())
		}
	}
}

func (c *checker) checkOrder(l *log) {
	lanes, places := map[string][]*saved{}, map[*record.Post]*saved{}
	for i, m := range l.messages {
		if i > 0 {
			if before := l.messages[i-1]; before.ID >= m.ID || before.Time > m.Time {
				c.breach(IDOrder, "%s #%d (%s at %v) does not sort after #%d (%s at %v)", m.Channel, m.Seq, m.ID, m.Time, before.Seq, before.ID, before.Time)
			}
		}
		if m.post == nil {
			continue
		}
		if first := places[m.post]; first != nil && !c.mayBeGone(first, m.Time) {
			c.breach(OneMessage, "%s was saved as both #%d and #%d of %s", m.Key, first.Seq, m.Seq, m.Channel)
		}
		var sentLater []*saved
		lanes[m.post.Lane], sentLater = placeInLane(lanes[m.post.Lane], m)
		for _, later := range sentLater {
			if !c.sentAgainElsewhere(m, later) && !c.recoveredBehind(m, later) {
				c.breach(SenderOrder, "%s is #%d of %s, after the later %s at #%d", m.Key, m.Seq, m.Channel, later.Key, later.Seq)
				break
			}
		}
		places[m.post] = m
	}
}

// placeInLane adds a message to its sender's, which are in the order in which they were sent, and returns those sent later.
func placeInLane(lane []*saved, m *saved) (grown, later []*saved) {
	at := sort.Search(len(lane), func(i int) bool { return lane[i].post.N > m.post.N })
	grown = slices.Insert(lane, at, m)
	return grown, grown[at+1:]
}

// sentAgainElsewhere reports whether a force undid a post that one device still had unsettled, while another
// had settled it and sent the later one. Order is not kept across devices.
func (c *checker) sentAgainElsewhere(m, later *saved) bool {
	ch, undone, holds := c.channel(m.Channel), false, map[string]bool{}
	for _, a := range m.post.Attempts {
		if a.Outcome == record.OK && ch.byID[a.ID].epoch < m.epoch {
			undone, holds[a.Peer] = true, false
		} else if a.Outcome != record.OK && a.MayHaveSaved() {
			holds[a.Peer] = true
		}
	}
	for holder, held := range holds {
		if undone && held && slices.ContainsFunc(later.post.Attempts, func(a record.Attempt) bool {
			return a.Peer != holder && a.MayHaveSaved() && a.Began <= later.acked
		}) {
			return true
		}
	}
	return false
}

// checkOrigin wants an attempt that may have saved the message, at about the message's time.
func (c *checker) checkOrigin(m *saved) {
	if m.post == nil {
		c.breach(Genuine, "nobody sent %+v", m.Message)
		return
	}
	mayHaveSaved := func(a record.Attempt) bool { return a.MayHaveSaved() || c.tookRivalsPlace(m, a) }
	first := slices.IndexFunc(m.post.Attempts, mayHaveSaved)
	switch margin := clockError + c.slack; {
	case m.post.Want == record.Denied:
		c.breach(Access, "%s has no grant, and posted %s #%d", m.User, m.Channel, m.Seq)
	case m.post.Want == record.KeyReused && !c.keyMayBeFree(m.post, m.Time, c.channel(m.Channel).logOf(m)):
		c.breach(OneMessage, "the key %s took a second payload as %s #%d", m.Key, m.Channel, m.Seq)
	case first < 0 || first > 0 && m.seen.Add(c.slack) < m.post.Attempts[first].Began:
		c.breach(NeverSaved, "%s was %s at %v, and is %s #%d", m.Key, m.post.Attempts[0].Outcome, m.post.Attempts[0].Ended, m.Channel, m.Seq)
	case !slices.ContainsFunc(m.post.Attempts, func(a record.Attempt) bool { return mayHaveSaved(a) && !c.lapsed(a.Peer, a.Began, m.Time.Add(margin)) }):
		c.breach(Access, "%s was saved as %s #%d at %v, after its sender's grant had expired", m.Key, m.Channel, m.Seq, m.Time)
	case m.Time.Add(margin) < m.post.Attempts[first].Began || m.Time.Add(-margin) > m.known():
		c.breach(IDOrder, "%s #%d has the time %v, and was sent at %v and known at %v",
			m.Channel, m.Seq, m.Time.Time(), m.post.Attempts[first].Began, m.known())
	}
}

// tookRivalsPlace reports whether an attempt failed for a key whose message a force then undid, and nobody saw
// its post until the outage of that force.
func (c *checker) tookRivalsPlace(m *saved, a record.Attempt) bool {
	if a.Outcome != record.KeyReused {
		return false
	}
	ch := c.channel(m.Channel)
	l := ch.logOf(m)
	outages := slices.DeleteFunc(c.windows(record.Stall, m.Channel), func(w *record.Window) bool { return !ch.savedByForce(m, w) })
	undone := slices.ContainsFunc(ch.logs, func(old *log) bool { return old.epoch < l.epoch && slices.ContainsFunc(old.messages, m.rivals) })
	return undone && !slices.ContainsFunc(l.messages, m.rivals) && len(outages) > 0 &&
		!slices.ContainsFunc(outages, func(w *record.Window) bool { return m.seen.Add(c.slack) < w.From })
}

// keyMayBeFree reports whether every other message under a post's key may have expired, or is not in one of the logs.
func (c *checker) keyMayBeFree(post *record.Post, at record.Time, logs ...*log) bool {
	return slices.ContainsFunc(logs, func(l *log) bool {
		return !slices.ContainsFunc(l.messages, func(m *saved) bool { return m.Key == post.Key && m.post != post && !c.mayBeGone(m, at) })
	})
}

// mayBeGone reports whether a message was old enough to expire at a time, and no later query returned it.
func (c *checker) mayBeGone(m *saved, at record.Time) bool {
	return c.mayExpire(m, at) && m.read <= at.Add(clockError+c.slack)
}

func (c *checker) checkPost(post *record.Post) {
	what := "the send of " + post.Key + " to " + post.Channel
	for _, a := range post.Attempts {
		want := record.OK
		overloaded := post.Flood || c.touches(a.Call, c.windows(record.Overload, post.Channel))
		switch {
		case post.Want == record.KeyReused && a.Outcome == record.OK && c.keyMayBeFree(post, a.Ended, c.channel(post.Channel).during(a.Ended, a.Ended)...):
			want = record.OK
		case a.Outcome == record.Refused && overloaded:
			want = record.Refused
		case a.Outcome == record.Unknown && len(c.doubts(post.Channel, a.Call)) > 0:
			want = record.Unknown
		case a.Outcome == record.Cancelled || a.Outcome == record.MaybeSaved:
			want = a.Outcome
		case post.Want != "":
			want = post.Want
		}
		c.checkCall(what, a.Call, want, post.Channel)
		c.checkSendEnds(what, post, a)
		if a.Outcome == record.OK {
			c.checkAck(what, post, a)
		}
		if a.Outcome == record.Queued && post.Want == "" && !c.seen[post] {
			c.breach(Outbox, "%s was in the storage of %s at %v, and was never saved", what, a.Peer, a.Ended)
		}
	}
	if last := post.Attempts[len(post.Attempts)-1]; !post.Flood && post.Want == "" && last.Outcome == record.Dropped && !post.Acked() {
		c.breach(Available, "%s, begun at %v, was still not settled at the end", what, post.Attempts[0].Began)
	}
}

func (c *checker) checkAck(what string, post *record.Post, a record.Attempt) {
	able := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(a.SavedBy))), func(bridge string) bool {
		return slices.ContainsFunc(c.Windows, func(w *record.Window) bool {
			return w.Kind == record.Unwritable && w.Bridge == bridge && w.From < post.Attempts[0].Began && a.Ended < w.To
		})
	})
	if len(able) < max(len(a.SavedBy), 2) {
		c.breach(TwoCopies, "%s was acknowledged at %v as saved by %q, of which only %q could write", what, a.Ended, a.SavedBy, able)
	}
}
