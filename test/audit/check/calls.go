package check

import (
	"slices"

	"github.com/shardline/shardline/test/audit/record"
)

// checkCall holds a call that failed to its time and hint, and wants an excuse for any outcome but the one expected.
func (c *checker) checkCall(what string, call record.Call, want record.Outcome, channels ...string) {
	away, hung := c.windows(record.Away, call.Peer), call.Outcome == record.Hung
	hinted := call.Outcome == record.Refused || call.Outcome == record.Unknown || call.Outcome == record.Unavailable
	if hung && !c.touches(call, away) || hinted && call.Ended > dueAfter(call.Began, answerTime, away) {
		c.breachTime(what, call)
	}
	if hinted && call.Hint <= 0 {
		c.breach(Answered, "%s through %s at %v was %s without a retry hint", what, call.Peer, call.Began, call.Outcome)
	}
	final := call.Outcome == record.Denied && !c.touches(call, c.lapses(call.Peer)) || call.Outcome == record.KeyReused
	if call.Outcome != want && call.Outcome != record.Dropped && (final || !c.touches(call, c.excuses(call.Peer, channels...))) {
		c.breachOutcome(what, call)
	}
}

// checkRead is checkCall, and also bounds the wait for an answer that is right.
func (c *checker) checkRead(what string, call record.Call, want record.Outcome, channels ...string) {
	if c.checkCall(what, call, want, channels...); call.Ended > dueAfter(call.Began, answerTime, c.excuses(call.Peer, channels...)) {
		c.breachTime(what, call)
	}
}

// checkSendEnds wants one of the promised answers in the promised time, from a peer that runs.
func (c *checker) checkSendEnds(what string, post *record.Post, a record.Attempt) {
	halts := c.halts(a.Peer)
	if (a.Outcome == record.Broken || a.Outcome == record.Unavailable) && !c.touches(a.Call, halts) {
		c.breach(Answered, "%s through %s at %v was %s, which no send may be: %s", what, a.Peer, a.Began, a.Outcome, a.Detail)
	}
	waits := halts
	if a.Patient {
		waits = slices.Concat(c.excuses(a.Peer, post.Channel), c.windows(record.Overload, post.Channel))
	}
	if a.Ended > dueAfter(a.Began, sendTime, waits) {
		c.breachTime(what, a.Call)
	}
}

// checkNotice wants the same excuse and hint from a bridge that refuses a phone as from one that refuses any other sender.
func (c *checker) checkNotice(n *record.Notice) {
	excuses := slices.Concat(c.windows(record.Overload, n.Channel), c.excuses(n.Peer, n.Channel))
	if !c.touches(record.Call{Began: n.At, Ended: n.At}, excuses) {
		c.breach(Available, "the send of %s to %s through %s was refused at %v", n.Key, n.Channel, n.Peer, n.At)
	}
	if n.Hint <= 0 {
		c.breach(Answered, "the send of %s to %s through %s was refused without a hint", n.Key, n.Channel, n.Peer)
	}
}

// checkClose lets a stream that was ready end only by its reader's wish, with its grant, or with its peer.
// Nothing else excuses that: a stream recovers by itself from every stall, freeze and cut.
func (c *checker) checkClose(r *reader, e *record.Event) {
	what, call := "the stream "+r.Name, *e.Call
	switch {
	case !r.connected:
		c.checkRead(what, call, record.Dropped, r.Channels...)
	case call.Outcome == record.Dropped:
	case call.Outcome == record.Denied && (c.mayDeny(call.Peer, call.Ended) || c.dozedThroughLapse(r, call.Ended)):
	case call.Outcome == record.Broken && c.tornByKill(call, e.Link):
	default:
		c.breachOutcome(what, call)
	}
}

// tornByKill reports whether a stream's link was still open when its peer was killed, however late its reader woke.
func (c *checker) tornByKill(stream record.Call, link string) bool {
	return slices.ContainsFunc(c.windows(record.Killed, stream.Peer), func(w *record.Window) bool {
		return slices.Contains(w.Links, link) && stream.Began <= w.To && w.From <= stream.Ended
	})
}

func (c *checker) breachTime(what string, call record.Call) {
	c.breach(Answered, "%s through %s at %v was %s after %v", what, call.Peer, call.Began, call.Outcome, call.Ended.Sub(call.Began))
}

func (c *checker) breachOutcome(what string, call record.Call) {
	c.breach(Available, "%s through %s from %v to %v was %s: %s", what, call.Peer, call.Began, call.Ended, call.Outcome, call.Detail)
}
