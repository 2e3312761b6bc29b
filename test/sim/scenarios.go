package sim

import "time"

// The longest waits that are allowed. The promise holds at any round trip; the rest are targets
// for a fast network.
const (
	promise       = 5 * time.Second
	calmTarget    = time.Second
	killedTarget  = 1500 * time.Millisecond
	silentTarget  = 2500 * time.Millisecond
	relaysTarget  = 3 * time.Second
	stormTarget   = 2 * time.Second
	fastRoundTrip = 10 * time.Millisecond
)

// Scenario is what happens to the network while Commonhall's traffic plays.
type Scenario struct {
	Name string
	// LeastPeers is the smallest network in which it is known to hold.
	LeastPeers int
	// target bounds the slowest live delivery. Zero leaves only safety and eventual delivery.
	target time.Duration
	script func(*world)
	// calm is whether nothing fails, so that nothing should be repaired or fail over.
	calm bool

	// mayRefuse is whether a post of a sender that was in touch may end refused or unknown.
	mayRefuse bool
	// strict is whether every post must be on time after its sender's or reader's return too.
	strict bool
	load   Load

	wholePayloads bool
	trace         string
	churn         bool
	returnSpread  time.Duration
	// fault is set if the script is this one fault.
	fault fault
}

var (
	// busyMachines leaves bridges the slack that they are sized for, since two seats must carry the third's members.
	busyMachines  = Load{PeersPerMachine: 100, Peers: 0.7, WeakEvery: 8, Weak: 0.8, Bridges: 0.35}
	smallMachines = Load{PeersPerMachine: 40, Peers: 0.5, Bridges: 0.35}
	tightMachines = Load{PeersPerMachine: 100, Peers: 0.7, Bridges: 0.7}
	// sharedLink puts all of a region's peers behind a link that passes about a third more than they need.
	sharedLink = Load{Peers: 13.0 / 17, PacketsOnly: true}
)

// Scenarios are all that Run can play.
var Scenarios = withChaos([]Scenario{
	{Name: "calm", target: calmTarget, calm: true, script: func(*world) {}},
	{Name: "steady", target: calmTarget, churn: true, script: func(*world) {}},
	{Name: "churn", target: relaysTarget, script: heavyChurn},
	{Name: "overload-stutter", target: promise, mayRefuse: true, script: func(w *world) { w.inflict(stutter, w.Warmup, w.Duration/2) }},
	{Name: "places-taken", target: relaysTarget, script: takePlaces},
	{Name: "mixed", target: promise, strict: true, trace: "mixed", churn: true, wholePayloads: true, load: busyMachines, script: func(*world) {}},
	{Name: "starved-peers", target: relaysTarget, load: smallMachines, script: func(w *world) { starveMachine(w, true) }},
	// Without the scheduler this collapses (journal/scheduler.md).
	{Name: "crowded-door", LeastPeers: 600, mayRefuse: true, target: promise, load: tightMachines, script: single("", promise, upon(0.6, false, killPeer)).script},
	{Name: "storm", target: stormTarget, trace: "storm", churn: true, script: func(*world) {}},
	{Name: "storm-minute", target: stormTarget, trace: "storm", churn: true, returnSpread: time.Minute, script: func(*world) {}},

	single("bridge-killed", killedTarget, killBridge),
	single("bridge-drained", killedTarget, drainBridge),
	single("bridge-frozen", silentTarget, freezeBridge),
	single("bridge-power-cut", silentTarget, powerCut),
	single("bridge-cut-off", silentTarget, cutBridge(true, true, everyone)),
	single("bridge-mute", silentTarget, cutBridge(true, false, everyone)),
	single("bridge-deaf", silentTarget, cutBridge(false, true, everyone)),
	single("bridge-cut-from-bridges", silentTarget, cutBridge(true, true, otherBridges)),
	single("bridge-cut-from-some", silentTarget, cutBridge(true, true, someBridges)),
	single("bridge-cut-from-peers", silentTarget, cutBridge(true, true, onlyPeers)),
	single("bridge-deaf-to-peers", promise, cutBridge(false, true, onlyPeers)),
	single("bridge-slow-disk", silentTarget, slowDisk),
	single("bridge-replaced", silentTarget, replaceBridge),
	single("elections", killedTarget, elections),
	single("epoch-forced", promise, forceEpoch),
	refusing(single("overload", calmTarget, overload)),

	single("relays-killed", relaysTarget, upon(0.3, true, killPeer)),
	single("relays-frozen", relaysTarget, upon(0.3, true, freezePeer)),
	single("relays-hidden", calmTarget, upon(0.3, true, hidePeer)),
	single("relays-withhold", relaysTarget, upon(0.3, true, corrupt(withhold))),
	single("relays-boast", relaysTarget, upon(0.3, true, corrupt(boast))),
	single("relays-lie", relaysTarget, upon(0.3, true, corrupt(lies...))),
	single("partition", relaysTarget, partition),
	single("mesh-split", relaysTarget, splitMesh),
	single("lossy-links", promise, lossyLinks),
	single("broken-links", promise, breakLinks),

	// Neither the other seats nor the meshes feel this cut, so each peer has only its own timer.
	{Name: "paths-broken", target: promise, script: single("", promise, cutBridge(true, true, somePeers)).script},

	congested("congested-relays-frozen", upon(0.3, true, freezePeer)),
	congested("congested-relays-withhold", upon(0.3, true, corrupt(withhold))),
	congested("congested-bridge-frozen", freezeBridge),
})

// single begins a fault a tenth of the way through the posting, and ends it by two fifths.
func single(name string, target time.Duration, begin fault) Scenario {
	return Scenario{Name: name, target: target, fault: begin, script: func(w *world) {
		w.inflict(begin, w.Warmup+w.Duration/10+w.between(0, time.Second), w.between(w.Duration/20, 3*w.Duration/10))
	}}
}

func refusing(s Scenario) Scenario {
	s.mayRefuse = true
	return s
}

// congested is a single fault while the peers share links with little room to spare.
func congested(name string, begin fault) Scenario {
	return Scenario{Name: name, target: promise, load: sharedLink, script: single(name, promise, begin).script}
}

func (w *world) inflict(begin fault, at, lasting time.Duration) {
	w.at(at, func() { w.at(w.now+lasting, begin(w)) })
}

// withChaos adds the scenario in which any of the single faults overlap, from the cold start on.
func withChaos(scenarios []Scenario) []Scenario {
	var faults []fault
	for _, s := range scenarios {
		if s.fault != nil {
			faults = append(faults, s.fault)
		}
	}
	return append(scenarios, Scenario{Name: "chaos", mayRefuse: true, churn: true, script: func(w *world) {
		last := w.Warmup + w.Duration/2
		for at := time.Duration(0); at < last; at += w.between(0, 3*time.Second) {
			w.inflict(faults[w.random.IntN(len(faults))], at, w.between(2*time.Second, max(last-at, 2*time.Second)))
		}
	}})
}

// heavyChurn takes 1% of the peers away each second for a few seconds, half of them silently.
func heavyChurn(w *world) {
	for at := w.Warmup; at < w.Warmup+w.Duration; at += time.Second / 4 {
		w.inflict(upon(0.00125, false, killPeer), at, w.between(time.Second, 5*time.Second))
		w.inflict(upon(0.00125, false, freezePeer), at, w.between(time.Second, 5*time.Second))
	}
}

// starveMachine holds one machine of peers to 60% of what it needs, for half the run. If its own
// peers are excused, only the others' waits are checked.
func starveMachine(w *world, excused bool) {
	const enough = 0.6
	w.inflict(func(*world) func() {
		m, slower := w.peers[0].machine, 1/enough/w.scenario.load.Peers
		m.packets.perUnit, m.cpu.perUnit = m.packets.perUnit*slower, m.cpu.perUnit*slower
		for _, p := range w.peers {
			if excused && p.machine == m {
				p.disturb()
			}
		}
		return func() { m.packets.perUnit, m.cpu.perUnit = m.packets.perUnit/slower, m.cpu.perUnit/slower }
	}, w.Warmup+w.Duration/8, w.Duration/2)
}
