package sim

import (
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	listenPort = 7400
	// TCP's own timers: the wait before a second SYN, and the bounds of a retransmission's. Linux before 6.15
	// does not let a link lower the upper one.
	synRetry      = time.Second
	minRetransmit = 200 * time.Millisecond
	maxRetransmit = 2 * time.Minute
	connectTries  = 2
	loopback      = 50 * time.Microsecond
)

// end is one host's end of an ordered link. A nil message is the other end's hang-up.
type end struct {
	// unread is what a peer has sent after a Hello that a starting bridge holds. It is nil at other times.
	unread []wire.Message

	host *host
	far  *end
	id   wire.LinkID
	// flow is set at a bridge's end.
	flow *flow
	// The last frame left at sentAt and arrives at dueAt.
	sentAt, dueAt time.Duration
	// The last frame for this end joined its queue at enteredAt, and leaves it at throughAt.
	enteredAt, throughAt time.Duration
	// held are the frames that wait for the handshake, a retransmission or a thaw.
	held                     []wire.Message
	role                     wire.Role
	inbound, opening, closed bool
}

// door paces a peer's handshakes. The zero value does not.
type door struct {
	gap, burst, next time.Duration
}

func newDoor(perSecond, burst time.Duration) door {
	return door{gap: time.Second / perSecond, burst: burst * time.Second / perSecond}
}

func (d *door) wait(now time.Duration) time.Duration {
	d.next = max(d.next, now-d.burst) + d.gap
	return max(d.next-now, 0)
}

func (h *host) register(e *end) {
	h.lastLink++
	e.id = h.lastLink
	h.ends.Put(e.id, e)
}

func (h *host) oneWay(to *host) time.Duration {
	if to == h {
		return loopback
	}
	w, random := h.world, h.region.random
	delay := w.RoundTrip/2 + time.Duration(random.Int64N(int64(w.RoundTrip/8)))
	if h.isBridge && to == w.jam.at {
		delay += min(max(h.region.now-w.jam.since, 0), longestJam)
	}
	if w.loss > 0 && random.Float64() < w.loss {
		delay += minRetransmit + w.RoundTrip
	}
	return delay
}

// dial starts a link. TCP and TLS take a round trip each before its first frame can leave.
func (h *host) dial(address string) *end {
	near := &end{host: h}
	h.register(near)
	h.region.count().Dials++
	h.charge(handshakeWork)
	to, now := h.world.hosts[address], h.region.now
	if to == nil {
		near.far = &end{host: h, closed: true}
		h.after(connectTries*synRetry, near.fail)
		return near
	}
	near.far = &end{host: to, far: near, inbound: true, opening: true}
	near.schedule()
	near.dueAt = now + h.oneWay(to)
	h.region.post(event{at: near.dueAt, host: to, task: func() { near.far.connect(1) }})
	return near
}

func (e *end) fromPeerAtBridge() bool { return e.host.isBridge && !e.far.host.isBridge }

func (e *end) schedule() {
	switch h := e.host; {
	case e.fromPeerAtBridge():
		e.flow = &flow{Flow: schedule.NewFlow(uint64(h.lastLink))}
	case h.isBridge && e.far.host != h:
		e.flow = &flow{Flow: schedule.NewTrunk()}
	}
}

func (e *end) passable() bool {
	return !e.host.world.blocked(e.far.host, e.host) && !e.host.world.blocked(e.host, e.far.host)
}

func (e *end) later(wait time.Duration, task func()) {
	e.host.region.timers.add(event{at: e.host.region.now + wait, host: e.host, task: task})
}

func (e *end) connect(try int) {
	h, now := e.host, e.host.region.now
	switch unanswered := h.hidden || !e.passable(); {
	case try > connectTries || !unanswered && h.process == nil:
		e.refuse()
	case unanswered:
		e.later(synRetry, func() { e.connect(try + 1) })
	default:
		life := h.life
		e.later(min(h.door.wait(now)+4*h.oneWay(e.far.host), link.HandshakeTime), func() {
			if e.fromPeerAtBridge() && h.life == life {
				h.scheduler.admit(e, func() { e.handshake(life, h.region.now+link.HandshakeTime) })
			} else {
				e.handshake(life, now+link.HandshakeTime)
			}
		})
	}
}

func (e *end) handshake(life int, deadline time.Duration) {
	switch h := e.host; {
	// TLS cannot finish with a caller that has hung up.
	case h.process == nil || h.life != life || h.region.now >= deadline || e.hungUp():
		e.refuse()
	case h.frozen || !e.passable():
		e.later(minRetransmit, func() { e.handshake(life, deadline) })
	default:
		e.opening = false
		if h.charge(handshakeWork); h.isBridge {
			h.charge(joinWork)
		}
		e.schedule()
		h.register(e)
		e.drain(0)
	}
}

func (e *end) refuse() {
	e.closed, e.held = true, nil
	dialler := e.far.host
	e.host.region.post(event{at: e.host.region.now + e.host.oneWay(dialler), host: dialler, task: func() {
		dialler.run(dialler.life, e.far.fail)
	}})
}

// fail tells the process that the link is gone, unless it has closed the link itself.
func (e *end) fail() {
	if !e.closed {
		e.closed, e.held = true, nil
		e.host.ends.Delete(e.id)
		e.host.process.linkDown(e)
	}
}

// Send queues a frame. Those of one instant travel together, as one write.
func (e *end) Send(message wire.Message) {
	switch {
	case e.closed:
	case e.flow != nil:
		e.host.scheduler.send(e, message)
	default:
		e.transmit(message)
	}
}

func (e *end) transmit(message wire.Message) {
	r := e.host.region
	e.show("to", message)
	if e.sentAt != r.now {
		e.host.charge(writeWork)
		r.count().addWrite(e.host, e.far.host)
		e.sentAt, e.dueAt = r.now, max(e.dueAt, r.now+e.host.oneWay(e.far.host))
	}
	r.post(event{at: e.dueAt, host: e.far.host, end: e.far, message: message})
}

// Send implements wire.Links.
func (h *host) Send(id wire.LinkID, message wire.Message) {
	if e := h.ends.Get(id); e != nil {
		e.Send(message)
	}
}

// Close implements wire.Links.
func (h *host) Close(id wire.LinkID, goodbye *wire.Problem) {
	e := h.ends.Get(id)
	if e == nil {
		return
	}
	if goodbye != nil {
		e.Send(goodbye)
	}
	e.Send(nil)
	e.closed, e.held = true, nil
	h.ends.Delete(id)
}

func (e *end) arrive(message wire.Message) {
	switch {
	case e.closed:
	case e.opening || len(e.held) > 0:
		e.held = append(e.held, message)
	case e.host.frozen || e.host.world.blocked(e.far.host, e.host):
		e.held = append(e.held, message)
		e.drain(0)
	default:
		e.hand(message)
	}
}

// drain hands on the held frames. Across a cut, each try waits twice as long as the one before.
func (e *end) drain(waited time.Duration) {
	switch h := e.host; {
	case len(e.held) == 0:
	case h.world.blocked(e.far.host, h):
		wait := min(max(2*waited, minRetransmit+h.world.RoundTrip), maxRetransmit)
		e.later(wait, func() { e.drain(wait) })
	case h.frozen:
		h.stalled = append(h.stalled, func() { e.drain(0) })
	default:
		held := e.held
		e.held = nil
		for _, message := range held {
			if !e.closed {
				e.hand(message)
			}
		}
	}
}

func (e *end) hand(message wire.Message) {
	h := e.host
	e.show("from", message)
	if h.wake(); message == nil {
		e.fail()
	} else {
		h.process.receive(e, message)
	}
	h.arm()
}

// cut says whether a fault loses what one host sends to another.
type cut func(from, to *host) bool

func (w *world) blocked(from, to *host) bool {
	for _, lost := range w.cuts {
		if from != to && (*lost)(from, to) {
			return true
		}
	}
	return false
}

// reset ends a link at both ends, and tells this end's process too.
func (e *end) reset() {
	e.Send(nil)
	e.fail()
}

// show prints a frame of the watched node.
func (e *end) show(direction string, message wire.Message) {
	const longest = 200
	h := e.host
	if !h.watched {
		return
	}
	text := fmt.Sprintf("%T %v", message, message)
	switch m := message.(type) {
	case nil:
		text = "hang-up"
	case *wire.Run:
		text = fmt.Sprintf("*wire.Run %s after %d, %d bytes", m.Channel, m.After, len(m.Records))
	case *wire.Send:
		text = fmt.Sprintf("*wire.Send %s key %s, attempt %d, behind %q", m.Content.Channel, m.Content.Key, m.Attempt, m.Content.Behind.GetKey())
	}
	h.world.narrate(h.region.now, "%s %s %s: %s", h.name, direction, e.far.host.name, text[:min(len(text), longest)])
}

// narrate prints a line if any node is watched.
func (w *world) narrate(at time.Duration, format string, args ...any) {
	if len(w.Watch) > 0 {
		fmt.Fprintf(w.Frames, "%.3f %s\n", at.Seconds(), fmt.Sprintf(format, args...))
	}
}
