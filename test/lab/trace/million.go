package trace

import "math"

// The million's faults, in seconds before the end of the run.
const (
	leaderKilled = 70
	stormLeaves  = 44
	stormReturns = 24
	// shortestMillion leaves 10 s of calm. A shorter run squeezes its faults.
	shortestMillion = 80
)

// beforeEnd returns the share of the run at which some seconds are left. A run that is shorter than
// the script's own length is the script in small.
func (g *generator) beforeEnd(seconds, length float64) float64 {
	return 1 - seconds/max(g.spec.Duration.Seconds(), length)
}

// killThenFreeze kills the town square's leader for 6 s, and 14 s after the kill freezes whichever
// bridge leads then, for as long.
func (g *generator) killThenFreeze(secondsLeft, length float64) {
	at := func(seconds float64) float64 { return g.beforeEnd(secondsLeft-seconds, length) }
	g.killBridge(at(0), at(6), DiskKept)
	g.freezeBridge(at(14), at(20))
}

func millionFaults(g *generator) {
	g.killThenFreeze(leaderKilled, shortestMillion)
	g.takeAwayPosting(g.sample(numbered(0, g.spec.Peers), 0.2),
		g.beforeEnd(stormLeaves, shortestMillion), g.beforeEnd(stormReturns, shortestMillion))
}

func millionFrozenInStorm(g *generator) {
	millionFaults(g)
	g.freezeBridge(g.beforeEnd(stormReturns-3, shortestMillion), g.beforeEnd(stormReturns-9, shortestMillion))
}

func fifthCutOff(g *generator) {
	const length = 50
	g.add(g.beforeEnd(40, length), Event{Op: OpPartition, Peers: g.lastFifth()})
	g.add(g.beforeEnd(20, length), Event{Op: OpHeal})
}

// lastFifth returns the highest peer numbers, rounded to whole hosts if the spec counts those.
func (g *generator) lastFifth() []int {
	peers, hosts := g.spec.Peers, g.spec.PeerHosts
	if hosts == 0 {
		return numbered(peers*4/5, peers)
	}
	return numbered(min(int(math.Round(0.8*float64(hosts)))*g.spec.peersPerHost(), peers), peers)
}

func shardFaults(g *generator) {
	g.populate(sampledChannels(g.random, g.fullSizeChannels(), g.spec.Peers))
	g.killThenFreeze(35, 45)
	g.chat()
}
