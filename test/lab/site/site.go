// Package site says where each node of a run lives and which key it holds. Every machine works
// that out alike, from the same arguments.
package site

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"slices"
)

// With a list of hosts, a machine's nodes listen on ports counted from the first: its bridges,
// then their WebSockets, their admin handlers, the referee and its peers.
const (
	maxLocalBridges  = 50
	webPortsOffset   = 50
	adminPortsOffset = 100
	peerPortsOffset  = 200
)

// Without a list, each node has a loopback address of its own, and all use the same port.
var (
	firstBridgeIP = netip.MustParseAddr("127.0.64.1")
	firstAdminIP  = netip.MustParseAddr("127.0.128.1")
	firstPeerIP   = netip.MustParseAddr("127.1.0.1")
)

// Node names a server or a peer. Gateways count as bridges here, with the numbers after theirs.
type Node struct {
	Bridge bool
	Number int
}

// BridgeNode names a bridge by its number in the trace.
func BridgeNode(number int) Node { return Node{Bridge: true, Number: number} }

// PeerNode names a peer.
func PeerNode(number int) Node { return Node{Number: number} }

func (n Node) String() string {
	if n.Bridge {
		return fmt.Sprint("bridge-", n.Number)
	}
	return fmt.Sprint("peer-", n.Number)
}

// Site is the layout of a run.
type Site struct {
	Secret         string
	Peers, Bridges int
	// With Gateways, the phones use only those.
	Gateways   int
	ShardPeers int
	TickMs     int
	// With Phones the servers take wss://, and with Zoned the map gives them zones.
	Phones, Zoned bool
	// Hosts is empty for a run on one machine.
	Hosts []netip.Addr
	// BridgeHosts is how many of the first hosts carry the bridges and no peers. With 0, every
	// host carries both.
	BridgeHosts int
	Port        uint16
	// LocalWebPort takes the phones of a run on one machine.
	LocalWebPort uint16
}

// Check reports why the nodes do not fit the hosts.
func (s *Site) Check() error {
	switch {
	case len(s.Hosts) == 0:
		return nil
	case s.BridgeHosts < 0 || s.BridgeHosts >= len(s.Hosts):
		return fmt.Errorf("%d bridge hosts leave none of the %d hosts for peers", s.BridgeHosts, len(s.Hosts))
	case s.Servers() > maxLocalBridges*s.bridgeMachines():
		return fmt.Errorf("a host can carry at most %d bridges and gateways", maxLocalBridges)
	case int(s.Port)+peerPortsOffset+s.peersPerMachine() > 1<<16:
		return fmt.Errorf("%d peers a host do not fit in the ports from %d", s.peersPerMachine(), s.Port)
	}
	for i, host := range s.Hosts {
		if slices.Index(s.Hosts, host) != i {
			return fmt.Errorf("two hosts have the address %s", host)
		}
	}
	return nil
}

// Servers counts the bridges and the gateways.
func (s *Site) Servers() int { return s.Bridges + s.Gateways }

// IsGateway tells a server's kind by its number.
func (s *Site) IsGateway(server int) bool { return server >= s.Bridges }

// ServerName is for logs and files.
func (s *Site) ServerName(server int) string {
	if s.IsGateway(server) {
		return fmt.Sprint("gateway-", server)
	}
	return BridgeNode(server).String()
}

// WebServers returns the numbers of those that take phones.
func (s *Site) WebServers() (servers []int) {
	for server := range s.Servers() {
		if s.IsGateway(server) || s.Phones && s.Gateways == 0 {
			servers = append(servers, server)
		}
	}
	return servers
}

// Machines returns how many machines play the trace.
func (s *Site) Machines() int { return max(len(s.Hosts), 1) }

func (s *Site) bridgeMachines() int {
	if s.BridgeHosts > 0 {
		return s.BridgeHosts
	}
	return s.Machines()
}

func (s *Site) peersPerMachine() int {
	machines := s.Machines() - s.BridgeHosts
	return max((s.Peers+machines-1)/machines, 1)
}

// MachineOf returns the index of a node's machine. Bridges are dealt out in turn, and peers in
// blocks of consecutive numbers.
func (s *Site) MachineOf(node Node) int {
	if node.Bridge {
		return node.Number % s.bridgeMachines()
	}
	return s.BridgeHosts + node.Number/s.peersPerMachine()
}

// Address returns where a node accepts links.
func (s *Site) Address(node Node) netip.AddrPort {
	switch {
	case len(s.Hosts) == 0 && node.Bridge:
		return netip.AddrPortFrom(advance(firstBridgeIP, node.Number), s.Port)
	case len(s.Hosts) == 0:
		return netip.AddrPortFrom(advance(firstPeerIP, node.Number), s.Port)
	case node.Bridge:
		return netip.AddrPortFrom(s.Hosts[s.MachineOf(node)], s.Port+uint16(node.Number/s.bridgeMachines()))
	}
	return netip.AddrPortFrom(s.Hosts[s.MachineOf(node)], s.Port+peerPortsOffset+uint16(node.Number%s.peersPerMachine()))
}

// Web returns where a bridge accepts phones. It shares its IP address with Address, since a phone that has a post changes only the port.
func (s *Site) Web(bridge int) netip.AddrPort {
	links := s.Address(BridgeNode(bridge))
	if len(s.Hosts) == 0 {
		return netip.AddrPortFrom(links.Addr(), s.LocalWebPort)
	}
	return netip.AddrPortFrom(links.Addr(), links.Port()+webPortsOffset)
}

// WebURL is Web as a map has it.
func (s *Site) WebURL(bridge int) string { return "wss://" + s.Web(bridge).String() }

// Admin returns where a bridge serves its admin handler.
func (s *Site) Admin(bridge int) netip.AddrPort {
	if len(s.Hosts) == 0 {
		return netip.AddrPortFrom(advance(firstAdminIP, bridge), s.Port)
	}
	links := s.Address(BridgeNode(bridge))
	return netip.AddrPortFrom(links.Addr(), links.Port()+adminPortsOffset)
}

// Referee returns where the first of several machines tells the others which bridge a fault hits.
func (s *Site) Referee() netip.AddrPort {
	return netip.AddrPortFrom(s.Hosts[0], s.Port+peerPortsOffset-1)
}

// NodeAt is the inverse of Address and of Web.
func (s *Site) NodeAt(address netip.AddrPort) Node {
	if len(s.Hosts) == 0 {
		if address.Addr().Less(firstPeerIP) {
			return BridgeNode(int(number(address.Addr()) - number(firstBridgeIP)))
		}
		return PeerNode(int(number(address.Addr()) - number(firstPeerIP)))
	}
	machine, offset := slices.Index(s.Hosts, address.Addr()), int(address.Port()-s.Port)
	if offset < peerPortsOffset {
		return BridgeNode(offset%webPortsOffset*s.bridgeMachines() + machine)
	}
	return PeerNode((machine-s.BridgeHosts)*s.peersPerMachine() + offset - peerPortsOffset)
}

// Range returns the smallest range that holds every node's address.
func (s *Site) Range() netip.Prefix {
	if len(s.Hosts) == 0 {
		return netip.MustParsePrefix("127.0.0.0/8")
	}
	covering := netip.PrefixFrom(s.Hosts[0], 32)
	for _, host := range s.Hosts {
		for !covering.Contains(host) {
			covering = netip.PrefixFrom(s.Hosts[0], covering.Bits()-1).Masked()
		}
	}
	return covering
}

// Key derives a private key from the run's secret.
func (s *Site) Key(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name + "\x00" + s.Secret))
	return ed25519.NewKeyFromSeed(seed[:])
}

// NetworkKey signs the map.
func (s *Site) NetworkKey() ed25519.PrivateKey { return s.Key("network") }

// GatewayKey is the credential that all gateways share.
func (s *Site) GatewayKey() ed25519.PrivateKey { return s.Key("gateways") }

// IssuerKey signs grants.
func (s *Site) IssuerKey() ed25519.PrivateKey { return s.Key("issuer") }

// Bound returns exactly a loopback address, and every interface for any other, since the address by
// which others know a host need not be one of its own.
func Bound(address netip.AddrPort) netip.AddrPort {
	if address.Addr().IsLoopback() {
		return address
	}
	return netip.AddrPortFrom(netip.IPv4Unspecified(), address.Port())
}

// Listen accepts a node's connections.
func Listen(address netip.AddrPort) (net.Listener, error) {
	return net.Listen("tcp4", Bound(address).String())
}

func number(ip netip.Addr) uint32 { return binary.BigEndian.Uint32(ip.AsSlice()) }

func advance(ip netip.Addr, by int) netip.Addr {
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, number(ip)+uint32(by))))
}
