package trace

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
)

const (
	unreachableShare = 0.6
	// reconnectRate is the share of peers that drop and come back each second.
	reconnectRate = 0.001

	meanPayloadBytes = 1024
	minPayloadBytes  = 64
	payloadSigma     = 0.5
	meanBurstPosts   = 3
	meanBurstGapMS   = 400
	// quietBeforeLeavingMS lets a peer's last post be acknowledged before it goes away.
	quietBeforeLeavingMS = 2_000
)

// Generate makes the trace that a spec describes. The same spec gives the same trace.
func Generate(spec Spec) (*Trace, error) {
	scenario, err := spec.resolve()
	if err != nil {
		return nil, err
	}
	g := generator{
		spec:     spec,
		random:   rand.New(rand.NewPCG(uint64(spec.Seed), 0)),
		trace:    Trace{Network: spec.network(), Peers: make([]Peer, spec.Peers)},
		absences: make([][]absence, spec.Peers),
		faulted:  map[int]bool{},
	}
	if g.trace.Network.Share, err = spec.share(); err != nil {
		return nil, err
	}
	scenario.build(&g)
	g.makePhones()
	if spec.ForHost != nil && g.renumbered {
		return nil, fmt.Errorf("scenario %s cannot be made for one host", spec.Scenario)
	}
	if g.posts > maxPosts {
		return nil, fmt.Errorf("the trace would hold %d posts, over the limit of %d: shorten it or lower its rate", g.posts, maxPosts)
	}
	slices.SortStableFunc(g.trace.Events, func(a, b Event) int { return cmp.Compare(a.AtMS, b.AtMS) })
	return &g.trace, nil
}

type period struct{ fromMS, toMS int64 }

func (p period) overlaps(other period) bool { return p.fromMS <= other.toMS && other.fromMS <= p.toMS }

// absence is a period for which a peer is away. If it goes on posting, those posts wait for its return.
type absence struct {
	period
	posting bool
}

type generator struct {
	spec     Spec
	random   *rand.Rand
	trace    Trace
	channels []channel
	absences [][]absence
	// faulted peers are named by the scenario, so churn leaves them alone.
	faulted map[int]bool
	posts   int
	// renumbered is set by a scenario that picks its peers after it has made their lines.
	renumbered bool
}

// at returns the time at which a share of the run has passed.
func (g *generator) at(share float64) int64 {
	return int64(math.Round(share * float64(g.trace.Network.DurationMS)))
}

func (g *generator) add(share float64, event Event) {
	event.AtMS = g.at(share)
	g.trace.Events = append(g.trace.Events, event)
	for _, peer := range event.Peers {
		g.faulted[peer] = true
	}
}

// round rounds up or down at random, so that many small amounts keep their sum.
func (g *generator) round(amount float64) int { return int(amount + g.random.Float64()) }

// zipf draws an index below n, with a weight of about 1/(index+1).
func (g *generator) zipf(n int) int {
	return min(int(math.Pow(float64(n+1), g.random.Float64())), n) - 1
}

// affordPosts returns how many posts to make for an expected number: none once over the limit.
func (g *generator) affordPosts(expected float64) int {
	count := g.round(expected)
	if g.posts += count; g.posts > maxPosts {
		return 0
	}
	return count
}

func (g *generator) fullSizeChannels() []channel {
	channels := fullSizeChannels(g.random, g.spec.Exponent)
	for i := range channels {
		channels[i].rate *= g.spec.RateFactor
	}
	return channels
}

func (g *generator) populate(channels []channel) {
	g.channels = channels
	for peer, joined := range newPopulation(g.random, g.spec.Peers).enrol(channels) {
		names := slices.Grow([]string(nil), len(joined))
		for _, index := range joined {
			names = append(names, channels[index].name)
		}
		g.trace.Peers[peer] = Peer{Channels: names, Reachable: g.random.Float64() >= unreachableShare}
	}
	// Faults that hit relays must know which are left.
	g.makePhones()
}

// markAway keeps peers from posting in a period.
func (g *generator) markAway(peers []int, away period) {
	for _, peer := range peers {
		g.absences[peer] = append(g.absences[peer], absence{period: period{away.fromMS - quietBeforeLeavingMS, away.toMS}})
	}
}

func (g *generator) markPostingAway(peers []int, away period) {
	for _, peer := range peers {
		g.absences[peer] = append(g.absences[peer], absence{away, true})
	}
}

func (g *generator) isAway(peer int, during period) bool {
	return slices.ContainsFunc(g.absences[peer], func(away absence) bool { return away.overlaps(during) })
}

func (g *generator) mayPost(peer int, atMS int64) bool {
	return !slices.ContainsFunc(g.absences[peer], func(away absence) bool { return !away.posting && away.overlaps(period{atMS, atMS}) })
}

// chat adds the churn and the posts of every channel. It comes after a scenario's faults.
func (g *generator) chat() {
	if !g.spec.NoChurn {
		g.churn()
	}
	for i := range g.channels {
		g.talk(&g.channels[i], 1, period{0, g.at(1)}, false)
	}
	if g.spec.JoinShare > 0 {
		g.joinChannels()
	}
}

// joinChannels has peers join one more channel now and then, the larger ones most often.
func (g *generator) joinChannels() {
	for range g.round(g.spec.JoinShare * float64(g.spec.Peers) * g.spec.Duration.Seconds()) {
		peer, name, atMS := g.random.IntN(g.spec.Peers), g.channels[g.zipf(len(g.channels))].name, g.random.Int64N(g.at(1))
		if !g.isAway(peer, period{atMS, atMS}) && !slices.Contains(g.trace.Peers[peer].Channels, name) {
			g.trace.Events = append(g.trace.Events, Event{AtMS: atMS, Op: OpJoin, Peer: peer, Channel: name})
		}
	}
}

func (g *generator) payloadBytes() int {
	return min(max(int(meanPayloadBytes*lognormal(g.random, payloadSigma)), minPayloadBytes), chain.MaxPayloadBytes)
}

func (g *generator) churn() {
	for range g.round(reconnectRate * float64(g.spec.Peers) * g.spec.Duration.Seconds()) {
		peer, away := g.random.IntN(g.spec.Peers), g.briefAbsence()
		if !g.faulted[peer] {
			g.reconnect(peer, away)
		}
	}
}

func (g *generator) briefAbsence() period {
	fromMS := g.random.Int64N(g.at(1))
	return period{fromMS, min(fromMS+200+g.random.Int64N(1_800), g.at(1))}
}

// reconnect has a peer drop out and come back, unless it is away then in any case.
func (g *generator) reconnect(peer int, away period) {
	if g.isAway(peer, away) {
		return
	}
	if g.markAway([]int{peer}, away); !g.trace.Network.Share.Has(peer) {
		return
	}
	g.trace.Events = append(g.trace.Events,
		Event{AtMS: away.fromMS, Op: OpOffline, Peers: []int{peer}},
		Event{AtMS: away.toMS, Op: OpOnline, Peers: []int{peer}})
}

// talk adds a channel's posts in bursts, at a multiple of its rate.
func (g *generator) talk(in *channel, multiple float64, during period, noRetry bool) {
	lengthMS := during.toMS - during.fromMS
	var offsetMS int64
	for post := range g.affordPosts(multiple * in.rate * float64(lengthMS) / 1000) {
		if post == 0 || g.random.IntN(meanBurstPosts) == 0 {
			offsetMS = g.random.Int64N(lengthMS)
		} else {
			// A burst wraps round, so that the start is as busy as the rest.
			offsetMS = (offsetMS + int64(meanBurstGapMS*g.random.ExpFloat64())) % lengthMS
		}
		atMS := during.fromMS + offsetMS
		if sender, found := g.sender(in, atMS); found {
			g.trace.Events = append(g.trace.Events, Event{
				AtMS: atMS, Op: OpSend, Peer: sender, Channel: in.name, NoRetry: noRetry, Bytes: g.payloadBytes(),
			})
		}
	}
}

func (g *generator) sender(in *channel, atMS int64) (peer int, found bool) {
	first := g.zipf(len(in.members))
	for step := range in.members {
		if peer := in.members[(first+step)%len(in.members)]; g.mayPost(peer, atMS) {
			return peer, true
		}
	}
	return 0, false
}

// postEvenly adds equal posts from random peers, evenly spaced at the spec's rate.
func (g *generator) postEvenly(pickChannel func() string) {
	rate := g.spec.Rate * g.spec.RateFactor
	for post := range g.affordPosts(math.Floor(rate * g.spec.Duration.Seconds())) {
		g.trace.Events = append(g.trace.Events, Event{
			AtMS: int64(float64(post) * 1000 / rate), Op: OpSend, Peer: g.random.IntN(g.spec.Peers),
			Channel: pickChannel(), Bytes: meanPayloadBytes,
		})
	}
}
