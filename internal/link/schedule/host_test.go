package schedule

import (
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	ms         = time.Millisecond
	roundEvery = 400 * ms
)

var (
	pushFrame = wire.Wrap(&wire.Run{})
	beatFrame = wire.Wrap(&wire.Beat{})
)

// host is a model of a bridge's machine, with a link to the network and a processor that each serve in order.
type host struct {
	*Scheduler
	now    time.Duration
	random *rand.Rand
	peers  []*peer
	// packetTime is the link's, the other two are the processor's, and loss is the share of writes that TCP must repeat.
	packetTime, writeTime, handshakeTime time.Duration
	loss                                 float64
	// lap is how late each review comes.
	lap                         time.Duration
	linkFreeAt, processorFreeAt time.Duration
	record
}

// record is what has happened since it was last cleared.
type record struct {
	writes, held                           int
	longestWait, linkQueue, processorQueue time.Duration
	served                                 [classes]int
}

type peer struct {
	Flow
	path Path
	dead bool
	// waitingSince is 0 while nothing is queued.
	waitingSince time.Duration
}

func newHost(peers int, roundTrip time.Duration) *host {
	h := &host{Scheduler: New(ForThreads(1)), now: time.Minute, random: rand.New(rand.NewPCG(1, 2))}
	for range peers {
		h.peers = append(h.peers, &peer{Flow: NewFlow(h.random.Uint64()), path: Path{Least: roundTrip, Mean: roundTrip}})
	}
	return h
}

// run pushes a round to every peer each tick, and to one peer every few milliseconds.
func (h *host) run(length time.Duration) record {
	h.record = record{}
	for end := h.now + length; h.now < end; h.now += ms {
		if h.now%roundEvery == 0 {
			for _, p := range h.peers {
				h.send(p, pushFrame)
			}
		} else if h.now%(5*ms) == 0 && len(h.peers) > 0 {
			h.send(h.peers[h.random.IntN(len(h.peers))], pushFrame)
		}
		if h.now-h.lap >= h.Deadline() {
			h.Review(h.now, max(h.processorFreeAt-h.now, h.lap))
			h.dispatch()
		}
		h.linkQueue, h.processorQueue = max(h.linkQueue, h.linkFreeAt-h.now), max(h.processorQueue, h.processorFreeAt-h.now)
	}
	return h.record
}

func (h *host) dispatch() {
	for _, job := range h.Take(h.now) {
		job.Run()
	}
}

func (h *host) send(p *peer, frame *wire.Frame) {
	if p.Queued(frame, 500); p.waitingSince == 0 {
		p.waitingSince = h.now
	}
	if p.WantsPath(h.now) {
		p.SetPath(h.now, Path{Stuck: p.dead})
	}
	switch job, waits := p.Plan(h.now, h.Holding(), h.Delay()); {
	case !waits:
		h.write(p)
	case job != nil:
		job.Run = func() { h.write(p) }
		h.Add(h.now, job)
		h.dispatch()
	}
}

func (h *host) transmit(packets int) {
	h.linkFreeAt = max(h.linkFreeAt, h.now) + time.Duration(packets)*h.packetTime
}

func (h *host) compute(length time.Duration) {
	h.processorFreeAt = max(h.processorFreeAt, h.now) + length
}

func (h *host) write(p *peer) {
	if h.transmit(1); h.now > p.waitingSince {
		h.held++
	}
	h.compute(h.writeTime)
	h.writes, h.longestWait, p.waitingSince = h.writes+1, max(h.longestWait, h.now-p.waitingSince), 0
	acknowledgedAt, dead := h.linkFreeAt+p.path.Mean, p.dead
	if h.random.Float64() < h.loss {
		acknowledgedAt += 200*ms + p.path.Mean
	}
	packets, overtaken := p.Wrote(h.now, h.Holding())
	if h.Cancel(overtaken); packets > 0 {
		h.Watch(h.now, func() (bool, Path) { return !dead && h.now >= acknowledgedAt, p.path }, packets)
	}
}

// call adds so many callers, or pages.
func (h *host) call(class Class, count int) {
	for range count {
		job := Handshake(class, nil)
		if class == History {
			job = Pages(class, (handshakePackets-1)*packetBytes, nil)
		}
		job.Run = func() {
			h.record.served[class]++
			h.transmit(job.packets)
			acknowledgedAt := h.linkFreeAt + 2*ms
			h.WatchHandshake(h.now, func() (bool, Path) { return h.now >= acknowledgedAt, Path{Least: 2 * ms} })
			h.compute(h.handshakeTime)
		}
		h.Add(h.now, job)
	}
}
