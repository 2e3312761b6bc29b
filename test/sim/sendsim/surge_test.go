package sendsim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/surge"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/rig/slow"
)

var surgePeers = flag.Int("surge-peers", 50_000, "the size of the network in the tests of surges")

// network plays a trace's posts on real desks, meters and a gauge. Its logs save at once.
type network struct {
	netmap   *netmap.Map
	peers    int
	now      time.Duration
	homes    []*quickHome
	audience map[string]int
	loads    map[string]*surge.Load
	gauge    surge.Gauge
	// due has the posts by their step.
	due     map[time.Duration][]trace.Event
	seconds []oneSecond
	// refused counts by channel, and refusedOf by peer.
	refused   map[string]int
	refusedOf map[int]int
}

type oneSecond struct {
	deliveries, refusals int
	// load is in budgets.
	load, pressure float64
}

type quickHome struct {
	*admit.Desk
	load    surge.Load
	entries [][]*wire.Content
	index   uint64
}

func (*quickHome) Status() replica.Status                                    { return replica.Status{Term: 1, Settled: true, Open: true} }
func (*quickHome) Leads() bool                                               { return true }
func (*quickHome) Now() chain.Stamp                                          { return 0 }
func (*quickHome) Trusted() chain.Stamp                                      { return 0 }
func (*quickHome) Progress() *savepb.Progress                                { return &savepb.Progress{} }
func (*quickHome) Committed() uint64                                         { return 0 }
func (*quickHome) Holders(uint64) []int                                      { return nil }
func (*quickHome) WantTime(int64)                                            {}
func (*quickHome) Trailing() bool                                            { return false }
func (*quickHome) Full(bool) bool                                            { return false }
func (*quickHome) Budget() int                                               { return 0 }
func (*quickHome) SetBudget(int)                                             {}
func (*quickHome) Head(string) (apply.Mark, error)                           { return apply.Mark{}, nil }
func (*quickHome) PostponedTo(chain.Stamp, *savepb.End) (chain.Stamp, error) { return 0, nil }

func (*quickHome) Tombstones(apply.Name) ([]apply.Tombstone, error) { return nil, nil }
func (*quickHome) Find(apply.Name) (chain.Record, error)            { return nil, nil }

func (h *quickHome) Propose(sends []*wire.Content) (uint64, error) {
	h.entries = append(h.entries, sends)
	return h.index + uint64(len(h.entries)), nil
}

func (h *quickHome) save(now time.Duration) {
	for more := true; more; {
		more = must(h.Serve(now))
	}
	outcomes := map[uint64][]apply.Outcome{}
	for _, entry := range h.entries {
		h.index++
		outcomes[h.index] = make([]apply.Outcome, len(entry))
	}
	h.entries = nil
	h.Applied(now, &apply.Changes{Progress: &savepb.Progress{Index: h.index}, Outcomes: outcomes})
	for _, reply := range h.Replies() {
		reply.Done(reply.Ack)
	}
}

func newNetwork(shards, peers int) *network {
	n := &network{
		netmap: &netmap.Map{Limits: netmap.DefaultLimits().Filled(), Shards: make([]netmap.Shard, shards)}, peers: peers,
		audience: map[string]int{}, loads: map[string]*surge.Load{}, due: map[time.Duration][]trace.Event{}, refused: map[string]int{},
		refusedOf: map[int]int{},
	}
	for range n.netmap.Shards {
		h := new(quickHome)
		h.Desk = admit.NewDesk(h, h, func(channel string) (int, bool) { return n.audience[channel], true })
		h.SetMap([netmap.Seats]string{}, n.netmap.Limits)
		n.homes = append(n.homes, h)
	}
	return n
}

func (n *network) play() {
	for n.seconds = make([]oneSecond, 45); n.now < 45*second; n.now += step {
		n.step()
	}
}

// playSurge lets change drop a post, or move it in time.
func playSurge(t *testing.T, scenario string, change func(n *network, post *trace.Event) (keep bool)) *network {
	played := must(trace.Generate(trace.Spec{Scenario: scenario, Peers: *surgePeers, Duration: 45 * second, Seed: 1, NoChurn: true}))
	n := newNetwork(played.Network.Shards, *surgePeers)
	for _, peer := range played.Peers {
		for _, channel := range peer.Channels {
			n.audience[channel]++
			n.loads[channel] = new(surge.Load)
		}
	}
	for _, post := range played.Events {
		if change == nil || change(n, &post) {
			n.postAt(time.Duration(post.AtMS)*ms, post)
		}
	}
	n.play()
	t.Log("by the second, the deliveries a peer, refusals, load and pressure:", n)
	return n
}

func (n *network) postAt(at time.Duration, post trace.Event) {
	at = at.Truncate(step) + step
	n.due[at] = append(n.due[at], post)
}

func (n *network) step() {
	limits, count := n.netmap.Limits, &n.seconds[n.now/second]
	var load surge.Prices
	for _, h := range n.homes {
		load = load.Plus(h.load.At(n.now))
	}
	if n.now%limits.Tick() == 0 {
		n.gauge.Add(limits.Tick(), load.Least(), float64(limits.PeerDeliveryRate))
	}
	count.load += load.ByPacket * step.Seconds() / float64(limits.PeerDeliveryRate)
	count.pressure = max(count.pressure, n.gauge.Pressure())
	for _, h := range n.homes {
		h.SetPressure(n.now, n.gauge.Pressure())
	}
	for i, post := range n.due[n.now] {
		h, send := n.homes[n.netmap.Home(post.Channel)], &wire.Send{Content: &wire.Content{
			User: fmt.Sprint(post.Peer), Channel: post.Channel, Key: fmt.Sprint(i), Payload: payloads[:post.Bytes], ExpiresMs: 1,
			Salt: payloads[:chain.SaltBytes], Sender: payloads[:32],
		}}
		h.Offer(n.now, admit.Request{Send: send, Arrived: n.now, Done: func(ack *wire.Ack) {
			if ack.Problem == nil {
				count.deliveries += n.audience[post.Channel]
				h.load.Add(n.now, n.loads[post.Channel], surge.Saved{Messages: 1, Bytes: post.Bytes + recordBytes, Audience: n.audience[post.Channel], Peers: n.peers}, limits)
				return
			}
			count.refusals++
			n.refusedOf[post.Peer]++
			if n.refused[post.Channel]++; !post.NoRetry {
				n.postAt(n.now+ack.Problem.Retry(), post)
			}
		}})
	}
	for _, h := range n.homes {
		h.save(n.now)
	}
}

// recordBytes is about what a record adds to its payload.
const recordBytes = 130

var payloads = make([]byte, chain.MaxPayloadBytes)

func TestASurgeInAllChannelsIsHeldToTheBudget(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, scenario := range []string{"overload", "overload-30"} {
		n := playSurge(t, scenario, nil)
		usual, ahead := n.peers*7, 0.0
		for at, count := range n.seconds {
			if ahead = max(ahead+count.load-1, 0); ahead > 3 {
				t.Errorf("%s: at %d s the network is %.1f s ahead of its budget", scenario, at, ahead)
			}
			if at >= 15 && at < 30 && count.deliveries < usual {
				t.Errorf("%s: at %d s there were %d deliveries, and there are usually %d", scenario, at, count.deliveries, usual)
			}
			if (at < 15 || at >= 40) && count.refusals > 0 {
				t.Errorf("%s: %d posts were refused at %d s", scenario, count.refusals, at)
			}
		}
	}
}

func TestASurgeSparesTheChannelsThatAreNotFlooded(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	// Clubs are cheap, and the largest channels keep to their habits. The bursts of those between may be refused.
	for name, floods := range map[string]func(n *network, channel string) (flooded, spared bool){
		"the town square's home": func(n *network, channel string) (bool, bool) {
			return n.netmap.Home(channel) == n.netmap.Home(trace.TownSquare), true
		},
		"the large ones": func(n *network, channel string) (bool, bool) {
			return n.audience[channel] >= 1000, n.audience[channel] < 100
		},
		"all but the largest": func(n *network, channel string) (bool, bool) { return n.audience[channel] < n.peers/25, true },
	} {
		n := playSurge(t, "overload-30", func(n *network, post *trace.Event) bool {
			flooded, _ := floods(n, post.Channel)
			return flooded || !post.NoRetry
		})
		for channel, refusals := range n.refused {
			if flooded, spared := floods(n, channel); spared && !flooded {
				t.Errorf("floods in %s: %d refusals in %s, which has %d members", name, refusals, channel, n.audience[channel])
			}
		}
	}
}

func TestPostsThatHaveWaitedAreNoSurge(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const returnMS = 35_000
	for name, wait := range map[string]func(n *network, post *trace.Event){
		"a fifth of the peers, for 20 s": func(_ *network, post *trace.Event) {
			if post.Peer%5 == 0 && post.AtMS > returnMS-20_000 && post.AtMS < returnMS {
				post.AtMS = returnMS + int64(post.Peer)*7919%500
			}
		},
		"half the homes, for 3 s": func(n *network, post *trace.Event) {
			if n.netmap.Home(post.Channel)%2 == n.netmap.Home(trace.TownSquare)%2 && post.AtMS > returnMS-3000 && post.AtMS < returnMS {
				post.AtMS = returnMS
			}
		},
	} {
		n := playSurge(t, "steady", func(n *network, post *trace.Event) bool { wait(n, post); return true })
		if len(n.refused) > 0 {
			t.Errorf("after %s, posts were refused: %v", name, n.refused)
		}
	}
}

func (n *network) String() (text string) {
	for at, count := range n.seconds {
		text += fmt.Sprintf(" %d: %d %d %.2f %.2f;", at, count.deliveries/n.peers, count.refusals, count.load, count.pressure)
	}
	return text
}
