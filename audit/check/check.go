// Package check holds a record against the promises. Of the product it uses only the parser of IDs.
package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/audit/record"
)

const (
	// These three are the promised limits.
	deliveryTime = 5 * time.Second
	sendTime     = 13 * time.Second
	answerTime   = 15 * time.Second
	// clockError is how far a message's time may lie from true time: bridges' clocks agree within 1 s.
	clockError = time.Second
)

// Promise names a check.
type Promise string

// docs/audit.md says what each of these means.
const (
	TwoCopies   Promise = "two-copies"
	Survives    Promise = "survives"
	OneMessage  Promise = "one-message"
	Genuine     Promise = "genuine"
	IDOrder     Promise = "id-order"
	SenderOrder Promise = "sender-order"
	NeverSaved  Promise = "refused-never-saved"
	Answered    Promise = "answered"
	Available   Promise = "available"
	ExactlyOnce Promise = "exactly-once"
	Position    Promise = "position"
	OnTime      Promise = "on-time"
	Status      Promise = "status"
	Back        Promise = "back"
	Outbox      Promise = "outbox"
	History     Promise = "history"
	Heads       Promise = "heads"
	Reset       Promise = "reset"
	Retention   Promise = "retention"
	Access      Promise = "access"
	// Evidence is broken by a record that is too thin to prove the rest.
	Evidence Promise = "evidence"
)

type checker struct {
	*record.Record
	// slack is how far apart the recording machines' clocks may be.
	slack    time.Duration
	channels map[string]*channel
	// seen has the posts that anyone saw as messages.
	seen map[*record.Post]bool
	// inDoubt has the sends that were open when a window of doubt began.
	inDoubt map[outbox][]doubt
	report  *Report
}

// Check holds a record against every promise. Slack is how far apart its machines' clocks may be.
func Check(r *record.Record, slack time.Duration) *Report {
	c := &checker{Record: r, slack: slack, channels: map[string]*channel{}, seen: map[*record.Post]bool{}, report: newReport(r)}
	c.gather()
	c.gatherDoubts()
	for _, ch := range c.channels {
		c.checkChannel(ch)
	}
	for _, post := range r.Posts {
		c.checkPost(post)
	}
	for _, query := range r.Queries {
		c.checkQuery(query)
	}
	for _, heads := range r.Heads {
		c.checkHeads(heads)
	}
	for _, stream := range r.Streams {
		if stream.Forbidden {
			c.checkForbidden(stream)
		} else {
			c.checkStream(stream)
		}
	}
	if c.report.Saved == 0 || len(c.report.delays) == 0 {
		c.breach(Evidence, "the record has no saved post that was delivered live")
	}
	return c.report
}

func (c *checker) breach(promise Promise, format string, args ...any) {
	c.report.Broken[promise] = append(c.report.Broken[promise], fmt.Sprintf(format, args...))
}

// windows returns those of a kind that bear on any of the channels or peers.
func (c *checker) windows(kind record.WindowKind, names ...string) (found []*record.Window) {
	for _, w := range c.Windows {
		if w.Kind == kind && (len(w.Channels)+len(w.Peers) == 0 || slices.ContainsFunc(names, w.Covers)) {
			found = append(found, w)
		}
	}
	return found
}

// excuses returns the windows in which service by a peer in the channels is not promised.
func (c *checker) excuses(peer string, channels ...string) []*record.Window {
	return slices.Concat(c.windows(record.Stall, channels...), c.absences(peer))
}

// absences returns the windows in which a peer was away, or may have been taken to have no grant.
func (c *checker) absences(peer string) []*record.Window {
	return slices.Concat(c.windows(record.Away, peer), c.lapses(peer))
}

// touches reports whether a call overlaps any of the windows, or the time allowed to recover from one.
func (c *checker) touches(call record.Call, windows []*record.Window) bool {
	return slices.ContainsFunc(windows, func(w *record.Window) bool {
		return call.Ended.Add(c.slack) >= w.From && call.Began <= w.To.Add(deliveryTime+c.slack)
	})
}

// checkCall holds any call to its time and hint, and wants an excuse for any outcome but the one expected.
func (c *checker) checkCall(what string, call record.Call, want record.Outcome, channels ...string) {
	away := c.touches(call, c.windows(record.Away, call.Peer))
	hinted := call.Outcome == record.Refused || call.Outcome == record.Unknown || call.Outcome == record.Unavailable
	if took := call.Ended.Sub(call.Began); !away && (call.Outcome == record.Hung || hinted && took > answerTime) {
		c.breach(Answered, "%s through %s at %v was %s after %v", what, call.Peer, call.Began, call.Outcome, took)
	}
	if hinted && call.Hint <= 0 {
		c.breach(Answered, "%s through %s at %v was %s without a retry hint", what, call.Peer, call.Began, call.Outcome)
	}
	final := call.Outcome == record.Denied && !c.touches(call, c.lapses(call.Peer)) || call.Outcome == record.KeyReused
	if call.Outcome != want && call.Outcome != record.Dropped && (final || !c.touches(call, c.excuses(call.Peer, channels...))) {
		c.breach(Available, "%s through %s from %v to %v was %s: %s", what, call.Peer, call.Began, call.Ended, call.Outcome, call.Detail)
	}
}
