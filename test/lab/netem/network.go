// Package netem gives a node's connections a round-trip delay, a bandwidth cap and partitions.
// The end that dials applies them in both directions, so accepted connections stay bare and
// neither end needs to know who called.
package netem

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/test/lab/site"
)

// Conditions are fixed for a run.
type Conditions struct {
	RoundTrip time.Duration
	// PeerBytesPerS caps each way of a peer's own link. Zero leaves it uncapped.
	PeerBytesPerS float64
	// Partitions is set if the run will cut the network.
	Partitions bool
}

// Cut names nodes that reach only each other. Both lists are sorted.
type Cut struct{ Bridges, Peers []int }

func (c Cut) holds(node site.Node) bool {
	members := c.Peers
	if node.Bridge {
		members = c.Bridges
	}
	_, found := slices.BinarySearch(members, node.Number)
	return found
}

// Network is the state of the network as one process sees it.
type Network struct {
	site       *site.Site
	conditions Conditions
	state      atomic.Pointer[cuts]

	bridgeDials, peerDials atomic.Int64
}

type cuts struct {
	inForce []Cut
	// replaced is closed when newer cuts take over.
	replaced chan struct{}
}

// New returns a network without cuts.
func New(layout *site.Site, conditions Conditions) *Network {
	n := &Network{site: layout, conditions: conditions}
	n.state.Store(&cuts{replaced: make(chan struct{})})
	return n
}

// SetCuts replaces the cuts in force.
func (n *Network) SetCuts(inForce []Cut) {
	close(n.state.Swap(&cuts{inForce: inForce, replaced: make(chan struct{})}).replaced)
}

// await blocks while a cut lies between two nodes. It reports false if stop came first.
func (n *Network) await(from, to site.Node, stop <-chan struct{}) bool {
	for {
		state := n.state.Load()
		if !slices.ContainsFunc(state.inForce, func(c Cut) bool { return c.holds(from) != c.holds(to) }) {
			return true
		}
		select {
		case <-state.replaced:
		case <-stop:
			return false
		}
	}
}

// Dialer returns a node's dial function. Without conditions, its connections are bare.
func (n *Network) Dialer(from site.Node) func(context.Context, string) (net.Conn, error) {
	var dialer net.Dialer
	if own := n.site.Address(from).Addr(); own.IsLoopback() {
		// Bridges dial a peer back at the address that it called from.
		dialer.LocalAddr = &net.TCPAddr{IP: own.AsSlice()}
	}
	var down, up bottleneck
	if !from.Bridge {
		down.bytesPerS, up.bytesPerS = n.conditions.PeerBytesPerS, n.conditions.PeerBytesPerS
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		target, err := netip.ParseAddrPort(address)
		if err != nil {
			return nil, err
		}
		to := n.site.NodeAt(target)
		if to.Bridge {
			n.bridgeDials.Add(1)
		} else {
			n.peerDials.Add(1)
		}
		if !sleep(n.conditions.RoundTrip, ctx.Done()) || !n.await(from, to, ctx.Done()) {
			return nil, ctx.Err()
		}
		conn, err := dialer.DialContext(ctx, "tcp4", address)
		if err != nil {
			return nil, err
		}
		if n.conditions.Partitions {
			conn = newGated(conn, func(stop <-chan struct{}) bool { return n.await(from, to, stop) })
		}
		if n.conditions.RoundTrip > 0 || down.bytesPerS > 0 {
			conn = newShaped(conn, n.conditions.RoundTrip/2, &down, &up)
		}
		return conn, nil
	}
}

// Dials returns how many dials the process has begun.
func (n *Network) Dials() (ofBridges, ofPeers int64) { return n.bridgeDials.Load(), n.peerDials.Load() }

// Phone returns the dial function of a peer that is alone on a slow link.
func Phone(roundTrip time.Duration, bytesPerS float64) func(context.Context, string) (net.Conn, error) {
	down, up := &bottleneck{bytesPerS: bytesPerS}, &bottleneck{bytesPerS: bytesPerS}
	return func(ctx context.Context, address string) (net.Conn, error) {
		if !sleep(roundTrip, ctx.Done()) {
			return nil, ctx.Err()
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return newShaped(conn, roundTrip/2, down, up), nil
	}
}

// gated passes nothing in either direction while it is cut, not even its end. As with TCP, what
// was held back arrives after the heal.
type gated struct {
	net.Conn
	await  func(stop <-chan struct{}) bool
	closed chan struct{}
	once   sync.Once
}

func newGated(conn net.Conn, await func(stop <-chan struct{}) bool) *gated {
	return &gated{Conn: conn, await: await, closed: make(chan struct{})}
}

func (g *gated) Read(p []byte) (int, error) {
	count, err := g.Conn.Read(p)
	if !g.await(g.closed) {
		return 0, net.ErrClosed
	}
	return count, err
}

func (g *gated) Write(p []byte) (int, error) {
	if !g.await(g.closed) {
		return 0, net.ErrClosed
	}
	return g.Conn.Write(p)
}

func (g *gated) Close() error {
	g.once.Do(func() {
		close(g.closed)
		_ = g.SetDeadline(time.Unix(1, 0))
		go func() {
			g.await(nil)
			_ = g.Conn.Close()
		}()
	})
	return nil
}

// sleep reports false if stop came first.
func sleep(duration time.Duration, stop <-chan struct{}) bool {
	if duration <= 0 {
		return true
	}
	select {
	case <-time.After(duration):
		return true
	case <-stop:
		return false
	}
}
