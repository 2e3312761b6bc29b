// Package netem gives a node's connections a round-trip delay, a bandwidth cap and partitions.
// The end that dials applies them in both directions, so accepted connections stay bare and
// neither end needs to know who called.
package netem

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/test/lab/site"
	"github.com/shardline/shardline/test/rig/shape"
)

// windowBytes bounds what is in flight each way of a connection.
const windowBytes = 8 << 20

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
	cuts       shape.Setting[[]Cut]

	bridgeDials, peerDials atomic.Int64
}

// New returns a network without cuts.
func New(layout *site.Site, conditions Conditions) *Network {
	return &Network{site: layout, conditions: conditions}
}

// SetCuts replaces the cuts in force.
func (n *Network) SetCuts(inForce []Cut) { n.cuts.Set(inForce) }

func (n *Network) between(from, to site.Node) shape.Way {
	return n.cuts.Way(func(inForce []Cut) bool {
		return slices.ContainsFunc(inForce, func(c Cut) bool { return c.holds(from) != c.holds(to) })
	})
}

// Dialer returns a node's dial function. Without conditions, its connections are bare.
func (n *Network) Dialer(from site.Node) func(context.Context, string) (net.Conn, error) {
	// The product sets its own keep-alive, and a browser's is too rare to count.
	dialer := net.Dialer{KeepAlive: -1}
	if own := n.site.Address(from).Addr(); own.IsLoopback() {
		// Bridges dial a peer back at the address that it called from.
		dialer.LocalAddr = &net.TCPAddr{IP: own.AsSlice()}
	}
	var down, up shape.Bottleneck
	if !from.Bridge {
		down.BytesPerS, up.BytesPerS = n.conditions.PeerBytesPerS, n.conditions.PeerBytesPerS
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
		way := n.between(from, to)
		if !shape.Sleep(n.conditions.RoundTrip, ctx.Done()) || !way.Await(ctx.Done()) {
			return nil, ctx.Err()
		}
		conn, err := dialer.DialContext(ctx, "tcp4", address)
		if err != nil {
			return nil, err
		}
		if n.conditions.Partitions {
			conn = shape.Gate(conn, way, way)
		}
		if n.conditions.RoundTrip > 0 || down.BytesPerS > 0 {
			conn = bothWays(conn, n.conditions.RoundTrip, &down, &up)
		}
		return conn, nil
	}
}

// Dials returns how many dials the process has begun.
func (n *Network) Dials() (ofBridges, ofPeers int64) { return n.bridgeDials.Load(), n.peerDials.Load() }

// Phone returns the dial function of a peer that is alone on a slow link.
func Phone(roundTrip time.Duration, bytesPerS float64) func(context.Context, string) (net.Conn, error) {
	down, up := &shape.Bottleneck{BytesPerS: bytesPerS}, &shape.Bottleneck{BytesPerS: bytesPerS}
	return func(ctx context.Context, address string) (net.Conn, error) {
		if !shape.Sleep(roundTrip, ctx.Done()) {
			return nil, ctx.Err()
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return bothWays(conn, roundTrip, down, up), nil
	}
}

func bothWays(conn net.Conn, roundTrip time.Duration, down, up *shape.Bottleneck) net.Conn {
	conn = shape.Outbound(conn, shape.Path{Delay: roundTrip / 2, Narrow: up, WindowBytes: windowBytes})
	return shape.Inbound(conn, shape.Path{Delay: roundTrip / 2, Narrow: down, WindowBytes: windowBytes})
}
