package sim

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/lab/trace"
)

// work is what something costs a machine.
type work struct{ packets, cpuUS int }

// Costs as measured on real processes. A write is one packet to its reader, and its acknowledgment
// one to its writer. Only their ratios matter, since a budget follows what steady load takes.
var (
	writeWork     = work{1, 10}
	wakeWork      = work{1, 20}
	frameWork     = work{0, 8}
	timerWork     = work{0, 10}
	signatureWork = work{0, 22}
	hangUpWork    = work{1, 10}
	handshakeWork = work{6, 250}
	// joinWork is a bridge's check of a newcomer's grant, and its pass.
	joinWork = work{0, 500}
)

func workOf(message wire.Message) work {
	const packetBytes, bytesPerUS = 60_000, 1_000
	switch m := message.(type) {
	case nil:
		return hangUpWork
	case *wire.Run:
		return work{len(m.Records) / packetBytes, frameWork.cpuUS + len(m.Records)/bytesPerUS}
	}
	return frameWork
}

// budget serves one kind of work in order. It is free, and only counts, until a unit has a cost.
type budget struct {
	used      int
	perUnit   float64
	busyUntil time.Duration
}

func (b *budget) spend(now time.Duration, units int) {
	if b.used += units; b.perUnit > 0 {
		b.busyUntil = max(b.busyUntil, now) + time.Duration(float64(units)*b.perUnit)
	}
}

// machine is what some hosts of one region share. A bridge has one to itself.
type machine struct {
	packets, cpu budget
	hosts        int
	// packetQueue is how far it was lately behind with its packets. Other regions may read it.
	packetQueue time.Duration
}

// queue returns how far the machine is behind with its work.
func (m *machine) queue(now time.Duration) time.Duration {
	return max(m.packets.busyUntil, m.cpu.busyUntil, now) - now
}

// Load says how tight the machines' budgets are. Each share is of the budget, in steady load.
type Load struct {
	PeersPerMachine int
	// One in WeakEvery of the peers' machines is weak.
	Peers, Weak, Bridges float64
	WeakEvery            int
	// PacketsOnly leaves processor time free.
	PacketsOnly bool
}

// machineFor returns the machine of the next peer in a region.
func (r *region) machineFor(load Load) *machine {
	if len(r.machines) == 0 || r.machines[len(r.machines)-1].hosts == load.PeersPerMachine {
		r.machines = append(r.machines, &machine{})
	}
	return r.machines[len(r.machines)-1]
}

// limitBudgets watches what steady load takes between two times, and from then on gives each
// machine only so much more. So a cheaper product is tested just as hard. No machine gets less than
// the mean of its kind needs, and all get more if that time was quieter than the rest.
func (w *world) limitBudgets(traffic *trace.Trace, from, until time.Duration) {
	load, watched := w.scenario.load, float64(until-from)/max(w.demand(traffic, w.Warmup, w.Warmup+w.Duration)/w.demand(traffic, from, until), 1)
	limit := func(machines []*machine, busy func(index int) float64) {
		var packets, cpu, hosts float64
		for _, m := range machines {
			packets, cpu, hosts = packets+float64(m.packets.used), cpu+float64(m.cpu.used), hosts+float64(m.hosts)
		}
		for i, m := range machines {
			share := float64(m.hosts) / hosts
			if m.packets.perUnit = busy(i) * watched / max(share*packets, float64(m.packets.used)); !load.PacketsOnly {
				m.cpu.perUnit = busy(i) * watched / max(share*cpu, float64(m.cpu.used))
			}
		}
	}
	w.at(from, func() {
		for _, h := range w.hosts {
			h.machine.packets.used, h.machine.cpu.used = 0, 0
		}
	})
	w.at(until, func() {
		ofPeers, ofBridges := w.machines()
		w.every(10*step, func() {
			for _, m := range ofPeers {
				m.packetQueue = max(m.packets.busyUntil-w.now, 0)
			}
		})
		limit(ofBridges, func(int) float64 { return load.Bridges })
		limit(ofPeers, func(index int) float64 {
			if load.WeakEvery > 0 && index%load.WeakEvery == 0 {
				return load.Weak
			}
			return load.Peers
		})
	})
}

// demand returns the deliveries a second that the trace asks for between two times.
func (w *world) demand(traffic *trace.Trace, from, until time.Duration) (deliveries float64) {
	members := map[string]float64{}
	for _, described := range traffic.Peers {
		for _, name := range described.Channels {
			members[name]++
		}
	}
	for _, e := range traffic.Events {
		if at := w.timeOf(e.AtMS); e.Op == trace.OpSend && at >= from && at < until {
			deliveries += members[e.Channel]
		}
	}
	return max(deliveries, 1) / (until - from).Seconds()
}

func (w *world) machines() (ofPeers, ofBridges []*machine) {
	for _, r := range w.regions {
		ofPeers = append(ofPeers, r.machines...)
	}
	for _, b := range w.bridges {
		ofBridges = append(ofBridges, b.machine)
	}
	return ofPeers, ofBridges
}

// noteQueues notes how far the fullest machines are behind.
func (w *world) noteQueues() {
	longest := func(machines []*machine) (wait time.Duration) {
		for _, m := range machines {
			wait = max(wait, m.queue(w.now))
		}
		return wait
	}
	ofPeers, ofBridges := w.machines()
	count := w.regions[0].count()
	count.PeersQueue, count.BridgesQueue = longest(ofPeers), longest(ofBridges)
}

// charge adds work to a host's machine, and returns when that is through.
func (h *host) charge(cost work) time.Duration {
	m, now := h.machine, h.region.now
	m.packets.spend(now, cost.packets)
	m.cpu.spend(now, cost.cpuUS)
	return max(now, m.packets.busyUntil, m.cpu.busyUntil)
}

// enter takes a frame through its reader's budgets. Those of one write come out together.
func (e *end) enter(event event) {
	h, r := e.host, e.host.region
	if e.enteredAt != r.now {
		// Other bridges do not wait behind a bridge's peers for the hub, but their packets do.
		if e.enteredAt, e.throughAt = r.now, h.charge(wakeWork); h.isBridge && e.far.host.isBridge {
			e.throughAt = max(r.now, h.machine.packets.busyUntil)
		}
	}
	if h.charge(workOf(event.message)); e.throughAt == r.now {
		e.arrive(event.message)
		return
	}
	event.at, event.task = e.throughAt, func() { e.arrive(event.message) }
	r.frames.add(event)
}
