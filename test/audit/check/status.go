package check

import (
	"slices"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

const connected = "connected"

// stateAt returns what a subscriber had last been told.
func stateAt(events []*record.Event, at record.Time) string {
	state := connected
	for _, e := range events {
		if told, tells := stateIn(e); tells && e.At <= at {
			state = told
		}
	}
	return state
}

// stateIn returns the state that an event tells of. Every connection begins as connected.
func stateIn(e *record.Event) (state string, tells bool) {
	if e.Kind == record.EventReady {
		return connected, true
	}
	return e.State, e.Kind == record.EventStatus
}

// connectedAt returns the first moment, from a time on, at which a subscriber took itself to be connected.
func connectedAt(events []*record.Event, from record.Time) record.Time {
	if stateAt(events, from) == connected {
		return from
	}
	for _, e := range events {
		if state, tells := stateIn(e); tells && state == connected && e.At > from {
			return e.At
		}
	}
	return never
}

// checkStatus wants a subscriber to know, within the promised time, that silence may not mean that nothing is new.
func (c *checker) checkStatus(r *reader, events []*record.Event) {
	for _, w := range slices.Concat(c.windows(record.Stall, r.Channels...), c.windows(record.Away, r.Peer), c.windows(record.Lapse, r.Peer)) {
		due := w.From.Add(deliveryTime)
		if !w.Silent || due > w.To {
			continue
		}
		// A window is closed only some time after its cause has ended.
		at := connectedAt(events, due)
		if at <= max(due, w.To.Add(-deliveryTime)) && !c.unable(r, record.Call{Began: at.Add(-deliveryTime), Ended: at}, w) {
			c.breach(Status, "%s on %s was connected at %v, and no news could reach it since %v", r.Name, r.Peer, at, w.From)
		}
	}
}

// checkRecoveries wants a subscriber to be told that an outage is over. One that never is would pass checkStatus for nothing.
func (c *checker) checkRecoveries(r *reader, events []*record.Event) {
	outages := slices.Concat(c.excuses(r.Peer, r.Channels...), c.windows(record.Overload, r.Channels...))
	for _, e := range events {
		if e.Kind != record.EventStatus || e.State == connected {
			continue
		}
		if due := dueAfter(e.At, answerTime, outages); due < events[len(events)-1].Due && connectedAt(events, e.At) > due {
			c.breach(Status, "%s on %s was %s at %v, and not connected again by %v", r.Name, r.Peer, e.State, e.At, due)
		}
	}
}

// unable reports whether something other than a window kept a subscriber from telling its state: its process
// was down or frozen, or a lapse had ended its subscription.
func (c *checker) unable(r *reader, during record.Call, but *record.Window) bool {
	return c.touches(during, slices.DeleteFunc(c.absences(r.Peer), func(w *record.Window) bool { return w == but || w.Silent }))
}

// checkReturns wants a peer that was cut off to be connected in time, unless another excuse runs on.
func (c *checker) checkReturns(r *reader, events []*record.Event) {
	for _, w := range c.windows(record.Away, r.Peer) {
		due := w.To.Add(w.Back + c.slack)
		others := slices.DeleteFunc(c.excuses(r.Peer, r.Channels...), func(other *record.Window) bool { return other == w })
		if w.Back == 0 || c.touches(record.Call{Began: w.To, Ended: due}, others) {
			continue
		}
		back := connectedAt(events, w.To)
		c.report.slowestReturn = max(c.report.slowestReturn, back.Sub(w.To).Round(time.Millisecond))
		if back > due {
			c.breach(Back, "%s was connected only %v after its cut of %v ended at %v", r.Peer, back.Sub(w.To), w.To.Sub(w.From), w.To)
		}
	}
}
