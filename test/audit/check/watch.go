package check

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

// Watching is the check of heads, counts and previews.
const Watching Promise = "watch"

func (c *checker) checkWatches() {
	moderated := c.gatherModerated()
	for _, w := range c.Watches {
		if c.report.Heads += len(w.Heads); w.Forbidden {
			if len(w.Heads) > 0 {
				c.breach(Access, "%s has no grant, and got the head %+v", w.Peer, w.Heads[0])
			}
			continue
		}
		byChannel := map[string][]record.Watched{}
		for _, head := range w.Heads {
			byChannel[head.Channel] = append(byChannel[head.Channel], head)
			c.checkWatchersRight(w, head)
		}
		for _, name := range w.Channels {
			ended := cmp.Or(w.Denied[name], w.Ended)
			if c.checkWatchIsAnswered(w, name, byChannel[name], ended); w.Moderated {
				c.checkModeratedHeads(w, moderated[name], byChannel[name], ended)
			} else {
				c.checkWatchedHeads(w, c.channel(name), byChannel[name], ended)
			}
		}
	}
}

func (c *checker) banOf(user string) *record.Act {
	if i := slices.IndexFunc(c.Acts, func(act *record.Act) bool { return act.Kind == record.Revoked && act.User == user }); i >= 0 {
		return c.Acts[i]
	}
	return nil
}

func (c *checker) checkWatchersRight(w *record.Watch, head record.Watched) {
	id, _ := shardline.ParseID(head.ID)
	switch saved := record.TimeOf(id.Time()); {
	case !slices.Contains(w.Channels, head.Channel):
		c.breach(Watching, "%s got a head of %s, which it does not watch", w.Peer, head.Channel)
	case c.lapsed(w.Peer, saved, head.At):
		c.breach(Access, "%s got head #%d of %s at %v, after its grant had expired", w.Peer, head.Seq, head.Channel, head.At)
	case w.Moderated && c.banned(c.banOf(w.Peer), head.Channel, saved):
		c.breach(Ban, "%s got head #%d of %s, saved at %v, after its revocation", w.Peer, head.Seq, head.Channel, saved)
	}
}

func (c *checker) checkWatchIsAnswered(w *record.Watch, name string, heads []record.Watched, ended record.Time) {
	if len(heads) > 0 {
		ended = heads[0].At
	}
	if ended > dueAfter(w.Began, answerTime+c.slack, c.excuses(w.Peer, name)) {
		c.breach(Watching, "%s began to watch %s at %v, and had no head by %v", w.Peer, name, w.Began, ended)
	}
	if at, denied := w.Denied[name]; denied && !c.mayDeny(w.Peer, at) && c.banOf(w.Peer) == nil {
		c.breach(Watching, "%s was denied its watch of %s at %v, although it had a grant", w.Peer, name, at)
	}
}

// checkWatchedHeads takes a channel that has only posts.
func (c *checker) checkWatchedHeads(w *record.Watch, ch *channel, heads []record.Watched, ended record.Time) {
	for i, head := range heads {
		current := func(l *log) bool { return head.Seq >= l.ackedBefore(w.Began.Add(-c.slack)) }
		fell := i > 0 && head.Seq < heads[i-1].Seq
		switch {
		case !c.fitsItsMessage(ch, head):
			c.breach(Watching, "%s got the head %+v with the preview %+v, which %s never had", w.Peer, head, head.Preview, ch.name)
		case i == 0 && !slices.ContainsFunc(ch.during(w.Began, head.At), current):
			c.breach(Watching, "%s began to watch %s at %v, and got #%d, which is older than an ack", w.Peer, ch.name, w.Began, head.Seq)
		case fell && !c.mayReset(ch.name, head.At):
			c.breach(Watching, "%s saw %s fall from #%d to #%d at %v", w.Peer, ch.name, heads[i-1].Seq, head.Seq, head.At)
		}
		until := ended
		if i+1 < len(heads) {
			until = heads[i+1].At
		}
		if due := c.nextPostDue(w, ch, head, fell); until > due {
			c.breach(Watching, "%s still had #%d as the head of %s at %v, %v after a later one was due", w.Peer, head.Seq, ch.name, until, until.Sub(due))
		}
	}
}

func (c *checker) fitsItsMessage(ch *channel, head record.Watched) bool {
	m, preview := ch.byID[head.ID], head.Preview
	switch {
	case head.Posts != head.Seq:
		return false
	case head.Seq == 0:
		return head.ID == "" && preview == nil
	case m == nil:
		// A force may have lost it before anyone else saw it.
		return c.mayReset(ch.name, never)
	case preview == nil:
		return m.Seq == head.Seq && slices.ContainsFunc(c.windows(record.Retention, ch.name), func(w *record.Window) bool {
			return w.From <= head.At && m.Time.Add(w.Keep-clockError-c.slack) <= head.At
		})
	}
	return m.Seq == head.Seq && preview.ID == m.ID && preview.User == m.User && cmp.Or(preview.Digest, m.Digest) == m.Digest
}

// nextPostDue returns by when a watcher must have had another head: the next post's, or one that a force has kept.
func (c *checker) nextPostDue(w *record.Watch, ch *channel, head record.Watched, fell bool) record.Time {
	from, kept := w.Began, ch.final()
	if fell {
		from = head.At
	}
	afterOutages := dueAfter(max(from, c.lastOutage(ch.name)), deliveryTime+c.slack, c.excuses(w.Peer, ch.name))
	if m := ch.byID[head.ID]; head.Seq > 0 && (m == nil || !kept.has(m)) {
		return afterOutages
	}
	next := kept.at(head.Seq + 1)
	for _, l := range ch.during(head.At, head.At) {
		if next != nil && l.epoch > next.epoch && !l.has(next) {
			// One restore has undone that post. Until another brings it back, this epoch's own posts are due.
			return min(afterOutages, c.postDue(w, ch, l.at(head.Seq+1), from))
		}
	}
	return c.postDue(w, ch, next, from)
}

func (c *checker) postDue(w *record.Watch, ch *channel, next *saved, from record.Time) record.Time {
	if next == nil || next.post == nil || next.post.Attempts[0].Outcome == record.MaybeSaved {
		return never
	}
	// A post that a force has lost, and its sender has repeated, is timed from the outage.
	repeated := slices.ContainsFunc(next.post.Attempts, func(a record.Attempt) bool { return a.Outcome == record.OK && a.ID != next.ID })
	_, due := c.deadline(&reader{Stream: &record.Stream{Peer: w.Peer}, had: map[*record.Post]bool{next.post: repeated}}, next, next.known())
	if next.Time < from.Add(clockError) {
		return max(due, dueAfter(from, deliveryTime+c.slack, c.excuses(w.Peer, ch.name)))
	}
	return due
}

// moderatedHead is what a watcher must be told at one seq of a moderated channel, and when that record was sent, if that is known.
type moderatedHead struct {
	id, previewed string
	posts         uint64
	sent          record.Time
}

// gatherModerated returns each such channel's heads by seq, from all that any reader saw of it.
func (c *checker) gatherModerated() map[string][]moderatedHead {
	seen, sent, all := map[string]map[uint64]*record.Sight{}, map[string]record.Time{}, map[string][]moderatedHead{}
	for _, s := range c.Sights {
		if seen[s.Channel] == nil {
			seen[s.Channel] = map[uint64]*record.Sight{}
		}
		seen[s.Channel][s.Seq] = s
	}
	for _, act := range c.Acts {
		if act.Outcome == record.OK && (act.Kind == record.Said || act.Kind == record.Deleted) {
			sent[act.ID] = act.Began
		}
	}
	for name, records := range seen {
		heads := []moderatedHead{{}}
		for s := records[1]; s != nil; s = records[s.Seq+1] {
			head := heads[len(heads)-1]
			head.id, head.sent = s.ID, sent[s.ID]
			switch s.Deletes {
			case "":
				head.posts, head.previewed = head.posts+1, s.ID
			case head.previewed:
				head.previewed = ""
			}
			heads = append(heads, head)
		}
		all[name] = heads
	}
	return all
}

func (c *checker) checkModeratedHeads(w *record.Watch, truth []moderatedHead, heads []record.Watched, ended record.Time) {
	if len(truth) == 0 {
		truth = []moderatedHead{{}}
	}
	for i, head := range heads {
		got := moderatedHead{id: head.ID, posts: head.Posts}
		if head.Preview != nil {
			got.previewed = head.Preview.ID
		}
		want := truth[min(head.Seq, uint64(len(truth)-1))]
		if got.sent = want.sent; got != want || i > 0 && head.Seq < heads[i-1].Seq {
			c.breach(Watching, "%s got %+v as head #%d of %s at %v, and that is %+v", w.Peer, got, head.Seq, head.Channel, head.At, want)
			continue
		}
		until := ended
		if i+1 < len(heads) {
			until = heads[i+1].At
		}
		if ban := c.banOf(w.Peer); ban != nil && cmp.Or(ban.Channel, head.Channel) == head.Channel {
			until = min(until, ban.Began)
		}
		if later := truth[head.Seq+1:]; len(later) > 0 && later[0].sent != 0 &&
			until > dueAfter(max(later[0].sent, w.Began), deliveryTime+c.slack, c.excuses(w.Peer, head.Channel)) {
			c.breach(Watching, "%s still had #%d as the head of %s at %v, and the next was sent at %v", w.Peer, head.Seq, head.Channel, until, later[0].sent)
		}
	}
}
