package mesh

import (
	"fmt"
	"net/netip"

	"github.com/shardline/shardline/internal/proto/wire"
)

// RelayState is whether a peer relays. The public package says what each means.
type RelayState string

// The states.
const (
	Relaying    RelayState = "relaying"
	Leaf        RelayState = "leaf"
	Untested    RelayState = "untested"
	Unreachable RelayState = "unreachable"
	Forbidden   RelayState = "forbidden"
	Overloaded  RelayState = "overloaded"
)

// RelayStatus says whether a peer relays, and if not, why.
type RelayStatus struct {
	State RelayState `json:"state"`
	// Address is where others would connect to the peer, as its bridge sees it. It is empty until that has said so.
	Address string `json:"address,omitempty"`
	// Reason is for people to read, and is empty while the peer relays.
	Reason string `json:"reason,omitempty"`
}

// Relay returns the node's RelayStatus.
func (n *Node) Relay() RelayStatus {
	var shown string
	if address, err := netip.ParseAddrPort(n.reached.GetAddress()); err == nil {
		shown = netip.AddrPortFrom(address.Addr().WithZone(""), address.Port()).String()
	}
	switch finding := n.reached.GetFinding(); {
	case n.Meshless:
		return RelayStatus{Leaf, "", "it connects by WebSockets"}
	case n.ListenPort == 0:
		return RelayStatus{Leaf, "", "it has no address to listen at"}
	case finding == wire.Reach_FINDING_FORBIDDEN:
		return RelayStatus{Forbidden, shown, fmt.Sprintf("%s is outside the network's dial ranges", shown)}
	case finding == wire.Reach_FINDING_UNREACHED:
		return RelayStatus{Unreachable, shown, fmt.Sprintf(
			"its bridge could not connect to it at %s; open or forward that port, or tell the peer which port is forwarded", shown)}
	case finding != wire.Reach_FINDING_REACHED:
		return RelayStatus{Untested, "", "no bridge has tested its address yet"}
	case n.Lagging():
		return RelayStatus{Overloaded, shown, "its own link or processor is full"}
	}
	return RelayStatus{State: Relaying, Address: shown}
}
