package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

const (
	costPeers = 150
	// An event's cost is counted at its worst moment, and again once standbys and meshes are back.
	worstMoment, costWindow = time.Second, 27 * time.Second
)

// cost is the kernel's count of the segments to and from bridges, and the connections that were made.
type cost struct{ segments, bridgeHandshakes, meshHandshakes int }

// meter has every connection of some peers.
type meter struct {
	mu    sync.Mutex
	conns []*meteredConn
}

type meteredConn struct {
	*net.TCPConn
	dialled  bool
	bridge   atomic.Bool
	segments atomic.Int64
}

// Read knows a call back by the lane that it names.
func (c *meteredConn) Read(p []byte) (int, error) {
	count, err := c.TCPConn.Read(p)
	if bytes.Contains(p[:count], []byte("shardline-bridge")) {
		c.bridge.Store(true)
	}
	return count, err
}

func (c *meteredConn) count(unseen int64) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			info := cluster.Must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
			c.segments.Store(int64(info.Segs_in+info.Segs_out) + unseen)
		})
	}
}

func (c *meteredConn) Close() error {
	const finAndAck = 2
	c.count(finAndAck)
	return c.TCPConn.Close()
}

func (m *meter) add(conn net.Conn, dialled, bridge bool) net.Conn {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := &meteredConn{TCPConn: conn.(*net.TCPConn), dialled: dialled}
	c.bridge.Store(bridge)
	m.conns = append(m.conns, c)
	return c
}

func (m *meter) read() (total cost) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, c := range m.conns {
		if c.count(0); c.bridge.Load() {
			total.segments += int(c.segments.Load())
			total.bridgeHandshakes++
		} else if c.dialled {
			total.meshHandshakes++
		}
	}
	return total
}

// during returns what some time cost, from just before begin.
func (m *meter) during(length time.Duration, begin func()) cost {
	before, over := m.read(), time.After(length)
	begin()
	<-over
	after := m.read()
	return cost{after.segments - before.segments, after.bridgeHandshakes - before.bridgeHandshakes, after.meshHandshakes - before.meshHandshakes}
}

// report gives the cost of each of so many events, beyond what the same peers cost when they are idle.
func (m *meter) report(b *testing.B, events int, cause func()) {
	first, rest := m.during(worstMoment, cause), m.during(costWindow-worstMoment, func() {})
	idle := m.during(costWindow, func() {})
	each := func(count int) float64 { return float64(count) / float64(events) }
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(each(first.segments), "first-second-segments")
	b.ReportMetric(each(first.bridgeHandshakes+first.meshHandshakes), "first-second-handshakes")
	b.ReportMetric(each(first.segments+rest.segments-idle.segments), "segments")
	b.ReportMetric(each(first.bridgeHandshakes+rest.bridgeHandshakes), "bridge-handshakes")
	b.ReportMetric(each(first.meshHandshakes+rest.meshHandshakes), "mesh-handshakes")
}

type meteredListener struct {
	net.Listener
	meter *meter
}

func (l meteredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.meter.add(conn, false, false), nil
}

// meteredPeer follows the square, a hall and two clubs. Two in five relay.
type meteredPeer struct {
	*shardline.Peer
	number  int
	address string
	options shardline.Options
	meter   *meter
}

func channelsOf(number int) []string {
	return []string{"square", fmt.Sprint("hall-", number%2), fmt.Sprint("club-", number%3), fmt.Sprint("club-", 3+number%7)}
}

func (p *meteredPeer) open(b *testing.B, c *cluster.Cluster) {
	p.options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return p.meter.add(conn, true, slices.Contains(p.options.Bridges, address)), nil
	}
	if p.number < costPeers*2/5 {
		p.options.Listener = meteredListener{cluster.Must(net.Listen("tcp", p.address)), p.meter}
	}
	from := map[string]shardline.Position{}
	for _, channel := range channelsOf(p.number) {
		from[channel] = shardline.At(shardline.Cursor{})
	}
	p.Peer = c.Open(p.options)
	cluster.Must(p.Subscribe(b.Context(), from))
}

func settledPeers(b *testing.B, meterOf func(number int) *meter) (c *cluster.Cluster, peers []*meteredPeer) {
	c = cluster.Up(b, cluster.Size{Shards: 1, Bridges: 3})
	for number := range costPeers {
		p := &meteredPeer{number: number, address: cluster.FreeAddress(b), options: c.Options(fmt.Sprint("user-", number)), meter: meterOf(number)}
		p.options.Dir, p.options.NoWait = b.TempDir(), true
		p.open(b, c)
		peers = append(peers, p)
	}
	time.Sleep(15 * time.Second)
	return c, peers
}

// BenchmarkReturn has a fifth of the peers come back to one missed message in each channel.
func BenchmarkReturn(b *testing.B) {
	var meters [5]meter
	c, peers := settledPeers(b, func(number int) *meter { return &meters[number%len(meters)] })
	crowd := slices.DeleteFunc(slices.Clone(peers), func(p *meteredPeer) bool { return p.meter != &meters[0] })
	missed := map[string]bool{}
	for _, p := range crowd {
		_ = p.Close()
		for _, channel := range channelsOf(p.number) {
			missed[channel] = true
		}
	}
	for channel := range missed {
		cluster.Must(peers[1].Send(b.Context(), channel, make([]byte, 1024)))
	}
	time.Sleep(6 * time.Second)
	var opening sync.WaitGroup
	defer opening.Wait()
	meters[0].report(b, len(crowd), func() {
		for _, p := range crowd {
			opening.Go(func() { p.open(b, c) })
		}
	})
}

// BenchmarkFailover kills a bridge, and divides the cost to all peers by the number that it had.
func BenchmarkFailover(b *testing.B) {
	var all meter
	c, peers := settledPeers(b, func(int) *meter { return &all })
	victim := peers[0].Status().Bridge
	moving := slices.DeleteFunc(peers, func(p *meteredPeer) bool { return p.Status().Bridge != victim })
	all.report(b, len(moving), c.Node(victim).Kill)
}
