//go:build linux

package rig

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	regions  = 3
	maxHosts = 250

	ipHeaderBytes = 20
	portsBytes    = 4
)

// Paths describes the network between the hosts. Host h is in region h mod 3, as is bridge h.
type Paths struct {
	Hosts, BridgeHosts int
	// RoundTrip and Loss hold between two regions. Loss is the share of the packets, each way.
	RoundTrip time.Duration
	Loss      float64
	// LastMile is the most that a peer's connection adds to its round trip. Half add under an eighth of it.
	LastMile time.Duration
}

// address exists only inside the hosts' namespaces, which have no way out.
func address(host int) netip.Addr { return netip.AddrFrom4([4]byte{10, 9, 0, byte(host + 1)}) }

// route returns the host that an IP packet is for and its time on the way, or false if it is lost.
func (p Paths) route(from int, packet []byte, random *rand.Rand) (to int, delay time.Duration, arrives bool) {
	if len(packet) < ipHeaderBytes+portsBytes || packet[0]>>4 != 4 {
		return 0, 0, false
	}
	to = int(packet[ipHeaderBytes-1]) - 1
	if to < 0 || to >= p.Hosts {
		return 0, 0, false
	}
	if max(from, to) >= p.BridgeHosts {
		delay = p.lastMile(packet[ipHeaderBytes:]) / 2
	}
	if from%regions == to%regions {
		return to, delay, true
	}
	return to, delay + p.RoundTrip/2, random.Float64() >= p.Loss
}

// lastMile is the same for all packets of a connection, both ways, so that none passes another.
func (p Paths) lastMile(ports []byte) time.Duration {
	connection := binary.BigEndian.Uint16(ports) ^ binary.BigEndian.Uint16(ports[2:])
	_, draw := math.Modf(float64(connection) * math.Phi)
	return time.Duration(draw * draw * draw * float64(p.LastMile))
}
