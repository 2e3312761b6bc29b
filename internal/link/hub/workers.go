package hub

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/shardline/shardline/internal/base/prefetch"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// fewFrames in one turn are not worth a hand-over.
	fewFrames = 128
	// mostWorkers bounds what a driver keeps for each. The writes themselves spread over all cores.
	mostWorkers = 8
	// lettersAtOnce have their links looked up together.
	lettersAtOnce = 16
)

// worker has a share of the links that are served in the background. When a turn at the hub's lock sends to
// many, it only notes who gets what. The workers find the links, and fill and write them, once the lock is free.
//
// A link's frames keep the order of the turns: while a worker has letters, all frames for its links become letters too.
type worker struct {
	// draft is the letters of this turn. It needs the hub's lock, as the encodings do.
	draft []letter
	encodings
	// undelivered counts the letters that have been posted and are in no link's queue yet.
	undelivered atomic.Int64

	mu     sync.Mutex
	posted [][]letter
	spare  []letter

	// delivering keeps the letters in order.
	delivering sync.Mutex
	// links changes under the hub's lock and linksMu, so either allows a look.
	linksMu sync.Mutex
	links   map[wire.LinkID]*link.Link
	// In a Split, two cores must not write to one cache line.
	_ cpu.CacheLinePad
}

// encodings are what a worker has had encoded in this turn.
type encodings struct {
	runs map[*wire.Run]*link.Shared
	// These are the last of their kinds.
	run                     *wire.Run
	beat                    *wire.Beat
	encodedRun, encodedBeat *link.Shared
}

type letter struct {
	to    wire.LinkID
	frame *link.Shared
}

func (w *worker) hasLetters() bool { return len(w.draft) > 0 || w.undelivered.Load() > 0 }

// post ends the draft. It needs the hub's lock.
func (w *worker) post() {
	if len(w.draft) == 0 {
		return
	}
	w.undelivered.Add(int64(len(w.draft)))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.posted, w.draft, w.spare = append(w.posted, w.draft), w.spare, nil
}

// deliver queues all posted letters, and returns the links to flush.
func (w *worker) deliver() (unsent []*link.Link) {
	w.delivering.Lock()
	defer w.delivering.Unlock()
	w.mu.Lock()
	posted := w.posted
	w.posted = nil
	w.mu.Unlock()
	for _, letters := range posted {
		for some := range slices.Chunk(letters, lettersAtOnce) {
			unsent = w.deliverSome(some, unsent)
		}
		w.undelivered.Add(-int64(len(letters)))
		clear(letters)
		w.mu.Lock()
		if cap(letters) > cap(w.spare) {
			w.spare = letters[:0]
		}
		w.mu.Unlock()
	}
	return unsent
}

// work writes to the links while their memory is in this core's cache.
func (w *worker) work() {
	unsent := w.deliver()
	own := min(len(unsent), flushShare)
	flushAside(unsent[own:])
	link.FlushAll(unsent[:own])
}

// deliverSome takes each step for all the letters together, so that their memory is fetched at the same time.
func (w *worker) deliverSome(letters []letter, unsent []*link.Link) []*link.Link {
	var found [lettersAtOnce]*link.Link
	w.linksMu.Lock()
	for i, one := range letters {
		found[i] = w.links[one.to]
		prefetch.Object(found[i])
	}
	w.linksMu.Unlock()
	for _, l := range found {
		if l != nil {
			l.Prefetch()
		}
	}
	for i, l := range found {
		if l != nil && l.QueueShared(letters[i].frame) {
			unsent = append(unsent, l)
		}
	}
	return unsent
}

// add and remove need the hub's lock.
func (w *worker) add(id wire.LinkID, l *link.Link) {
	w.linksMu.Lock()
	defer w.linksMu.Unlock()
	w.links[id] = l
}

func (w *worker) remove(id wire.LinkID) {
	w.linksMu.Lock()
	defer w.linksMu.Unlock()
	delete(w.links, id)
}

// crew is a hub's workers. It needs the hub's lock.
type crew struct {
	workers []*worker
	// drafting is whether this turn, which has sent so many frames, may have letters or encoded runs.
	drafting bool
	sent     int
	// split is set while the workers send at the same time.
	split bool
	// runs have been encoded in this turn.
	runsMu sync.Mutex
	runs   map[*wire.Run]*link.Shared
}

func newCrew(size int) *crew {
	c := &crew{workers: make([]*worker, size)}
	for i := range c.workers {
		c.workers[i] = &worker{links: map[wire.LinkID]*link.Link{}}
	}
	return c
}

func (c *crew) of(id wire.LinkID) *worker { return c.workers[id%wire.LinkID(len(c.workers))] }

// send returns a link to flush, or nil.
func (c *crew) send(id wire.LinkID, message wire.Message) *link.Link {
	w := c.of(id)
	if c.split {
		w.draft = append(w.draft, letter{id, c.encode(w, message)})
		return nil
	}
	if c.sent++; c.sent <= fewFrames && !w.hasLetters() {
		if l := w.links[id]; l != nil && c.queue(w, l, message) {
			return l
		}
		return nil
	}
	c.drafting, w.draft = true, append(w.draft, letter{id, c.encode(w, message)})
	return nil
}

// queue shares a large run even among a few links, since their copies would count against no budget until they are flushed.
func (c *crew) queue(w *worker, l *link.Link, message wire.Message) (first bool) {
	const largeRun = 16 << 10
	if run, isRun := message.(*wire.Run); isRun && len(run.Records) > largeRun {
		c.drafting = true
		return l.QueueShared(c.encode(w, run))
	}
	return l.Queue(message)
}

// encode does so once for a run or a beat, however many links get it in this turn.
func (c *crew) encode(w *worker, message wire.Message) *link.Shared {
	switch message := message.(type) {
	case *wire.Beat:
		if message != w.beat {
			w.beat, w.encodedBeat = message, link.Share(message)
		}
		return w.encodedBeat
	case *wire.Run:
		if message != w.run {
			w.run, w.encodedRun = message, c.encodeRun(w, message)
		}
		return w.encodedRun
	}
	return link.Share(message)
}

func (c *crew) encodeRun(w *worker, run *wire.Run) *link.Shared {
	return remember(&w.runs, run, func() *link.Shared {
		c.runsMu.Lock()
		defer c.runsMu.Unlock()
		return remember(&c.runs, run, func() *link.Shared { return link.Share(run) })
	})
}

func remember(runs *map[*wire.Run]*link.Shared, run *wire.Run, encode func() *link.Shared) *link.Shared {
	shared := (*runs)[run]
	if shared != nil {
		return shared
	}
	if *runs == nil {
		*runs = map[*wire.Run]*link.Shared{}
	}
	shared = encode()
	(*runs)[run] = shared
	return shared
}

// Workers returns how many share the links that are served in the background. Link n is that of the worker n modulo this.
func (h *Hub) Workers() int { return len(h.crew.workers) }

// Split calls job for each worker, on as many cores as are free, and waits for them. It needs the lock.
// Of the hub's methods, a call may use only Send, and only for its own worker's links.
func (h *Hub) Split(job func(worker int)) {
	c := h.crew
	c.split, c.drafting = true, true
	var taken atomic.Int64
	var undone sync.WaitGroup
	undone.Add(len(c.workers))
	// The caller takes jobs too, so it never waits for a goroutine that has yet to get a processor.
	help := func() {
		for next := int(taken.Add(1)); next <= len(c.workers); next = int(taken.Add(1)) {
			job(next - 1)
			undone.Done()
		}
	}
	for range len(c.workers) - 1 {
		go help()
	}
	help()
	undone.Wait()
	c.split = false
}

// QueueEarlier puts in a link's queue all that the turns so far have sent it. A frame that is then written
// straight to the link cannot pass those. Call it without the lock.
func (h *Hub) QueueEarlier(id wire.LinkID) {
	if w := h.crew.of(id); w.undelivered.Load() > 0 {
		if unsent := w.deliver(); len(unsent) > 0 {
			flushAside(unsent)
		}
	}
}

// endTurn returns the workers that have something to do.
func (c *crew) endTurn() (busy []*worker) {
	c.sent = 0
	if !c.drafting {
		return nil
	}
	for _, w := range c.workers {
		if len(w.draft) > 0 {
			busy = append(busy, w)
		}
		w.post()
		w.encodings = encodings{}
	}
	c.drafting, c.runs = false, nil
	return busy
}
