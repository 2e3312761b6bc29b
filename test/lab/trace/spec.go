package trace

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const defaultExponent = 0.7

// maxPosts bounds a generated trace, which is held in memory.
const maxPosts = 20_000_000

// Spec describes a trace to generate. A zero field takes the scenario's default.
type Spec struct {
	// Scenario is the name of one of Scenarios. The default is "steady".
	Scenario string
	Peers    int
	Seed     int64
	Duration time.Duration
	// Shards and Bridges default to what a network of that many peers would run.
	Shards, Bridges int
	// Exponent is the power of its members by which a channel's rate grows. The default is 0.7.
	Exponent float64
	// RateFactor multiplies every post rate, and so the backlog of peers that were away.
	RateFactor float64
	// Rate is posts a second, in the scenarios that post evenly: one-channel and saving.
	Rate float64
	// Phones is the share of peers that are phones. NoPhones leaves out those that a scenario has by default.
	Phones   float64
	NoPhones bool
	// MarkerGap and Typing are as in a Network. Nil takes the scenario's own.
	MarkerGap *time.Duration
	Typing    *bool
	// NoChurn leaves out the peers that reconnect each second.
	NoChurn bool
	// JoinShare is the share of peers that join a channel each second.
	JoinShare float64
	// PeerHosts, if set, rounds a partition of the last fifth to whole hosts of that many.
	PeerHosts int
	// ForHost, if set, is the one of those for whose Share the trace is made.
	ForHost *int

	// zoned, in a scenario's defaults, rounds the bridges up to zones of equal size.
	zoned bool
}

// resolve fills in a spec's defaults, checks it, and returns its scenario.
func (s *Spec) resolve() (*Scenario, error) {
	s.Scenario = cmp.Or(s.Scenario, Scenarios[0].Name)
	index := slices.IndexFunc(Scenarios, func(known Scenario) bool { return known.Name == s.Scenario })
	if index < 0 {
		var names []string
		for _, known := range Scenarios {
			names = append(names, known.Name)
		}
		return nil, fmt.Errorf("unknown scenario %q: use one of %s", s.Scenario, strings.Join(names, ", "))
	}
	scenario := &Scenarios[index]
	defaults := scenario.defaults
	if s.Rate != 0 && defaults.Rate == 0 {
		return nil, fmt.Errorf("scenario %s takes a rate factor, not a rate", s.Scenario)
	}
	s.Peers = cmp.Or(s.Peers, defaults.Peers, 2_000)
	s.Duration = cmp.Or(s.Duration, defaults.Duration, time.Minute)
	s.Shards = cmp.Or(s.Shards, defaults.Shards, sized(s.Peers, 4, 16, 128))
	bridges := sized(s.Peers, 4, 12, 192)
	if defaults.zoned {
		bridges = (bridges + Zones - 1) / Zones * Zones
	}
	s.Bridges = cmp.Or(s.Bridges, defaults.Bridges, bridges)
	if !s.NoPhones {
		s.Phones = cmp.Or(s.Phones, defaults.Phones)
	}
	s.MarkerGap, s.Typing = cmp.Or(s.MarkerGap, defaults.MarkerGap), cmp.Or(s.Typing, defaults.Typing)
	s.Exponent = cmp.Or(s.Exponent, defaultExponent)
	s.RateFactor = cmp.Or(s.RateFactor, 1)
	s.JoinShare = cmp.Or(s.JoinShare, defaults.JoinShare)
	s.Rate = cmp.Or(s.Rate, defaults.Rate)
	return scenario, cmp.Or(s.network().check(),
		within("the duration in seconds", s.Duration.Seconds(), 1, 86_400),
		within("the exponent", s.Exponent, 0, 2),
		within("the rate factor", s.RateFactor, 0, 1_000),
		within("the share that joins", s.JoinShare, 0, 1),
		within("the share of phones", s.Phones, 0, 1),
		within("the number of hosts", s.PeerHosts, 0, s.Peers),
		within("the rate", s.Rate, 0, 999_999))
}

func (s *Spec) network() Network {
	return Network{
		Name: s.Scenario, Seed: s.Seed, Peers: s.Peers, Shards: s.Shards, Bridges: s.Bridges,
		DurationMS: s.Duration.Milliseconds(), MarkersMS: valueOr(s.MarkerGap, 0).Milliseconds(), Typing: valueOr(s.Typing, false),
	}
}

// sized interpolates, on logarithmic axes, a count that is known for 2,000, 50,000 and 1,000,000 peers.
func sized(peers int, oneMachine, standIn, commonhall float64) int {
	between := func(lowPeers, highPeers, low, high float64) int {
		share := math.Log(float64(peers)/lowPeers) / math.Log(highPeers/lowPeers)
		return int(math.Round(low * math.Pow(high/low, share)))
	}
	switch {
	case peers <= 2_000:
		return int(oneMachine)
	case peers <= 50_000:
		return between(2_000, 50_000, oneMachine, standIn)
	case peers <= fullPeers:
		return between(50_000, fullPeers, standIn, commonhall)
	}
	return int(math.Ceil(commonhall * float64(peers) / fullPeers))
}
