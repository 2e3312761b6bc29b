// Package check holds a record against the promises. Of the product it uses only the parser of IDs.
package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/test/audit/record"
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

// test/audit/README.md says what each of these means.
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
	Displaced   Promise = "displaced"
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
	for _, notice := range r.Notices {
		c.checkNotice(notice)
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
	c.checkModeration()
	c.checkWatches()
	c.checkState()
	c.checkSignals()
	c.checkOnline()
	for name := range r.Events {
		if !slices.ContainsFunc(r.Streams, func(stream *record.Stream) bool { return stream.Name == name }) {
			c.breach(Evidence, "the record has events of %s, and does not say what that stream is", name)
		}
	}
	if c.report.Saved == 0 || len(c.report.delays) == 0 {
		c.breach(Evidence, "the record has no saved post that was delivered live")
	}
	if c.report.Resets == 0 && slices.ContainsFunc(r.Windows, func(w *record.Window) bool { return w.SameEpoch }) {
		c.breach(Evidence, "hosts went back, and no subscriber was reset")
	}
	if c.report.Recovered == 0 && slices.ContainsFunc(r.Windows, func(w *record.Window) bool { return w.Kind == record.Recovery }) {
		c.breach(Evidence, "a recovery ran, and no post was recovered")
	}
	if c.report.Gaps == 0 && slices.ContainsFunc(r.Streams, func(stream *record.Stream) bool { return stream.Newest > 0 }) {
		c.breach(Evidence, "no subscriber that wants only the newest had a gap")
	}
	return c.report
}

func (c *checker) breach(promise Promise, format string, args ...any) {
	c.report.Broken[promise] = append(c.report.Broken[promise], fmt.Sprintf(format, args...))
}
