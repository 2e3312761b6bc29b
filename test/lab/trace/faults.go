package trace

import (
	"cmp"
	"slices"
	"time"
)

// A single fault begins after a third of the run and ends after two thirds.
const faultBegins, faultEnds = 1.0 / 3, 2.0 / 3

func bridgeKilled(g *generator) { g.killBridge(faultBegins, faultEnds, DiskKept) }

func bridgeFrozen(g *generator) { g.freezeBridge(faultBegins, faultEnds) }

func bridgeCutOff(g *generator) {
	g.add(faultBegins, Event{Op: OpPartition, BridgeOf: TownSquare})
	g.add(faultEnds, Event{Op: OpHeal})
}

func relaysVanish(g *generator) {
	g.takeAway(g.relays(0.3), OpOffline, OpOnline, faultBegins, faultEnds)
}

func relaysFrozen(g *generator) { g.takeAway(g.relays(0.3), OpPause, OpResume, faultBegins, faultEnds) }

func heavyChurn(g *generator) {
	seconds := g.spec.Duration.Seconds()
	for range g.round(0.01 * float64(g.spec.Peers) * seconds) {
		peer, begins := g.random.IntN(g.spec.Peers), g.random.Float64()
		ends := min(begins+(1+4*g.random.Float64())/seconds, 1)
		switch {
		case g.isAway(peer, period{g.at(begins), g.at(ends)}):
		case g.random.IntN(2) == 0:
			g.takeAway([]int{peer}, OpOffline, OpOnline, begins, ends)
		default:
			g.takeAway([]int{peer}, OpPause, OpResume, begins, ends)
		}
	}
}

func standIn(g *generator) {
	g.killBridge(0.2, 0.3, DiskKept)
	g.freezeBridge(0.45, 0.55)
	g.add(0.65, Event{Op: OpPartition, Peers: g.lastFifth()})
	g.add(0.8, Event{Op: OpHeal})
}

func storm(g *generator) {
	crowd := g.sample(numbered(0, g.spec.Peers), 0.2)
	g.missTraffic(crowd, 10*time.Minute, 1)
	g.returnAt(0.1, crowd)
}

func twoDayPhones(g *generator) {
	const dailyMeanOverPeak = 1.0 / 3
	received := make([]float64, g.spec.Peers)
	for _, joined := range g.channels {
		for _, member := range joined.members {
			received[member] += joined.rate
		}
	}
	quieter := func(a, b int) int { return cmp.Compare(received[a], received[b]) }
	byTraffic := numbered(0, g.spec.Peers)
	slices.SortStableFunc(byTraffic, quieter)
	phones := []int{byTraffic[len(byTraffic)/10], byTraffic[len(byTraffic)/2], slices.MinFunc(g.channels[0].members, quieter)}
	slices.Sort(phones)
	phones = slices.Compact(phones)
	g.missTraffic(phones, 48*time.Hour, dailyMeanOverPeak)
	g.returnAt(0.1, phones)
}

// everyOp has one bridge fault at a time, with room to recover between them.
func everyOp(g *generator) {
	order := g.random.Perm(g.spec.Peers)
	twentieth := func(n int) []int { return slices.Sorted(slices.Values(order[n*len(order)/20 : (n+1)*len(order)/20])) }
	g.addBacklog(TownSquare, 500)
	g.trace.Audiences = []Audience{{TownSquare, len(g.channels[0].members)}}
	g.returnAt(0.15, twentieth(0))
	g.takeAway(twentieth(1), OpOffline, OpOnline, 0.2, 0.35)
	g.takeAway(twentieth(2), OpPause, OpResume, 0.4, 0.5)

	visitor, poster := order[len(order)-1], order[len(order)/2]
	g.faulted[visitor], g.faulted[poster] = true, true
	const lobby = "lobby"
	g.add(0.05, Event{Op: OpJoin, Peer: visitor, Channel: lobby})
	for step := range 20 {
		g.add(float64(step)/20, Event{Op: OpSend, Peer: poster, Channel: lobby, Bytes: meanPayloadBytes, NoRetry: step == 0})
	}
	g.add(0.62, Event{Op: OpLeave, Peer: visitor, Channel: lobby})
	g.add(0.25, Event{Op: OpHistory, Peer: visitor, Channel: TownSquare})
	g.add(0.6, Event{Op: OpHistory, Peer: visitor, Channel: TownSquare, FromMS: new(g.at(0.1)), ToMS: new(g.at(0.5))})
	g.add(0.97, Event{Op: OpHistory, Peer: visitor, Channel: lobby, FromMS: new(g.at(0))})

	g.add(0.05, Event{Op: OpSnapshot, Bridges: []int{1}})
	g.killBridge(0.1, 0.15, DiskKept)
	g.add(0.28, Event{Op: OpKill, Bridges: []int{1}})
	g.add(0.33, Event{Op: OpStart, Bridges: []int{1}, Disk: DiskOld})
	g.killBridge(0.46, 0.51, DiskEmpty)
	g.freezeBridge(0.66, 0.73)
	g.add(0.82, Event{Op: OpPartition, Bridges: []int{0}, Peers: twentieth(3)})
	g.add(0.92, Event{Op: OpHeal})
}

func (g *generator) killBridge(begins, ends float64, disk Disk) {
	g.add(begins, Event{Op: OpKill, BridgeOf: TownSquare})
	g.add(ends, Event{Op: OpStart, LastBridges: true, Disk: disk})
}

func (g *generator) freezeBridge(begins, ends float64) {
	g.add(begins, Event{Op: OpPause, BridgeOf: TownSquare})
	g.add(ends, Event{Op: OpResume, LastBridges: true})
}

func (g *generator) takeAway(peers []int, leave, comeBack Op, begins, ends float64) {
	if len(peers) == 0 {
		return
	}
	g.markAway(peers, period{g.at(begins), g.at(ends)})
	g.add(begins, Event{Op: leave, Peers: peers})
	g.add(ends, Event{Op: comeBack, Peers: peers})
}

// takeAwayPosting takes peers offline that go on posting, and so come back with those posts queued.
func (g *generator) takeAwayPosting(peers []int, begins, ends float64) {
	if len(peers) > 0 {
		g.markPostingAway(peers, period{g.at(begins), g.at(ends)})
		g.add(begins, Event{Op: OpOffline, Peers: peers})
		g.add(ends, Event{Op: OpOnline, Peers: peers})
	}
}

// returnAt makes peers start offline and come back together.
func (g *generator) returnAt(share float64, peers []int) {
	if len(peers) == 0 {
		return
	}
	for _, peer := range peers {
		g.trace.Peers[peer].Offline = true
	}
	g.markAway(peers, period{0, g.at(share)})
	g.add(share, Event{Op: OpOnline, Peers: peers})
}

// missTraffic adds, as backlog, what the peers' channels post in a time, at a share of the peak rate.
func (g *generator) missTraffic(peers []int, away time.Duration, shareOfPeak float64) {
	missed := map[string]bool{}
	for _, peer := range peers {
		for _, name := range g.trace.Peers[peer].Channels {
			missed[name] = true
		}
	}
	for _, candidate := range g.channels {
		if missed[candidate.name] {
			g.addBacklog(candidate.name, g.round(candidate.rate*shareOfPeak*away.Seconds()))
		}
	}
}

func (g *generator) addBacklog(channel string, messages int) {
	if messages > 0 {
		g.trace.Backlog = append(g.trace.Backlog, Backlog{Channel: channel, Messages: messages, Bytes: meanPayloadBytes})
	}
}

// relays returns a share of the peers that can relay: the reachable ones.
func (g *generator) relays(share float64) []int {
	reachable := slices.DeleteFunc(numbered(0, g.spec.Peers), func(peer int) bool { return !g.trace.Peers[peer].Reachable })
	return g.sample(reachable, share)
}

// sample shuffles peers and returns a share of them, in order.
func (g *generator) sample(peers []int, share float64) []int {
	g.random.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	return slices.Sorted(slices.Values(peers[:int(share*float64(len(peers)))]))
}

func numbered(from, to int) []int {
	numbers := make([]int, to-from)
	for i := range numbers {
		numbers[i] = from + i
	}
	return numbers
}
