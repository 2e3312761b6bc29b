package node

import (
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/peer/mesh"
	"github.com/shardline/shardline/test/lab/record"
)

// traced is a peer's slowest delivery under one heading.
type traced struct {
	record.Trace
	sample sample
}

// traceIfSlowest asks for a delivery's route at once, since the peer soon forgets it.
func (a *actor) traceIfSlowest(channel string, message *shardline.Message, delivery sample) {
	clock := int64(delivery.clock)
	took := delivery.arrivedUS/1000 - clock
	if took <= record.TracedOverMS || a.session == nil {
		return
	}
	stayed := !delivery.fromAbsentee && len(a.Absences) == 0
	heading := a.figures.Heading(clock, stayed)
	if excused, _ := a.excuse(delivery); excused || took <= a.traced[heading].Delivered {
		return
	}
	trace := record.Trace{Channel: channel, Seq: message.Seq, Peer: a.Number, Stayed: stayed, Clock: clock,
		Source: "phone", Saved: a.clock().Of(message.Time) - clock, Delivered: took}
	if !a.Phone {
		trace.Source = "history"
		if route, known := a.session.client.Route(channel, message.Seq); known {
			addRoute(&trace, route, a.clock().Now()-clock)
		}
	}
	if a.traced == nil {
		a.traced = map[int64]traced{}
	}
	a.traced[heading] = traced{trace, delivery}
}

// relayLagged reports whether the bridge had to stand in for a parent, or the message aged by over a second among its relays.
func (a *actor) relayLagged(channel string, seq uint64) bool {
	if a.session == nil || a.Phone {
		return false
	}
	route, _ := a.session.client.Route(channel, seq)
	return route.Source == mesh.Repair || len(route.Relays) > 0 && slices.Max(route.Relays)-slices.Min(route.Relays) > time.Second
}

func addRoute(trace *record.Trace, route shardline.Route, askedAt int64) {
	at := func(ago time.Duration) int64 {
		if ago == 0 {
			return 0
		}
		return askedAt - ago.Milliseconds()
	}
	trace.Source, trace.Depth, trace.Lag = string(route.Source), route.Depth, route.Lag.Milliseconds()
	trace.Missed, trace.Pulled, trace.Arrived = at(route.Missed), at(route.Pulled), at(route.Arrived)
	for _, age := range route.Relays {
		trace.Relays = append(trace.Relays, age.Milliseconds())
	}
}

// reportTraces leaves out the deliveries that a catch-up has since excused.
func (a *actor) reportTraces() {
	for heading, slow := range a.traced {
		if excused, _ := a.excuse(slow.sample); !excused {
			a.figures.Slowest.Add(heading, slow.Trace)
		}
	}
}
