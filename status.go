package shardline

import (
	"time"

	"github.com/shardline/shardline/internal/peer/mesh"
	"github.com/shardline/shardline/internal/peer/peercore"
	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/identity"
)

// State is how well a peer is connected.
type State = uplink.State

// The states of a peer. In each of them it goes on trying, and loses nothing.
const (
	// StateConnecting has no bridge that answers.
	StateConnecting = uplink.Connecting
	// StateConnected is the ordinary state.
	StateConnected = uplink.Connected
	// StateStale has a bridge, but a joined channel gets no news: its home is out of reach, or it
	// waits for a grant from the backend.
	StateStale = uplink.Stale
)

// RelayState is whether a peer relays. In each of them it sends and receives as usual.
type RelayState = mesh.RelayState

// The states of a relay.
const (
	// RelayOn has been reached by a bridge, which sends it children as its channels need them.
	RelayOn = mesh.Relaying
	// RelayLeaf has no [Options.Listener].
	RelayLeaf = mesh.Leaf
	// RelayUntested has yet to hear from a bridge whether it can be reached.
	RelayUntested = mesh.Untested
	// RelayUnreachable is most likely behind NAT or a firewall. Its bridge tries again after 20 s, and then ever more seldom.
	RelayUnreachable = mesh.Unreachable
	// RelayForbidden has an address that the network's operator does not let nodes connect to.
	RelayForbidden = mesh.Forbidden
	// RelayOverloaded takes no children for now, since its own link or processor is full.
	RelayOverloaded = mesh.Overloaded
)

type (
	// RelayStatus says whether a peer relays, and if not, why.
	RelayStatus = mesh.RelayStatus
	// Neighbour is a link to another peer of the shard.
	Neighbour = mesh.Neighbour
	// ChannelStatus is the peer's place in one channel's mesh.
	ChannelStatus = mesh.ChannelStatus
)

// Counters count payloads, and the causes of dials, moves and timeouts, since the peer started.
type Counters struct {
	mesh.Counters
	uplink.Tally
}

// Status is a peer at one moment.
type Status struct {
	Identity Identity `json:"identity"`
	User     string   `json:"user"`
	Shard    int      `json:"shard"`
	// Bridge and Standby are names, or empty while there is none.
	Bridge  string `json:"bridge"`
	Standby string `json:"standby"`
	State   State  `json:"state"`
	// Time is the network's, which dates messages. It is zero until a bridge has told it.
	Time time.Time `json:"time,omitzero"`
	// Warning is why a bridge has turned down a grant, or the peer's key, within the last minute.
	Warning string `json:"warning,omitempty"`
	// Links counts all connections, to bridges and to peers.
	Links      int             `json:"links"`
	Relay      RelayStatus     `json:"relay"`
	Neighbours []Neighbour     `json:"neighbours"`
	Channels   []ChannelStatus `json:"channels"`
	Counters   Counters        `json:"counters"`
}

// Status reports the peer's links and counters.
func (p *Peer) Status() (status Status) {
	p.node.Inspect(func(core *peercore.Core, state State, links int) {
		status = Status{
			Identity: identity.Of(p.key), User: core.Uplink.User, Shard: int(core.Uplink.Membership.Shard), State: state, Links: links,
			Relay: core.Mesh.Relay(), Neighbours: core.Mesh.Neighbours(), Channels: core.Mesh.Channels(), Counters: Counters{core.Mesh.Counters, core.Uplink.Tally},
		}
		status.Bridge, status.Standby = core.Uplink.Bridges()
	})
	status.Warning, status.Time = p.node.Warning(), p.node.Time().UTC()
	return status
}
