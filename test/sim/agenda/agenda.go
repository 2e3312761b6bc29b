// Package agenda is the order of events in every simulation.
package agenda

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const heapWidth = 4

// Of is a heap of events. Those of the same time come out in the order that they went in.
type Of[Event any] struct {
	entries []entry[Event]
	added   uint64
}

type place struct {
	at    time.Duration
	order uint64
}

func (p place) before(other place) bool {
	return p.at < other.at || p.at == other.at && p.order < other.order
}

type entry[Event any] struct {
	place
	event Event
}

// Add plans an event.
func (a *Of[Event]) Add(at time.Duration, event Event) {
	a.added++
	e := entry[Event]{place{at, a.added}, event}
	a.entries = append(a.entries, e)
	i := len(a.entries) - 1
	for parent := (i - 1) / heapWidth; i > 0 && e.before(a.entries[parent].place); parent = (i - 1) / heapWidth {
		a.entries[i], i = a.entries[parent], parent
	}
	a.entries[i] = e
}

// Added counts the events that have ever been planned.
func (a *Of[Event]) Added() uint64 { return a.added }

// Next returns the time of the first event, or wire.Never.
func (a *Of[Event]) Next() time.Duration {
	if len(a.entries) == 0 {
		return wire.Never
	}
	return a.entries[0].at
}

// Take removes the first event.
func (a *Of[Event]) Take() Event {
	size := len(a.entries) - 1
	first, last := a.entries[0], a.entries[size]
	i := 0
	for child := 1; child < size; child = i*heapWidth + 1 {
		for other, end := child+1, min(child+heapWidth, size); other < end; other++ {
			if a.entries[other].before(a.entries[child].place) {
				child = other
			}
		}
		if !a.entries[child].before(last.place) {
			break
		}
		a.entries[i], i = a.entries[child], child
	}
	a.entries[i], a.entries[size] = last, entry[Event]{}
	a.entries = a.entries[:size]
	return first.event
}
