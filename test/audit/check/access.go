package check

import (
	"slices"

	"github.com/shardline/shardline/test/audit/record"
)

// lapsed reports whether a peer had no grant, by any clock, all the way between two times.
func (c *checker) lapsed(peer string, from, to record.Time) bool {
	return slices.ContainsFunc(c.windows(record.Lapse, peer), func(w *record.Window) bool {
		return w.From.Add(clockError+c.slack) < from && to < w.To
	})
}

// mayDeny reports whether a subscription may be told at a time that it has ended with its peer's grant.
func (c *checker) mayDeny(peer string, at record.Time) bool {
	return c.touches(record.Call{Began: at, Ended: at}, slices.DeleteFunc(c.lapses(peer), silent))
}

// dozedThroughLapse reports whether a reader that dozes is owed a denial, because its peer's grant lapsed while this connection was open.
// That denial waits ahead of any post from after the time in which a prompt reader may get it.
func (c *checker) dozedThroughLapse(r *reader, at record.Time) bool {
	return r.Dozes && slices.ContainsFunc(c.windows(record.Lapse, r.via), func(w *record.Window) bool {
		return !w.Silent && r.asked < w.To && w.From < min(at, w.To) && !r.hadPostFrom(w.To.Add(deliveryTime+c.slack))
	})
}

// hadPostFrom reports whether the reader has got a post that was first sent after a time.
func (r *reader) hadPostFrom(after record.Time) bool {
	for post := range r.had {
		if post != nil && post.Attempts[0].Began > after {
			return true
		}
	}
	return false
}

// checkDenials wants a lapse to end a live subscription with its event, unless the status tells of it.
func (c *checker) checkDenials(r *reader, events []*record.Event) {
	for _, w := range c.windows(record.Lapse, r.Peer) {
		due := record.Call{Began: w.From.Add(-clockError - c.slack), Ended: w.From.Add(deliveryTime)}
		outages := slices.Concat(c.windows(record.Stall), c.windows(record.Away, r.Peer))
		if w.Silent || due.Ended > w.To || c.touches(due, outages) {
			continue
		}
		if !slices.ContainsFunc(events, func(e *record.Event) bool {
			return e.Kind == record.EventDenied && due.Began <= e.At && e.At <= due.Ended
		}) {
			c.breach(Access, "%s on %s was not told that its grant had expired at %v", r.Name, r.Peer, w.From)
		}
	}
}

func (c *checker) checkForbidden(stream *record.Stream) {
	for _, e := range c.Events[stream.Name] {
		switch e.Kind {
		case record.EventReady, record.EventMessage:
			c.breach(Access, "%s has no grant, and got %s at %v", stream.Name, e.Kind, e.At)
		case record.EventClosed:
			c.checkRead("the stream "+stream.Name, *e.Call, record.Denied, stream.Channels...)
		}
	}
}
