package e2e

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
	"github.com/shardline/shardline/test/rig/testnet"
)

// dialRecord is a dialler that remembers where it was sent.
type dialRecord struct {
	net.Dialer
	mu      sync.Mutex
	dialled []string
}

func (d *dialRecord) dial(ctx context.Context, address string) (net.Conn, error) {
	d.mu.Lock()
	d.dialled = append(d.dialled, address)
	d.mu.Unlock()
	return d.DialContext(ctx, "tcp", address)
}

func (d *dialRecord) addresses() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.dialled)
}

// cable is an in-process peer's way to the network. Once it is pulled, nothing more leaves the peer
// and no connection closes, as when a machine vanishes.
type cable struct {
	net.Listener
	pulled   atomic.Bool
	accepted atomic.Int64
	// over is what it dials by, if not TCP.
	over link.DialFunc
}

type cabledConn struct {
	net.Conn
	cable *cable
}

func (c *cable) Accept() (net.Conn, error) {
	conn, err := c.Listener.Accept()
	if err == nil {
		c.accepted.Add(1)
	}
	return cabledConn{conn, c}, err
}

func (c *cable) dial(ctx context.Context, address string) (net.Conn, error) {
	dial := c.over
	if dial == nil {
		dial = new(dialRecord).dial
	}
	conn, err := dial(ctx, address)
	return cabledConn{conn, c}, err
}

func (c cabledConn) Write(p []byte) (int, error) {
	if c.cable.pulled.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// member is a peer in the test's process that checks each message of one channel as it comes.
type member struct {
	*shardline.Peer
	seq atomic.Uint64
}

func join(t *testing.T, c *cluster.Cluster, options shardline.Options, channel string) *member {
	t.Helper()
	return subscribeMember(t, c.Open(options), channel)
}

// subscribeMember expects each payload to be the message's seq.
func subscribeMember(t *testing.T, peer *shardline.Peer, channel string) *member {
	t.Helper()
	m := &member{Peer: peer}
	subscription, err := m.Subscribe(patient(t), map[string]shardline.Position{channel: shardline.Now()})
	if err != nil {
		t.Fatal(err)
	}
	m.seq.Store(subscription.Cursors()[channel].Seq)
	var reading sync.WaitGroup
	t.Cleanup(reading.Wait)
	reading.Go(func() {
		for event, err := range subscription.Events(t.Context()) {
			if err != nil || event.Kind != shardline.EventMessage {
				continue
			}
			if want := m.seq.Add(1); event.Message.Seq != want || string(event.Message.Payload) != fmt.Sprint(want) {
				t.Errorf("a member got #%d (%q) where #%d belongs", event.Message.Seq, event.Message.Payload, want)
				return
			}
		}
	})
	return m
}

// speaker posts numbered messages, as members expect them.
type speaker struct {
	*shardline.Peer
	channel string
	seq     uint64
}

func (s *speaker) post(t *testing.T, count int) {
	t.Helper()
	for range count {
		s.seq++
		if _, err := s.Send(patient(t), s.channel, fmt.Append(nil, s.seq)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * pace)
	}
}

func (s *speaker) awaitHeard(t *testing.T, members []*member) {
	t.Helper()
	cluster.Eventually(t, func() error {
		for i, m := range members {
			if got := m.seq.Load(); got != s.seq {
				return fmt.Errorf("member %d is at #%d of %d: %+v", i, got, s.seq, m.Status())
			}
		}
		return nil
	})
}

type totals struct{ received, fromPeers, repairs, checks, handovers, deepest, mostChildren, mostLinks, roots int }

func totalsOf(members []*member) (sum totals) {
	for _, m := range members {
		status := m.Status()
		sum.received += int(status.Counters.Received)
		sum.fromPeers += int(status.Counters.FromPeers)
		sum.repairs += int(status.Counters.RepairsFromPeers + status.Counters.RepairsFromBridge)
		sum.checks += int(status.Counters.SignatureChecks)
		sum.handovers += int(status.Counters.MovesHandover)
		sum.deepest = max(sum.deepest, status.Channels[0].Depth)
		sum.mostChildren = max(sum.mostChildren, status.Channels[0].Children)
		sum.mostLinks = max(sum.mostLinks, status.Links)
		if status.Channels[0].Parent == "" {
			sum.roots++
		}
	}
	return sum
}

// withTags leaves out the peers that were handed over to another bridge, and those below them. No bridge knows their edges.
// Peers pick their seats at random, and in a few runs so unevenly that the bridges hand some over.
func withTags(members []*member) []*member {
	statuses := map[string]shardline.Status{}
	for _, m := range members {
		status := m.Status()
		statuses[status.Identity.String()] = status
	}
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool {
		status := m.Status()
		for hops := 0; hops < wire.MaxDepth && status.Counters.MovesHandover == 0 && status.Channels[0].Parent != ""; hops++ {
			status = statuses[status.Channels[0].Parent]
		}
		return status.Counters.MovesHandover > 0
	})
}

// killRelays ends a third of the relays. Half of those crash, and half vanish, so that their
// children lose messages without a sign.
func killRelays(members []*member, cables []cable) (survivors []*member) {
	relays := 0
	for i, m := range members {
		relay := m.Status().Channels[0].Children > 0
		if relay {
			relays++
		}
		switch {
		case relay && relays%6 == 0:
			_ = m.Close()
		case relay && relays%6 == 3:
			cables[i].pulled.Store(true)
		default:
			survivors = append(survivors, m)
		}
	}
	return survivors
}

// The share that bridges carry after a fault grows with every delay in finding a new parent. On the
// real clock that would measure how busy the machine is.
func TestALargeChannelFormsADeepMeshThatRepairsItself(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, formAndRepairMesh)
}

func formAndRepairMesh(t *testing.T, network *testnet.Network) {
	const size, posts, maxChildren, maxLinks = 300, 30, 16, 64
	crier := &speaker{Peer: network.Peer(t), channel: "square"}
	var members []*member
	cables := make([]cable, size)
	for i := range size {
		members = append(members, subscribeMember(t, network.Peer(t, func(options *shardline.Options) {
			if i%5 < 2 {
				cables[i].Listener, cables[i].over = network.Cables.Listen(testnet.Peers), options.Dial
				options.Listener, options.Dial, options.MaxChildren = &cables[i], cables[i].dial, maxChildren
			}
		}), crier.channel))
	}
	crier.post(t, posts)
	crier.awaitHeard(t, members)

	before, checkedBefore := totalsOf(members), map[*member]uint64{}
	for _, m := range members {
		checkedBefore[m] = m.Status().Counters.SignatureChecks
	}
	crier.post(t, posts)
	crier.awaitHeard(t, members)
	steady := totalsOf(members)
	copies := float64(steady.received-before.received) / (size * posts)
	share := float64(steady.fromPeers-before.fromPeers) / (size * posts)
	t.Logf("steady: %.3f copies a delivery, %.0f%% from peers, %+v", copies, 100*share, steady)
	if copies > 1.1 || share < 0.8 || steady.deepest < 3 || steady.roots > size/10 ||
		steady.mostChildren > maxChildren || steady.mostLinks > maxLinks {
		t.Error("want at most 1.1 copies, 80% from peers, a depth of 3, few roots and a bounded fan-out")
	}
	// A repair has no tags, and may be passed on to a whole tree. A late edge costs the check of its ticket.
	tagged, checks := withTags(members), 0
	for _, m := range tagged {
		checks += int(m.Status().Counters.SignatureChecks - checkedBefore[m])
	}
	excused := 1 + steady.repairs - before.repairs
	if checks > len(tagged)*excused {
		t.Errorf("%d peers checked %d signatures, for which they should have had tags", len(tagged), checks)
	}
	if others, theirs := size-len(tagged), steady.checks-before.checks-checks; theirs > others*(posts+excused) {
		t.Errorf("%d peers without tags checked %d signatures, which is more than one a post", others, theirs)
	}
	// The handover of a root takes the tags from all of its bridge's peers.
	if steady.handovers > size/10 || len(tagged) < size/3 {
		t.Errorf("the bridges handed %d peers over, which left only %d with tags", steady.handovers, len(tagged))
	}

	survivors := killRelays(members, cables)
	before = totalsOf(survivors)
	crier.post(t, posts)
	crier.awaitHeard(t, survivors)
	healed := totalsOf(survivors)
	share = float64(healed.fromPeers-before.fromPeers) / float64(len(survivors)*posts)
	t.Logf("after %d relays died: %.0f%% from peers, %+v", size-len(survivors), 100*share, healed)
	if size-len(survivors) < 4 || healed.repairs == before.repairs || share < 0.8 || healed.roots > size/10 {
		t.Error("neighbours, and not the bridges, must take over from dead relays")
	}

	crier.post(t, posts)
	crier.awaitHeard(t, survivors)
	settled := totalsOf(survivors)
	if share = float64(settled.fromPeers-healed.fromPeers) / float64(len(survivors)*posts); share < 0.9 || settled.roots > size/10 {
		t.Errorf("want 90%% from peers once the orphans have parents: %.0f%%, %+v", 100*share, settled)
	}
}

func TestRelaysOnRealSocketsDieAndNothingIsMissed(t *testing.T) {
	t.Parallel()
	const size, posts = 40, 10
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	crier := &speaker{Peer: c.Open(c.Options("crier")), channel: "square"}
	var members []*member
	cables := make([]cable, size)
	for i := range size {
		options := c.Options(fmt.Sprint("user-", i))
		cables[i].Listener = cluster.Listen()
		options.Listener, options.Dial, options.MaxChildren = &cables[i], cables[i].dial, 4
		members = append(members, join(t, c, options, crier.channel))
	}
	awaitMesh := func(of []*member) {
		cluster.Eventually(t, func() error {
			crier.post(t, posts)
			crier.awaitHeard(t, of)
			if sum := totalsOf(of); sum.roots > size/4 {
				return fmt.Errorf("the bridges still push to many: %+v", sum)
			}
			return nil
		})
	}
	awaitMesh(members)
	survivors := killRelays(members, cables)
	if len(survivors) > size-2 {
		t.Fatal("no relay has both crashed and vanished")
	}
	awaitMesh(survivors)
}

func TestAFullShardRefersNewcomersOn(t *testing.T) {
	t.Parallel()
	const room, comers = 4, 7
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3})
	c.Operate("network", "set", "--shard-peers", fmt.Sprint(room))
	channel := c.Channels("club")[0]
	var members []*member
	inHome := 0
	for i := range comers {
		if i == room {
			// The seats need a moment to exchange their counts.
			time.Sleep(3 * time.Second)
		}
		options := c.Options(fmt.Sprint("user-", i))
		options.Channels = []string{channel}
		if members = append(members, join(t, c, options, channel)); members[i].Status().Shard == 0 {
			inHome++
		} else if i < room {
			t.Errorf("peer %d was turned away from a shard with room", i)
		}
	}
	// The cap has 5% slack, which rounds to one peer at most.
	if inHome > room+1 {
		t.Errorf("%d peers are in a shard for %d", inHome, room)
	}
	crier := &speaker{Peer: members[comers-1].Peer, channel: channel}
	crier.post(t, 3)
	crier.awaitHeard(t, members)
}
