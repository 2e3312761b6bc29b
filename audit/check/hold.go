package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/audit/record"
)

// stampLead is how far a message's time may precede its attempt: a leader reads its clock once for a batch.
const stampLead = 100 * time.Millisecond

// postName is enough to tell posts apart, since the audit's keys name their lanes.
type postName struct{ channel, key string }

// hold is a phone's refusal: its app was told at from that a post waits, and the client went on with it at to.
type hold struct{ from, to record.Time }

// gatherHolds keeps the waits that began in an overload, and cuts them off where refusals must have ended.
func (c *checker) gatherHolds() {
	type phonePost struct {
		peer string
		postName
	}
	c.holds = map[postName][]hold{}
	began := map[phonePost]record.Time{}
	for _, n := range c.Notices {
		post := phonePost{n.Peer, postName{n.Channel, n.Key}}
		from, waits := began[post]
		if n.Hint > 0 {
			began[post] = cmp.Or(from, n.At)
			continue
		}
		delete(began, post)
		for _, w := range c.windows(record.Overload, n.Channel) {
			if end := w.To.Add(deliveryTime); waits && w.From <= from.Add(c.slack) && from <= end {
				c.holds[post.postName] = append(c.holds[post.postName], hold{from, min(n.At, end)})
				c.report.held[post.postName] += min(n.At, end).Sub(from)
			}
		}
	}
	for _, holds := range c.holds {
		slices.SortFunc(holds, func(a, b hold) int { return cmp.Compare(a.from, b.from) })
	}
}

// afterHolds starts a post's clock again where its phone went on with it, as a repeat of a refused send does.
// The app must have been told before the post was overdue, and no leader may have taken the post by then.
func (c *checker) afterHolds(m *saved, start record.Time, excuses []*record.Window) record.Time {
	for _, h := range c.holds[postName{m.Channel, m.Key}] {
		if h.from <= dueAfter(start, deliveryTime, excuses) && h.to <= m.Time.Add(stampLead+c.slack) {
			start = max(start, h.to)
		}
	}
	return start
}
