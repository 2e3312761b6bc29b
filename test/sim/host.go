package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// process is a peer or a bridge, as its host runs it.
type process interface {
	receive(from *end, message wire.Message)
	linkDown(lost *end)
	tick()
	// settle follows every event, and returns the cores' deadline.
	settle() time.Duration
}

// host is a machine with one process, which can be killed, frozen and started again.
type host struct {
	world   *world
	region  *region
	machine *machine
	name    string
	key     identity.Key
	address netip.AddrPort
	// hidden hosts drop inbound connections, like one behind a NAT.
	hidden   bool
	isBridge bool
	watched  bool
	// A peer has a door, and a bridge a scheduler.
	door      door
	scheduler *scheduler

	// process is nil while the host is down, and life counts its starts.
	process process
	life    int
	started time.Duration
	frozen  bool
	// stalled is what waits for the thaw.
	stalled []func()

	ends            ordered.Map[wire.LinkID, *end]
	lastLink        wire.LinkID
	armedAt, wokeAt time.Duration
	// dueAt is when a timer that has rung gets its turn at the processor. It keeps that place.
	dueAt time.Duration
}

func (w *world) place(h *host, name string) {
	number := len(w.hosts) + 1
	*h = host{world: w, region: w.regions[number%len(w.regions)], name: name, watched: slices.Contains(w.Watch, name)}
	h.address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(number >> 16), byte(number >> 8), byte(number)}), listenPort)
	// The number keeps the bridges' short names apart.
	binary.BigEndian.PutUint32(h.key[:], uint32(number))
	binary.BigEndian.PutUint64(h.key[4:], w.random.Uint64())
	w.hosts[h.address.String()] = h
}

// clock is the cores' time, which begins again with each start.
func (h *host) clock() time.Duration { return h.region.now - h.started }

func (h *host) newRandom() *rand.Rand { return rand.New(rand.NewPCG(h.region.random.Uint64(), 0)) }

func (h *host) running() bool { return h.process != nil && !h.frozen }

func (h *host) boot(p process) {
	h.process, h.started, h.armedAt, h.dueAt = p, h.region.now-time.Microsecond, wire.Never, -1
	if h.life++; h.isBridge {
		h.scheduler = newScheduler(h)
	}
}

func (h *host) kill() {
	for e := range h.ends.All {
		if e.flow != nil {
			e.flow.queued = nil
		}
		h.Close(e.id, nil)
	}
	h.process = nil
	h.thaw()
}

// thaw runs what is overdue in any order, as a real process's goroutines do.
func (h *host) thaw() {
	stalled := h.stalled
	h.frozen, h.stalled = false, nil
	for _, task := range stalled {
		h.region.post(event{at: h.region.now + time.Duration(h.region.random.Int64N(int64(step))), host: h, task: task})
	}
}

// run runs a task in the present process, once that is not frozen.
func (h *host) run(life int, task func()) {
	switch {
	case h.process == nil || h.life != life:
	case h.frozen:
		h.stalled = append(h.stalled, func() { h.run(life, task) })
	default:
		task()
		h.arm()
	}
}

func (h *host) after(wait time.Duration, task func()) {
	life := h.life
	h.region.timers.add(event{at: h.region.now + wait, host: h, task: func() { h.run(life, task) }})
}

func (h *host) arm() {
	if h.process == nil {
		return
	}
	if due := h.process.settle(); due != wire.Never && h.started+due < h.armedAt && h.armedAt != h.dueAt {
		h.armedAt = max(h.started+due, h.region.now)
		h.region.timers.add(event{at: h.armedAt, host: h})
	}
}

func (h *host) ring() {
	// A peer's timers wait behind its readers, as in the hub.
	if busy := h.machine.cpu.busyUntil; !h.isBridge && busy > h.region.now && h.dueAt != h.region.now {
		h.armedAt, h.dueAt = busy, busy
		h.region.timers.add(event{at: busy, host: h})
		return
	}
	h.armedAt = wire.Never
	h.run(h.life, func() {
		if h.process.settle() > h.clock() {
			return
		}
		h.wake()
		h.charge(timerWork)
		// A tick may make its own next step due at once, but that must come to an end.
		for range maxTicksAtOnce {
			if h.process.tick(); h.process.settle() > h.clock() {
				return
			}
		}
		h.region.violate("%s's deadline stays in the past: a busy loop", h.name)
		h.armedAt = h.region.now + step
		h.region.timers.add(event{at: h.armedAt, host: h})
	})
}

const maxTicksAtOnce = 3

func (h *host) wake() {
	if !h.isBridge && h.wokeAt != h.region.now {
		h.wokeAt = h.region.now
		h.region.count().WakeUps++
	}
}
