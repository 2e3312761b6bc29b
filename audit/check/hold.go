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

func (c *checker) gatherHolds() {
	c.holds = map[postName][]hold{}
	lines := map[outbox][]*record.Notice{}
	for _, n := range c.Notices {
		line := outbox{n.Peer, n.Channel}
		lines[line] = append(lines[line], n)
		c.checkNotice(n)
	}
	for _, notices := range lines {
		began := map[string]int{}
		for i, n := range notices {
			first, waits := began[n.Key]
			if n.Hint > 0 && !waits {
				began[n.Key] = i
			} else if n.Hint == 0 && waits {
				delete(began, n.Key)
				c.addHold(notices[first : i+1])
			}
		}
	}
	for _, holds := range c.holds {
		slices.SortFunc(holds, func(a, b hold) int { return cmp.Compare(a.from, b.from) })
	}
}

// checkNotice wants the same excuse for a bridge that refuses a phone as for one that refuses any other sender.
func (c *checker) checkNotice(n *record.Notice) {
	excuses := slices.Concat(c.windows(record.Overload, n.Channel), c.excuses(n.Peer, n.Channel))
	if n.Refused && !c.touches(record.Call{Began: n.At, Ended: n.At}, excuses) {
		c.breach(Available, "the send of %s to %s through %s was refused at %v", n.Key, n.Channel, n.Peer, n.At)
	}
	if n.Refused && n.Hint <= 0 {
		c.breach(Answered, "the send of %s to %s through %s was refused without a hint", n.Key, n.Channel, n.Peer)
	}
}

// addHold takes a phone's notices for a channel, from the start of one post's wait to its end. It keeps a wait that
// began in an overload, and cuts it off where refusals must have ended.
func (c *checker) addHold(notices []*record.Notice) {
	first, last := notices[0], notices[len(notices)-1]
	post := postName{first.Channel, first.Key}
	for _, w := range c.windows(record.Overload, first.Channel) {
		if end := w.To.Add(deliveryTime); w.From <= first.At.Add(c.slack) && first.At <= end {
			c.report.held[post] += min(last.At, end).Sub(first.At)
			c.holds[post] = append(c.holds[post], hold{first.At, min(last.At, end, c.idleFrom(notices))})
		}
	}
}

// idleFrom returns when a phone had last gone on with a channel's waiting posts, if it then left them all lying
// for 5 s beyond its hints. Other senders repeat a send after its hint, and a phone must do that itself.
func (c *checker) idleFrom(notices []*record.Notice) record.Time {
	tried, hint, excuses := notices[0].At, time.Duration(0), c.excuses(notices[0].Peer, notices[0].Channel)
	for _, n := range notices {
		if hint = max(hint, n.Hint); n.Hint > 0 {
			continue
		}
		if n.At > dueAfter(tried, hint+deliveryTime, excuses) {
			return tried
		}
		tried = n.At
	}
	return never
}

// afterHolds starts a post's clock again where its phone went on with it, as a repeat of a refused send does.
// The app must have been told before the post was overdue, and no leader may have taken the post by then.
// A phone's wait gives no time to another kind of peer that has taken the post over.
func (c *checker) afterHolds(m *saved, last record.Attempt, start record.Time, excuses []*record.Window) record.Time {
	for _, h := range c.holds[postName{m.Channel, m.Key}] {
		if !last.Patient && last.Outcome == record.OK {
			h.to = min(h.to, last.Began)
		}
		if h.from <= dueAfter(start, deliveryTime, excuses) && h.to <= m.Time.Add(stampLead+c.slack) {
			start = max(start, h.to)
		}
	}
	return start
}
