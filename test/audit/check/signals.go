package check

import (
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

// Signals is the check of what listeners hear.
const Signals Promise = "signals"

// deafTime of signals that bridges take must not all pass a listener by. Any one may be lost.
const deafTime = 15 * time.Second

func (c *checker) checkSignals() {
	sent := map[[3]string]*record.Signal{}
	for _, s := range c.Signals {
		sent[[3]string{s.Channel, s.User, strconv.Itoa(s.N)}] = s
		if s.Outcome == record.OK && (s.Forbidden || c.lapsed(s.Peer, s.Began, s.Ended)) {
			c.breach(Access, "%s had no grant at %v, and signalled in %s", s.Peer, s.Began, s.Channel)
		}
	}
	for _, l := range c.Listenings {
		c.report.SignalsHeard += len(l.Heard)
		last, quietSince := map[string]int{}, l.Began
		for _, heard := range l.Heard {
			s := sent[[3]string{l.Channel, heard.User, heard.Text}]
			if c.checkHeard(l, heard, s, last[heard.User]); s != nil {
				last[heard.User] = s.N
			}
			c.checkSilence(l, quietSince, heard.At)
			quietSince = heard.At
		}
		c.checkSilence(l, quietSince, l.Ended)
	}
}

func (c *checker) checkHeard(l *record.Listening, heard record.Heard, s *record.Signal, last int) {
	switch {
	case l.Forbidden || s != nil && c.lapsed(l.Peer, s.Began, heard.At):
		c.breach(Access, "%s had no grant at %v, and heard a signal in %s", l.Peer, heard.At, l.Channel)
	case s == nil || s.Began > heard.At.Add(c.slack) || s.Outcome == record.Denied || s.Outcome == record.Refused:
		c.breach(Signals, "%s heard %q from %s at %v, which no bridge had taken", l.Peer, heard.Text, heard.User, heard.At)
	case s.N <= last:
		c.breach(Signals, "%s heard signal %d of %s at %v, after its signal %d", l.Peer, s.N, s.User, heard.At, last)
	case heard.At > dueAfter(s.Ended, record.SignalLifetime+deliveryTime+c.slack, c.excuses(l.Peer, l.Channel)):
		c.breach(Signals, "%s heard signal %d of %s at %v, which was made at %v", l.Peer, s.N, s.User, heard.At, s.Began)
	}
}

func (c *checker) checkSilence(l *record.Listening, from, to record.Time) {
	if l.Forbidden || to.Sub(from) < deafTime {
		return
	}
	due := dueAfter(from, deafTime+c.slack, slices.Concat(c.excuses(l.Peer, l.Channel), c.windows(record.Overload, l.Channel)))
	// Some were taken early enough to have come by then, and after all excuses.
	const several = 5
	missed := 0
	for _, s := range c.Signals {
		if s.Channel == l.Channel && s.Outcome == record.OK && s.Began > due.Add(-deafTime) && s.Ended < due.Add(-deliveryTime) {
			missed++
		}
	}
	if to > due && missed >= several {
		c.breach(Signals, "%s heard no signal in %s from %v to %v", l.Peer, l.Channel, from, to)
	}
}
