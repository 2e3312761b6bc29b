// Package sim runs the real delivery cores in a seeded, simulated network, and checks the
// promises while it fails. docs/testing.md says what is real and what is modelled.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/lab/trace"
)

// Config says what to simulate. The same config gives the same report.
type Config struct {
	Scenario string
	Seed     int64
	Peers    int
	// Shards and Bridges default to what a network of that many peers would run.
	Shards, Bridges int
	RoundTrip       time.Duration
	// Warmup is the time from the cold start to the first post, and Duration that of the posting.
	Warmup, Duration time.Duration
	// Regions is how many goroutines share the hosts. The default is 1.
	Regions int
	// Full lowers the cap to the size of the largest shard as the posting begins.
	Full bool
	// LinkLimit, if set, replaces the map's default limit, so that a small network can run short of standbys.
	LinkLimit int
	// ExcuseForce adds the time for which a forced shard has no leader to the limit, over long round trips.
	ExcuseForce bool
	// Sidebar is how many channels each peer draws to watch.
	Sidebar int
	// Watch names nodes whose frames are written to Frames, among the faults and the changes of leader.
	Watch  []string
	Frames io.Writer
}

// quietTime follows the last post, so that every delivery can end and the traffic die away.
const quietTime = 20 * time.Second

// world is the whole network, with the outside record of what was sent and saved.
type world struct {
	Config
	scenario *Scenario
	random   *rand.Rand
	now      time.Duration
	agenda   events
	regions  []*region
	parity   int

	// hosts are by address, and named by the bridge's name.
	hosts    map[string]*host
	named    map[string]*bridge
	keyed    map[identity.Key]*bridge
	bridges  []*bridge
	peers    []*peer
	groups   []*group
	channels map[string]*channel
	backlog  map[string]apply.Mark
	posts    []*post
	seeds    []string
	rights   access.Rights
	// editions are the maps, by version.
	editions []edition

	script
	cuts []*cut
	// loss is the share of writes that need a retransmission.
	loss float64
	jam  jam
	// forcedOutage is how long forced shards have been without a leader.
	forcedOutage time.Duration
	// lied is whether a relay has lied, after which no peer can know its true depth.
	lied  bool
	shape shapeWatch
}

type edition struct {
	*netmap.Map
	signers map[uint32]bool
}

// Run plays a scenario. A broken promise is in the report, and an error means a bad config.
func Run(ctx context.Context, config Config) (*Report, error) {
	scenarios := slices.Concat(Scenarios, openBugs)
	at := slices.IndexFunc(scenarios, func(s Scenario) bool { return s.Name == config.Scenario })
	if at < 0 && slices.ContainsFunc(trace.Scenarios, func(s trace.Scenario) bool { return s.Name == config.Scenario }) {
		return nil, fmt.Errorf("the simulator cannot play %q: make it with the trace command, and play it with run", config.Scenario)
	}
	if at < 0 {
		return nil, fmt.Errorf("unknown scenario %q", config.Scenario)
	}
	if config.RoundTrip < 2*step || config.Warmup < 0 || config.Regions < 0 {
		return nil, fmt.Errorf("the round trip must be at least %v, and the warm-up and regions not negative", 2*step)
	}
	return play(ctx, config, &scenarios[at])
}

func play(ctx context.Context, config Config, scenario *Scenario) (*Report, error) {
	traffic, err := trace.Generate(trace.Spec{
		Scenario: scenario.trace, Peers: config.Peers, Seed: config.Seed, Duration: config.Duration,
		Shards: config.Shards, Bridges: config.Bridges, NoChurn: !scenario.churn,
	})
	if err != nil {
		return nil, err
	}
	config.Peers, config.Shards, config.Bridges = traffic.Network.Peers, traffic.Network.Shards, traffic.Network.Bridges
	config.Duration = time.Duration(traffic.Network.DurationMS) * time.Millisecond
	w := &world{
		Config: config, scenario: scenario, random: rand.New(rand.NewPCG(uint64(config.Seed), 1)),
		keyed: map[identity.Key]*bridge{}, backlog: map[string]apply.Mark{},
		hosts: map[string]*host{}, named: map[string]*bridge{}, channels: map[string]*channel{}, editions: make([]edition, 1),
	}
	if err := w.build(); err != nil {
		return nil, err
	}
	if w.play(traffic); w.Full {
		w.at(w.Warmup, w.capLargestShard)
	}
	if scenario.load != (Load{}) {
		w.limitBudgets(traffic, w.Warmup+w.Duration/40, w.Warmup+w.Duration/10)
	}
	w.drawSidebars()
	scenario.script(w)
	w.every(time.Second, w.inspect)
	w.every(time.Second, w.noteQueues)
	if err := w.runUntil(ctx, w.quietAt()); err != nil {
		return nil, err
	}
	report := w.report()
	report.Name = traffic.Network.Name
	return report, w.checkQuiet(ctx, report)
}

func (w *world) runUntil(ctx context.Context, end time.Duration) error {
	for ctx.Err() == nil && w.now < end {
		w.advance()
	}
	return ctx.Err()
}

func (w *world) quietAt() time.Duration { return w.Warmup + w.Duration + quietTime }

func (w *world) build() error {
	count := cmp.Or(w.Regions, 1)
	for i := range count {
		r := &region{world: w, index: i, random: rand.New(rand.NewPCG(w.random.Uint64(), 0))}
		r.mail, r.tally.now = [2][][]event{make([][]event, count), make([][]event, count)}, &r.now
		w.regions = append(w.regions, r)
	}
	grant := &access.Grant{Read: access.Everything(), Post: access.Everything()}
	grant.Subject, grant.ExpiresAt = "member", jwt.NewNumericDate(time.UnixMilli(zeroMs).AddDate(1, 0, 0))
	w.rights = must(access.Rights{}.With(grant, zeroMs))

	first := netmap.Map{Limits: netmap.DefaultLimits(), DialRanges: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}
	// Nobody has signed the grant, so its issuer is the zero key.
	first.Issuers = []identity.Key{{}}
	first.Limits.ShardPeers = max(min(first.Limits.ShardPeers, 5*w.Peers/(4*w.Shards)), w.Peers/w.Shards+1)
	first.Limits.BridgeLinks = cmp.Or(w.LinkLimit, first.Limits.BridgeLinks)
	for range w.Bridges {
		first.Bridges = append(first.Bridges, w.addBridge())
	}
	var err error
	if first.Shards, err = netmap.Layout(first.Bridges, w.Shards); err != nil {
		return err
	}
	for shard := range first.Shards {
		g := &group{world: w, shard: uint32(shard)}
		w.groups = append(w.groups, g)
		w.every(watchEvery, g.watch)
	}
	w.sign(first)
	for _, b := range w.bridges {
		b.netmap, w.seeds = w.current(), append(w.seeds, b.address.String())
		b.start()
	}
	return nil
}

func (w *world) addBridge() netmap.Bridge {
	b := &bridge{}
	w.place(&b.host, "bridge-"+strconv.Itoa(len(w.bridges)))
	b.machine = &machine{hosts: 1}
	b.isBridge = true
	w.bridges, w.named[b.name], w.keyed[b.key] = append(w.bridges, b), b, b
	return netmap.Bridge{Name: b.name, Key: b.key, Address: b.address.String()}
}

// sign makes a draft the newest map. Its version stands for the signed document.
func (w *world) sign(draft netmap.Map) {
	draft.Version = uint64(len(w.editions))
	draft.Signed = strconv.Itoa(len(w.editions))
	signers := map[uint32]bool{}
	for _, b := range draft.Bridges {
		signers[b.Key.Signer()] = true
	}
	w.editions = append(w.editions, edition{&draft, signers})
	for _, g := range w.groups {
		g.Shard = draft.Shards[g.shard]
	}
}

func (w *world) current() *netmap.Map { return w.editions[len(w.editions)-1].Map }

func (w *world) parseMap(signed wire.SignedMap) *netmap.Map {
	return w.editions[must(strconv.Atoi(string(signed)))].Map
}

func (w *world) channel(name string) *channel {
	if w.channels[name] == nil {
		w.channels[name] = &channel{name: name, home: w.groups[w.current().Home(name)], epochs: make([][]saved, 1)}
	}
	return w.channels[name]
}

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}
