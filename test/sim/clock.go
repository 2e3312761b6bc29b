package sim

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// step is how far the regions run between meetings. No frame between two hosts is quicker, so
// what one region does in a step cannot affect another in the same step.
const step = time.Millisecond

// event is a frame that reaches an end, a task, or else a host's timer.
type event struct {
	at      time.Duration
	order   uint64
	host    *host
	end     *end
	message wire.Message
	task    func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// agenda is a heap of events. Those of the same time come out in the order that they went in.
type agenda struct {
	events []event
	added  uint64
}

const heapWidth = 4

func (a *agenda) add(e event) {
	a.added++
	e.order = a.added
	a.events = append(a.events, e)
	i := len(a.events) - 1
	for parent := (i - 1) / heapWidth; i > 0 && e.before(&a.events[parent]); parent = (i - 1) / heapWidth {
		a.events[i], i = a.events[parent], parent
	}
	a.events[i] = e
}

func (a *agenda) next() time.Duration {
	if len(a.events) == 0 {
		return wire.Never
	}
	return a.events[0].at
}

func (a *agenda) take() event {
	size := len(a.events) - 1
	first, last := a.events[0], a.events[size]
	i := 0
	for child := 1; child < size; child = i*heapWidth + 1 {
		for other, end := child+1, min(child+heapWidth, size); other < end; other++ {
			if a.events[other].before(&a.events[child]) {
				child = other
			}
		}
		if !a.events[child].before(&last) {
			break
		}
		a.events[i], i = a.events[child], child
	}
	a.events[i], a.events[size] = last, event{}
	a.events = a.events[:size]
	return first
}

// region is some hosts that run on one goroutine. While regions run, each touches only its own
// hosts, and reads the rest of the world. Between steps the world may touch anything.
type region struct {
	world  *world
	index  int
	now    time.Duration
	random *rand.Rand
	// Timers are many and far off, so they would slow the frames' heap.
	frames, timers agenda
	// mail has the events for each other region, from the even steps and from the odd ones.
	mail     [2][][]event
	requests []event
	// machines are those of its peers.
	machines []*machine
	tally
}

func (r *region) post(e event) {
	if to := e.host.region; to == r {
		r.frames.add(e)
	} else {
		box := &r.mail[r.world.parity][to.index]
		*box = append(*box, e)
	}
}

// request has the world run a task, between steps.
func (r *region) request(wait time.Duration, task func()) {
	r.requests = append(r.requests, event{at: r.now + wait, task: task})
}

func (r *region) runUntil(end time.Duration) {
	for _, from := range r.world.regions {
		box := &from.mail[1-r.world.parity][r.index]
		for _, e := range *box {
			r.frames.add(e)
		}
		clear(*box)
		*box = (*box)[:0]
	}
	for min(r.frames.next(), r.timers.next()) < end {
		due := &r.frames
		if r.timers.next() < due.next() {
			due = &r.timers
		}
		e := due.take()
		switch r.now = e.at; {
		case e.task != nil:
			e.task()
		case e.end != nil:
			e.end.enter(e)
		case e.at == e.host.armedAt:
			e.host.ring()
		}
	}
	r.now = end
}

// at plans a task of the world's, for the first meeting of the regions from that time on.
func (w *world) at(when time.Duration, task func()) { w.agenda.add(event{at: when, task: task}) }

func (w *world) every(period time.Duration, task func()) {
	w.at(w.now+period, func() {
		task()
		w.every(period, task)
	})
}

// advance runs one step.
func (w *world) advance() {
	for w.agenda.next() <= w.now {
		w.agenda.take().task()
	}
	w.now, w.parity = w.now+step, 1-w.parity
	var running sync.WaitGroup
	for _, r := range w.regions[1:] {
		running.Go(func() { r.runUntil(w.now) })
	}
	w.regions[0].runUntil(w.now)
	running.Wait()
	for _, r := range w.regions {
		for _, e := range r.requests {
			w.agenda.add(e)
		}
		r.requests = r.requests[:0]
	}
}
