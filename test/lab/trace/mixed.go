package trace

import (
	"math"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
)

// mixer draws what a community chat may meet in one run. Its ranges were fixed before any result
// was seen. Change the product when a seed fails, and not these.
type mixer struct {
	*generator
	// drawn names what the seed drew.
	drawn []string
	// cuts are the times of partitions, which must not overlap since a heal ends them all.
	cuts []period
}

// episode is something that a crowd does. Those that take peers away come first, so that the rest
// can leave those peers out.
type episode struct {
	name string
	play func(*mixer)
}

var episodes = []episode{
	{"a partition", (*mixer).cutOffPeers},
	{"a returning crowd", (*mixer).crowdReturns},
	{"lost relays", (*mixer).loseRelays},
	{"churn", (*mixer).churnHeavily},
	{"a joining crowd", (*mixer).crowdJoins},
	{"a reading crowd", (*mixer).crowdReads},
	{"a posting crowd", (*mixer).crowdPosts},
}

func mixed(g *generator) {
	m := &mixer{generator: g}
	g.spec.RateFactor *= m.between(0.8, 1.2)
	g.populate(scaledChannels(g.fullSizeChannels(), g.spec.Peers))
	if reachable := []float64{0.4, 0.4, 0.2, 0.1}[g.random.IntN(4)]; reachable < 1-unreachableShare {
		m.drawn = append(m.drawn, "few relays")
		for i := range g.trace.Peers {
			g.trace.Peers[i].Reachable = g.random.Float64() < reachable
		}
	}
	m.failBridgesInTurn()
	chosen := g.random.Perm(len(episodes))[:1+g.random.IntN(4)]
	slices.Sort(chosen)
	for _, index := range chosen {
		m.drawn = append(m.drawn, episodes[index].name)
		episodes[index].play(m)
	}
	g.chat()
	if g.random.Float64() < 0.4 {
		m.drawn = append(m.drawn, "large payloads")
		m.enlargePayloads(m.between(0.001, 0.005))
	}
	g.trace.Network.Name += ": " + strings.Join(m.drawn, ", ")
}

func (m *mixer) between(low, high float64) float64 { return low + (high-low)*m.random.Float64() }

func (m *mixer) seconds(low, high float64) int64 { return int64(1000 * m.between(low, high)) }

// when draws a period that leaves the first and the last tenth of the run alone.
func (m *mixer) when(shortestS, longestS float64) period {
	length := min(m.seconds(shortestS, longestS), m.at(0.8))
	from := m.at(0.1) + m.random.Int64N(m.at(0.8)-length+1)
	return period{from, from + length}
}

func (m *mixer) within(during period) int64 {
	return during.fromMS + m.random.Int64N(during.toMS-during.fromMS+1)
}

func (m *mixer) share(ms int64) float64 { return float64(ms) / float64(m.at(1)) }

// crowd draws a share of all peers, less those that are away at some time of a period.
func (m *mixer) crowd(low, high float64, during period) []int {
	return m.present(m.sample(numbered(0, m.spec.Peers), m.between(low, high)), during)
}

func (m *mixer) present(peers []int, during period) []int {
	return slices.DeleteFunc(peers, func(peer int) bool { return m.isAway(peer, during) })
}

// failBridgesInTurn leaves each victim 8 to 20 s to recover before the next fault.
func (m *mixer) failBridgesInTurn() {
	for at := m.at(0.1) + m.seconds(0, 10); ; {
		fault := period{at, at + m.seconds(2, 12)}
		if fault.toMS > m.at(0.9) {
			return
		}
		m.failBridge(fault)
		at = fault.toMS + m.seconds(8, 20)
	}
}

func (m *mixer) failBridge(during period) {
	hit, lift := Event{BridgeOf: TownSquare}, Event{Op: OpStart, LastBridges: true}
	if m.random.IntN(2) == 0 {
		hit = Event{Bridges: []int{m.random.IntN(m.spec.Bridges)}}
	}
	var name string
	switch m.random.IntN(6) {
	case 0:
		name, hit.Op, lift.Disk = "killed", OpKill, DiskKept
	case 1:
		name, hit.Op, lift.Disk = "wiped", OpKill, DiskEmpty
	case 2:
		name, hit.Op, lift.Disk = "rolled back", OpSnapshot, DiskOld
		m.add(m.share(during.fromMS), hit)
		hit, during.fromMS = Event{Op: OpKill, LastBridges: true}, (during.fromMS+during.toMS)/2
	case 3:
		name, hit.Op, lift.Op = "frozen", OpPause, OpResume
	case 4:
		name, hit.Op, lift = "cut off", OpPartition, Event{Op: OpHeal}
	default:
		name, hit.Op, lift = "cut off with peers", OpPartition, Event{Op: OpHeal}
		hit.Peers = m.crowd(0.05, 0.2, during)
		m.markPostingAway(hit.Peers, during)
	}
	if hit.Op == OpPartition {
		m.cuts = append(m.cuts, during)
	}
	if len(hit.Peers) == 0 {
		hit.Peers = nil
	}
	m.drawn = append(m.drawn, "a bridge "+name)
	m.add(m.share(during.fromMS), hit)
	m.add(m.share(during.toMS), lift)
}

func (m *mixer) cutOffPeers() {
	for range 20 {
		during := m.when(5, 20)
		if peers := m.crowd(0.05, 0.2, during); len(peers) > 0 && !slices.ContainsFunc(m.cuts, during.overlaps) {
			m.markPostingAway(peers, during)
			m.add(m.share(during.fromMS), Event{Op: OpPartition, Peers: peers})
			m.add(m.share(during.toMS), Event{Op: OpHeal})
			return
		}
	}
	m.drawn = m.drawn[:len(m.drawn)-1]
}

func (m *mixer) crowdReturns() {
	during := m.when(3, 20)
	m.takeAwayPosting(m.crowd(0.05, 0.2, during), m.share(during.fromMS), m.share(during.toMS))
}

func (m *mixer) loseRelays() {
	during, leave, comeBack := m.when(3, 15), OpOffline, OpOnline
	if m.random.IntN(2) == 0 {
		leave, comeBack = OpPause, OpResume
	}
	m.takeAway(m.present(m.relays(m.between(0.1, 0.3)), during), leave, comeBack, m.share(during.fromMS), m.share(during.toMS))
}

// churnHeavily has 0.2 to 1% of the peers drop out each second, for 1 to 5 s.
func (m *mixer) churnHeavily() {
	during := m.when(10, 30)
	for range m.round(m.between(0.002, 0.01) * float64(m.spec.Peers) * float64(during.toMS-during.fromMS) / 1000) {
		from := m.within(during)
		away := period{from, min(from+m.seconds(1, 5), m.at(1))}
		m.takeAway(m.present([]int{m.random.IntN(m.spec.Peers)}, away), OpOffline, OpOnline, m.share(away.fromMS), m.share(away.toMS))
	}
}

func (m *mixer) largeChannel() *channel { return &m.channels[m.zipf(min(len(m.channels), 10))] }

// act adds what a peer does, unless it is away then. Churn leaves that peer alone.
func (m *mixer) act(event Event) {
	if !m.isAway(event.Peer, period{event.AtMS, event.AtMS}) {
		m.faulted[event.Peer] = true
		m.trace.Events = append(m.trace.Events, event)
	}
}

func (m *mixer) crowdJoins() {
	during, channel, stay := m.when(0, 3), m.largeChannel().name, m.seconds(10, 60)
	for _, peer := range m.crowd(0.02, 0.15, during) {
		if at := m.within(during); !slices.Contains(m.trace.Peers[peer].Channels, channel) {
			if m.act(Event{AtMS: at, Op: OpJoin, Peer: peer, Channel: channel}); at+stay < m.at(1) {
				m.act(Event{AtMS: at + stay, Op: OpLeave, Peer: peer, Channel: channel})
			}
		}
	}
}

func (m *mixer) crowdReads() {
	during, back := m.when(0, 3), m.seconds(5, 60)
	for _, peer := range m.crowd(0.05, 0.3, during) {
		if at, channels := m.within(during), m.trace.Peers[peer].Channels; len(channels) > 0 {
			m.act(Event{AtMS: at, Op: OpHistory, Peer: peer, Channel: channels[m.random.IntN(len(channels))], FromMS: new(at - back)})
		}
	}
}

// crowdPosts has a large channel talk two to four times as much as usual, for a few seconds.
func (m *mixer) crowdPosts() {
	during, in := m.when(1, 5), m.largeChannel()
	for range m.round(m.between(1, 3) * in.rate * float64(during.toMS-during.fromMS) / 1000) {
		m.act(Event{AtMS: m.within(during), Op: OpSend, Peer: in.members[m.random.IntN(len(in.members))], Channel: in.name, Bytes: m.payloadBytes()})
	}
}

// enlargePayloads gives a share of the posts 16 to 128 KiB.
func (m *mixer) enlargePayloads(share float64) {
	for i := range m.trace.Events {
		if event := &m.trace.Events[i]; event.Op == OpSend && m.random.Float64() < share {
			event.Bytes = int(chain.MaxPayloadBytes / math.Pow(8, m.random.Float64()))
		}
	}
}
