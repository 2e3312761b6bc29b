package record

import (
	"cmp"
	"slices"
)

const (
	// TracedOverMS is the least time for which a delivery is worth tracing.
	TracedOverMS = 1000
	// Each machine keeps tracesKept of each kind for every periodSteps of the timeline.
	tracesKept, periodSteps = 4, 3
)

// Trace is the stages of one slow delivery. Clock is when its 5 s began, and its other times count from then.
type Trace struct {
	Channel string `json:"channel"`
	Seq     uint64 `json:"seq"`
	Peer    int    `json:"peer"`
	Stayed  bool   `json:"stayed,omitempty"`
	Clock   int64  `json:"at_ms"`
	// Source is that of the peer's route, or "history" if it had none, or "phone".
	Source string `json:"source"`
	Depth  int    `json:"depth,omitempty"`

	Saved     int64 `json:"saved"`
	Missed    int64 `json:"missed,omitempty"`
	Pulled    int64 `json:"pulled,omitempty"`
	Arrived   int64 `json:"arrived,omitempty"`
	Delivered int64 `json:"delivered"`
	// Relays and Lag are the route's, so they do not count from Clock.
	Relays []int64 `json:"age_at_relays,omitempty"`
	Lag    int64   `json:"lag,omitempty"`
}

// Slowest is the slowest deliveries of each period, for those who stayed and for the others.
type Slowest map[int64][]Trace

// Heading returns the key under which a delivery competes.
func (f *Figures) Heading(clock int64, stayed bool) int64 {
	heading := clock / (periodSteps * f.StepMS) * 2
	if stayed {
		heading++
	}
	return heading
}

// Add keeps a trace if it is among the slowest under its heading.
func (s *Slowest) Add(heading int64, trace Trace) {
	if *s == nil {
		*s = Slowest{}
	}
	traces := (*s)[heading]
	place, _ := slices.BinarySearchFunc(traces, trace, SlowerFirst)
	(*s)[heading] = slices.Insert(traces, place, trace)[:min(len(traces)+1, tracesKept)]
}

// SlowerFirst orders traces.
func SlowerFirst(a, b Trace) int {
	return cmp.Or(cmp.Compare(b.Delivered, a.Delivered), cmp.Compare(a.Peer, b.Peer))
}

func (s *Slowest) merge(other Slowest) {
	for heading, traces := range other {
		for _, trace := range traces {
			s.Add(heading, trace)
		}
	}
}
