package feed

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/sim/agenda"
)

// network joins real readers and sources. Its homes save at once, and always have a quorum.
type network struct {
	netmap *netmap.Map
	nodes  map[string]*node
	oneWay time.Duration
	cut    func(from, to string) bool
	heads  map[string]chain.Run
	// clocks, if set, has the homes tell the time.
	clocks  []homeClocks
	verdict *wire.Verdict

	now    time.Duration
	events agenda.Of[func()]
	// writes counts the times at which one bridge sent another something, and checks the quorum checks.
	writes, checks, locates int
	// loneAnswers counts those to a Locate that were not kept for a later write.
	loneAnswers int
	delivered   func(to *node, channel string, run chain.Run, held bool)
}

// homeClocks is how far a home's two times are ahead of the model's.
type homeClocks struct {
	trusted, stamps time.Duration
	// down takes the home's quorum away, though its bridges answer.
	down bool
}

func (n *network) stamp(shard uint32) chain.Stamp {
	at := time.Unix(0, 0).Add(n.now)
	if n.clocks != nil {
		at = at.Add(n.clocks[shard].stamps)
	}
	return chain.StampAt(at)
}

func (n *network) after(wait time.Duration, run func()) { n.events.Add(n.now+wait, run) }

func (n *network) run(span time.Duration) {
	end := n.now + span
	for n.events.Next() <= end {
		n.now = n.events.Next()
		n.events.Take()()
	}
	n.now = end
}

// node is a bridge. Each has a clock of its own.
type node struct {
	*network
	*Reader
	name          string
	peers         int
	skew, armedAt time.Duration
	sources       map[uint32]*Source
	members       map[string]int
	ways          map[way]*path
	// wall is how far its wall clock is ahead of the model's time.
	wall time.Duration
}

type way struct {
	to     string
	asking bool
}

type path struct {
	from, to *node
	asking   bool
	wroteAt  time.Duration
}

func newNetwork(bridges, shards int, roundTrip time.Duration) *network {
	return newZonedNetwork(bridges, shards, roundTrip, "")
}

func newZonedNetwork(bridges, shards int, roundTrip time.Duration, zones ...string) *network {
	random := rand.New(rand.NewPCG(1, 2))
	n := &network{netmap: &netmap.Map{}, nodes: map[string]*node{}, oneWay: roundTrip / 2, heads: map[string]chain.Run{}}
	n.cut, n.delivered = func(string, string) bool { return false }, func(*node, string, chain.Run, bool) {}
	draft := netmap.Map{Name: "model", Version: 1, Limits: netmap.DefaultLimits(), Issuers: []identity.Key{identity.Of(identity.Generate())}}
	for i := range bridges {
		draft.Bridges = append(draft.Bridges, netmap.Bridge{Name: fmt.Sprint("b", i), Key: identity.Of(identity.Generate()), Address: fmt.Sprint("b", i, ":1")})
		draft.Bridges[i].Zone = zones[i%len(zones)]
	}
	draft.Shards = must(netmap.Layout(draft.Bridges, shards))
	n.netmap = must(netmap.Sign(draft, identity.Generate()))
	for _, bridge := range draft.Bridges {
		b := &node{network: n, name: bridge.Name, skew: time.Duration(random.Int64N(int64(time.Hour))), armedAt: wire.Never}
		b.sources, b.members, b.ways = map[uint32]*Source{}, map[string]int{}, map[way]*path{}
		for _, shard := range n.netmap.ShardsOf(b.name) {
			b.sources[shard] = NewSource(modelSeat{b, shard})
		}
		b.Reader, n.nodes[b.name] = NewReader(b.name, n.netmap, b), b
		n.after(time.Duration(random.Int64N(int64(time.Second))), b.arm)
	}
	n.run(5 * time.Second)
	return n
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (b *node) time() time.Duration { return b.now + b.skew }

func (b *node) arm() {
	due := b.Deadline()
	for _, s := range b.sources {
		due = min(due, s.Deadline())
	}
	if due = max(due, b.time()); due < b.armedAt {
		b.armedAt = due
		b.after(due-b.time(), func() {
			if b.armedAt != due {
				return
			}
			b.armedAt = wire.Never
			b.Tick(b.time())
			for _, s := range b.sources {
				if b.time() >= s.Deadline() {
					s.Tick(b.time())
				}
			}
			b.arm()
		})
	}
}

func (b *node) way(to string, asking bool) *path {
	if b.ways[way{to, asking}] == nil {
		b.ways[way{to, asking}] = &path{from: b, to: b.nodes[to], asking: asking}
	}
	return b.ways[way{to, asking}]
}

func (p *path) Send(message wire.Message) {
	n := p.from.network
	if p.wroteAt != n.now && p.from != p.to {
		p.wroteAt = n.now
		n.writes++
	}
	if !n.cut(p.from.name, p.to.name) {
		n.after(n.oneWay, func() {
			p.to.receive(p.from.name, message)
			p.to.arm()
		})
	}
}

func (b *node) receive(from string, message wire.Message) {
	switch back := b.way(from, false); m := message.(type) {
	case *wire.Probe:
		b.sources[m.Shard].Probe(b.time(), back, m)
	case *wire.Follow:
		for _, want := range m.Wants {
			b.sources[m.Shard].Follow(back, m.Epoch, want)
		}
		b.sources[m.Shard].Unwatch(back, m.Unwatch)
		for _, want := range m.Watch {
			b.sources[m.Shard].Watch(back, m.Epoch, want)
		}
	case *wire.Summaries:
		b.Summaries(b.time(), from, m)
	case *wire.Unfollow:
		b.sources[m.Shard].Unfollow(back, m.Channels)
	case *wire.Locate:
		if from != b.name {
			b.locates++
		}
		b.sources[m.Shard].Await(b.time(), func(*wire.Fresh, *wire.Problem) {
			answer := &wire.Spans{Id: m.Id}
			for _, query := range m.Queries {
				answer.Spans = append(answer.Spans, &wire.Span{Through: b.heads[query.Channel].Through()})
			}
			if b.sources[m.Shard].Reply(b.time(), back, answer); back.wroteAt == b.now {
				b.loneAnswers++
			}
		})
	case *wire.Spans:
		b.Located(m.Id, Answer{Spans: m.Spans})
	case *wire.Fresh:
		b.Fresh(b.time(), from, m)
	case *wire.Ping:
		back.Send(AnswerPing(m, time.Unix(0, 0).Add(b.now+b.wall)))
	case *wire.Beat:
		b.Beat(b.time(), &Trunk{Attempts: Attempts{To: from}}, m)
	case *wire.Run:
		b.Run(b.time(), from, m, must(chain.ParseRun(m)))
	}
}

func (b *node) Tell(to string, message wire.Message) { b.way(to, true).Send(message) }
func (b *node) Ask(to string, message wire.Message)  { b.Tell(to, message) }
func (b *node) Undo(channel string)                  { panic(channel + " was taken for rolled back") }

// Peers is so many that these tests' traffic is no surge.
func (b *node) Peers() int { return cmp.Or(b.peers, 50_000) }

func (*node) SpendOnPush(time.Duration, string) bool { return true }

func (b *node) Members(channel string) int { return b.members[channel] }

func (b *node) Deliver(_ time.Duration, channel string, run chain.Run, held bool, _ time.Duration) {
	if run.Len() > 0 {
		b.delivered(b, channel, run, held)
	}
}

func (b *node) join(channel string, members int) {
	if b.members[channel] += members; b.members[channel] == members {
		b.Follow(channel, false)
		b.arm()
	}
}

// modelSeat keeps only heads, so a follower that is behind jumps.
type modelSeat struct {
	*node
	shard uint32
}

func (s modelSeat) Head(channel string) (chain.Run, uint32, *wire.Problem) {
	return s.heads[channel].Since(s.heads[channel].Through()), 0, nil
}

func (s modelSeat) Page(string, uint32, uint64, uint64) (chain.Run, *wire.Problem) {
	return chain.Run{}, &wire.Problem{}
}

func (s modelSeat) Confirm(check *Check) {
	if s.checks++; s.clocks != nil && s.clocks[s.shard].down {
		return
	}
	s.after(4*s.oneWay, func() {
		word := &wire.Fresh{Shard: s.shard, TimeMs: 1 << 40, Verdict: s.verdict}
		if s.clocks != nil {
			word.TimeMs, word.Committed = (s.now + s.clocks[s.shard].trusted).Milliseconds(), uint64(s.stamp(s.shard))
		}
		s.sources[s.shard].Confirmed(s.time(), check, word, nil)
		s.arm()
	})
}

// post saves a message, whose ID has the network's time.
func (n *network) post(channel string) {
	head, shard := n.heads[channel], n.netmap.Home(channel)
	id := chain.NewID(n.stamp(shard), 0, 0, head.Through()+1)
	n.heads[channel] = must(chain.NewRun(head.Through(), head.Hash(), chain.AppendRecord(nil, chain.Fields{ID: id})))
	for _, seat := range n.netmap.Shards[shard].Seats {
		b := n.nodes[seat]
		b.sources[shard].Applied(b.time(), channel, 0, n.heads[channel], 0)
		b.arm()
	}
}

// waitOf returns how long a run's first message has taken to reach a bridge's peers.
func (b *node) waitOf(run chain.Run, held bool) time.Duration {
	wait := b.now - time.Duration(run.Record(run.After()+1).ID().Stamp().UnixMilli())*time.Millisecond
	if held {
		wait += b.network.netmap.NextTick(b.name, b.time()) - b.time()
	}
	return wait
}

// chat has a channel get a post at a rate a second, at random.
func (n *network) chat(random *rand.Rand, channel string, rate float64) {
	n.after(time.Duration(random.ExpFloat64()/rate*float64(time.Second)), func() {
		n.post(channel)
		n.chat(random, channel, rate)
	})
}

func TestLargeChannelsShareAWriteThatLandsJustBeforeEachRound(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 80 * time.Millisecond} {
		n, random := newNetwork(30, 20, roundTrip), rand.New(rand.NewPCG(3, 4))
		for i := range 40 {
			for _, b := range n.nodes {
				b.join(fmt.Sprint("square", i), 500)
			}
			n.chat(random, fmt.Sprint("square", i), 10)
		}
		n.nodes["b0"].join("club", 50)
		n.chat(random, "club", 10)
		n.run(5 * time.Second)
		slowest := map[bool]time.Duration{}
		n.writes, n.checks, n.delivered = 0, 0, func(to *node, channel string, run chain.Run, held bool) {
			slowest[channel == "club"] = max(slowest[channel == "club"], to.waitOf(run, held))
		}
		n.run(4 * time.Second)
		// A bridge takes 12 of the 20 homes' bridges or so, and would get 360 writes a second if each post had its own.
		if writes, checks := n.writes/30/4, n.checks/60/4; writes > 75 || checks > 5 {
			t.Errorf("at %v a bridge writes %d times a second, and a seat checks %d times", roundTrip, writes, checks)
		}
		if slowest[true] > n.oneWay+time.Millisecond || slowest[false] < netmap.DefaultTick || slowest[false] > netmap.DefaultTick+roundTrip+45*time.Millisecond {
			t.Errorf("at %v the club waits %v, and the squares %v", roundTrip, slowest[true], slowest[false])
		}
	}
}

func TestFeedsSpreadOverSeatsAndComeFromFewBridges(t *testing.T) {
	m := &netmap.Map{}
	for i := range 192 {
		m.Bridges = append(m.Bridges, netmap.Bridge{Name: fmt.Sprint("b", i)})
	}
	m.Shards = must(netmap.Layout(m.Bridges, 128))
	fed := map[string]int{}
	for _, b := range m.Bridges {
		chosen := chooseSeats(b.Name, "", m)
		for _, seat := range chosen {
			fed[seat]++
		}
		if sources := len(slices.Compact(slices.Sorted(slices.Values(chosen)))); sources > 80 {
			t.Fatalf("%s reads from %d bridges", b.Name, sources)
		}
	}
	for _, b := range m.Bridges {
		if fed[b.Name] < 128/2 || fed[b.Name] > 128*3/2 {
			t.Errorf("%s serves %d feeds, and the mean is 128", b.Name, fed[b.Name])
		}
	}
}

// farReader returns a bridge without a seat in the network's one shard, which follows "club".
func farReader(n *network) *node {
	for _, b := range n.nodes {
		if len(b.sources) == 0 {
			b.join("club", 1)
			n.run(time.Second)
			return b
		}
	}
	panic("all bridges are seated")
}

func TestAFeedLeavesASeatThatItCannotHearOrThatCannotHearIt(t *testing.T) {
	for _, heard := range []bool{false, true} {
		for phase := range 8 {
			n := newNetwork(4, 1, 2*time.Millisecond)
			b := farReader(n)
			n.run(time.Duration(phase) * 50 * time.Millisecond)
			source := b.Source(0)
			n.cut = func(from, to string) bool { return to == source || from == source && !heard }
			b.join("news", 1)
			for range 80 {
				if n.run(10 * time.Millisecond); len(b.Stale(b.time())) > 0 {
					t.Fatal("its peers are told that the home is stale")
				}
			}
			if b.Source(0) == source {
				t.Fatalf("it is still with a seat that it hears: %v", heard)
			}
			n.cut = func(string, string) bool { return false }
			if n.run(homingTime + 2*renewEvery); b.Source(0) != source {
				t.Error("it has not returned to the seat that it chose")
			}
		}
	}
}

func TestABridgeThatIsCutOffSaysSoAndHoldsUpNoRead(t *testing.T) {
	n := newNetwork(4, 1, 2*time.Millisecond)
	b := farReader(n)
	n.cut = func(_, to string) bool { return to == b.name }
	var failedAt []time.Duration
	read := func() {
		start := n.now
		b.Locate(b.time(), 0, []*wire.Query{{Channel: "club"}}, func(answer Answer) {
			if answer.Problem != nil {
				failedAt = append(failedAt, n.now-start)
			}
		})
	}
	read()
	if n.run(1200 * time.Millisecond); len(b.Stale(b.time())) != 1 {
		t.Error("the home is not stale")
	}
	n.run(2 * time.Second)
	if read(); len(failedAt) != 2 || failedAt[0] < CallTime || failedAt[0] > CallTime+watchEvery || failedAt[1] != 0 {
		t.Errorf("the reads failed after %v", failedAt)
	}
}

func TestACrowdsReadsShareQuestionsAndEachSeesWhatWasSavedBeforeIt(t *testing.T) {
	const reads = 5000
	n := newNetwork(30, 20, 2*time.Millisecond)
	b, answered := n.nodes["b0"], 0
	source := b.Source(n.netmap.Home("0"))
	for i := range reads {
		if i == reads/2 {
			n.cut = func(from, to string) bool { return from != to && (from == source || to == source) && source != b.name }
		}
		channel := fmt.Sprint(i % 100)
		n.post(channel)
		saved := n.heads[channel].Through()
		b.Locate(b.time(), n.netmap.Home(channel), []*wire.Query{{Channel: "none"}, {Channel: channel}}, func(answer Answer) {
			if answered++; answer.Problem != nil || answer.Spans[0].Through != 0 || answer.Spans[1].Through < saved {
				t.Fatalf("read %d got %v", i, answer)
			}
		})
		b.arm()
		n.run(200 * time.Microsecond)
	}
	if n.run(time.Second); answered != reads || n.locates > 420 {
		t.Errorf("%d reads were answered, with %d questions", answered, n.locates)
	}
}

func TestReadsOfANearHomeGatherBehindAnUnansweredOne(t *testing.T) {
	const reads, roundTrip = 1000, 20 * time.Millisecond
	n := newNetwork(3, 1, roundTrip)
	b, answered := n.nodes["b0"], 0
	for range reads {
		b.Locate(b.time(), 0, []*wire.Query{{Channel: "club"}}, func(Answer) { answered++ })
		b.arm()
		n.run(time.Millisecond)
	}
	if n.run(gatherTime + 4*roundTrip); answered != reads || b.Counters.Questions > uint64(time.Second/roundTrip)+1 {
		t.Errorf("%d reads were answered, with %d questions", answered, b.Counters.Questions)
	}
}

// BenchmarkTheMillion reports what the feeds alone cost a bridge, with the traffic of a million peers.
func BenchmarkTheMillion(b *testing.B) {
	const bridges, seconds = 192, 4
	n, random := newZonedNetwork(bridges, 128, 2*time.Millisecond, "a", "b", "c"), rand.New(rand.NewPCG(5, 6))
	n.writes = 0
	n.run(seconds * time.Second)
	b.ReportMetric(float64(n.writes)/bridges/seconds, "idle-writes/s")
	sizes := map[string]int{}
	for rank := 1; rank <= 40_000; rank++ {
		channel, size := fmt.Sprint(rank), 150_000*math.Pow(float64(rank), -0.842)
		// This is fitted to the bridges that a channel reaches in the lab's trace of the million.
		spread := int(math.Ceil(bridges * (1 - math.Exp(-0.6*size/bridges))))
		for place, i := range random.Perm(bridges)[:spread] {
			n.nodes[fmt.Sprint("b", i)].join(channel, (int(size)+place)/spread)
		}
		sizes[channel] = min(int(math.Log10(size)), 3)
		n.chat(random, channel, 16*math.Pow(size/150_000, 0.7))
	}
	n.run(5 * time.Second)
	waits := map[int][]time.Duration{}
	n.writes, n.checks, n.delivered = 0, 0, func(to *node, channel string, run chain.Run, held bool) {
		waits[sizes[channel]] = append(waits[sizes[channel]], to.waitOf(run, held))
	}
	n.run(seconds * time.Second)
	b.ReportMetric(float64(n.writes)/bridges/seconds, "writes/s")
	b.ReportMetric(float64(n.checks)/bridges/seconds, "checks/s")
	b.ReportMetric(float64(len(waits[1])+len(waits[2])+len(waits[3]))/bridges/seconds, "runs/s")
	for size, all := range waits {
		slices.Sort(all)
		b.ReportMetric(float64(all[len(all)*99/100].Milliseconds()), fmt.Sprintf("p99-ms-from-%.0f", math.Pow10(size)))
	}
}
