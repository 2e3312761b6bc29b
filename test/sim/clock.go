package sim

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/sim/agenda"
)

// step is how far the regions run between meetings. No frame between two hosts is quicker, so
// what one region does in a step cannot affect another in the same step.
const step = time.Millisecond

// event is a frame that reaches an end, a task, or else a host's timer.
type event struct {
	at      time.Duration
	host    *host
	end     *end
	message wire.Message
	task    func()
}

type events struct{ agenda.Of[event] }

func (es *events) add(e event) { es.Add(e.at, e) }

// region is some hosts that run on one goroutine. While regions run, each touches only its own
// hosts, and reads the rest of the world. Between steps the world may touch anything.
type region struct {
	world  *world
	index  int
	now    time.Duration
	random *rand.Rand
	// Timers are many and far off, so they would slow the frames' heap.
	frames, timers events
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
	for min(r.frames.Next(), r.timers.Next()) < end {
		due := &r.frames
		if r.timers.Next() < due.Next() {
			due = &r.timers
		}
		e := due.Take()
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
	for w.agenda.Next() <= w.now {
		w.agenda.Take().task()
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
