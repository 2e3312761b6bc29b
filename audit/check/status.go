package check

import (
	"slices"
	"time"

	"github.com/shardline/shardline/audit/record"
)

const connected = "connected"

// stateAt returns what a subscriber had last been told.
func stateAt(events []*record.Event, at record.Time) string {
	state := connected
	for _, e := range events {
		if e.Kind == record.EventStatus && e.At <= at {
			state = e.State
		}
	}
	return state
}

// checkStatus wants a subscriber to know, within the promised time, that silence may not mean that nothing is new.
func (c *checker) checkStatus(r *reader, events []*record.Event) {
	for _, w := range slices.Concat(c.windows(record.Stall, r.Channels...), c.windows(record.Away, r.Peer), c.windows(record.Lapse, r.Peer)) {
		due := w.From.Add(deliveryTime)
		if w.Silent && due <= w.To && stateAt(events, due) == connected && !c.unable(r, record.Call{Began: w.From, Ended: due}, w) {
			c.breach(Status, "%s on %s was still connected at %v, and no news could reach it since %v", r.Name, r.Peer, due, w.From)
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
		back := w.To
		if stateAt(events, back) != connected {
			back = never
			if i := slices.IndexFunc(events, func(e *record.Event) bool { return e.At > w.To && e.State == connected }); i >= 0 {
				back = events[i].At
			}
		}
		c.report.slowestReturn = max(c.report.slowestReturn, back.Sub(w.To).Round(time.Millisecond))
		if back > due {
			c.breach(Back, "%s was connected only %v after its cut of %v ended at %v", r.Peer, back.Sub(w.To), w.To.Sub(w.From), w.To)
		}
	}
}
