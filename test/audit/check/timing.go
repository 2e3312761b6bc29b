package check

import "github.com/shardline/shardline/test/audit/record"

// checkDeadline holds a subscriber that stays connected to the 5 s. It returns the wait, unless an excuse bore on it.
func (c *checker) checkDeadline(r *reader, m *saved, e *record.Event) (waited delay, timed bool) {
	// Nobody repeats a post that was taken back, so it has no deadline.
	if r.Peer == "" || m.post == nil || m.post.Attempts[0].Outcome == record.MaybeSaved {
		return delay{}, false
	}
	start, deadline := c.deadline(r, m, e.At)
	if start <= r.began {
		return delay{}, false
	}
	if e.At > deadline {
		c.breach(OnTime, "%s on %s got the %s event for %s #%d at %v, %v after it was sent through %s and %v late",
			r.Name, r.Peer, e.Kind, m.Channel, m.Seq, e.At, e.At.Sub(start), m.post.Attempts[0].Peer, e.At.Sub(deadline))
	}
	return delay{start, e.At.Sub(start)}, deadline == start.Add(deliveryTime+c.slack)
}

// deadline returns when a message was sent, and by when a subscriber must have it. The clock starts again when an excuse ends.
// A post that comes again, or that a restore brought back or saved, is timed from the last outage before it came.
// One that a recovery saved is timed from that.
func (c *checker) deadline(r *reader, m *saved, came record.Time) (start, deadline record.Time) {
	ch := c.channel(m.Channel)
	again := r.had[m.post] || ch.revived(m)
	start, excuses := c.sentAt(m, again)
	if recovery := c.recoveryOf(m); recovery != nil {
		start, excuses = recovery.From, []*record.Window{recovery}
	}
	excuses = append(excuses, c.excuses(r.Peer, m.Channel)...)
	for i, w := range excuses {
		if again && w.From <= came || ch.savedByForce(m, w) {
			excuses[i] = &record.Window{From: start, To: w.To}
		}
	}
	return start, dueAfter(start, deliveryTime+c.slack, excuses)
}

// sentAt returns when the first attempt began, or the first after one that failed to save the message, and its senders' excuses.
func (c *checker) sentAt(m *saved, again bool) (start record.Time, excuses []*record.Window) {
	attempts := m.post.Attempts
	start = attempts[0].Began
	for i, a := range attempts {
		excuses = append(append(excuses, c.absencesUntil(a.Peer, m.known())...), c.doubts(m.Channel, a.Call)...)
		if a.Outcome == record.OK && (a.ID == m.ID || !again) || i+1 == len(attempts) {
			break
		}
		next := attempts[i+1].Began
		if savedBefore := m.Time.Add(clockError+c.slack) < next; a.Outcome != record.Dropped && !savedBefore {
			start = next
		}
	}
	return start, excuses
}

// absencesUntil cuts a sender's absences off where its post is known to be saved, since it plays no part after that.
func (c *checker) absencesUntil(peer string, saved record.Time) (found []*record.Window) {
	for _, w := range c.absences(peer) {
		if w.From <= saved {
			found = append(found, &record.Window{From: w.From, To: min(w.To, saved)})
		}
	}
	return found
}
