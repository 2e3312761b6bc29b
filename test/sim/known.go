package sim

import (
	"slices"
	"time"

	"github.com/shardline/shardline/test/lab/trace"
)

// fullBridges holds in calm, and leaves two of three bridges next to nothing to spare.
var fullBridges = Load{PeersPerMachine: 100, Peers: 0.3, Bridges: 0.65, PacketsOnly: true}

// openBugs are scenarios that break a promise in some settings, and their controls. Run plays them, and known_test.go has those settings.
var openBugs = []Scenario{
	{Name: "full-bridges", target: promise, load: fullBridges, script: func(*world) {}},
	{Name: "full-bridge-killed", target: promise, load: fullBridges, script: single("", promise, killBridge).script},
	{Name: "starved-peers-timed", target: promise, load: smallMachines, script: func(w *world) { starveMachine(w, false) }},
	{Name: "bridges-split", target: promise, script: single("", promise, splitBridges).script},
	{Name: "leader-jammed", target: promise, script: jamTrunks(true)},
	{Name: "follower-jammed", target: promise, script: jamTrunks(false)},
	{Name: "both-paths-broken", target: promise, script: single("", promise, breakTwoPaths).script},
	{Name: "crowd-blinks", target: promise, strict: true, load: tightMachines, script: func(w *world) {
		w.inflict(upon(0.8, false, killPeer), w.Warmup+w.Duration/4, time.Second)
	}},
}

// breakTwoPaths cuts some peers off from two of the victim's shard's three seats.
func breakTwoPaths(w *world) func() {
	seats := w.channel(trace.TownSquare).home.Seats
	lost := map[*host]bool{&w.named[seats[0]].host: true, &w.named[seats[1]].host: true}
	return w.sever(func(from, to *host) bool { return lost[from] && somePeers(to) || lost[to] && somePeers(from) })
}

const longestJam = 6 * time.Second

// jam is a queue on the way from all bridges to one. It grows by a second each second, up to longestJam.
type jam struct {
	at    *host
	since time.Duration
}

// jamTrunks jams the victim, or another seat of its shard.
func jamTrunks(leader bool) func(*world) {
	begin := func(w *world) func() {
		seats := w.channel(trace.TownSquare).home.Seats[:]
		seat := slices.IndexFunc(seats, func(name string) bool { return (name == w.victim().name) == leader })
		w.jam = jam{&w.named[seats[seat]].host, w.now}
		return func() { w.jam = jam{} }
	}
	return func(w *world) { w.inflict(begin, w.Warmup+4*time.Second+w.between(0, time.Second), 2*longestJam) }
}

// splitBridges cuts the victim and the bridge that has no seat in its shard off from the other bridges.
func splitBridges(w *world) func() {
	side := map[*host]bool{&w.victim().host: true}
	for _, b := range w.bridges {
		if !w.current().HasSeat(b.name, w.channel(trace.TownSquare).home.shard) {
			side[&b.host] = true
		}
	}
	return w.sever(func(from, to *host) bool { return from.isBridge && to.isBridge && side[from] != side[to] })
}
