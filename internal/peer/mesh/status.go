package mesh

import "github.com/shardline/shardline/internal/proto/identity"

// Counters count payloads that reached a peer live, since it started.
type Counters struct {
	// Received is all of them: the sum of the next four, and of those in rejected runs.
	Received   uint64 `json:"received"`
	FromPeers  uint64 `json:"from_peers"`
	FromBridge uint64 `json:"from_bridge"`
	Duplicates uint64 `json:"duplicates"`
	// Unjoined were for a channel that the peer was not in, as happens just after it leaves one.
	Unjoined uint64 `json:"unjoined"`
	// The repairs are the parts of FromPeers and FromBridge that had to be pulled.
	RepairsFromPeers  uint64 `json:"repairs_from_peers"`
	RepairsFromBridge uint64 `json:"repairs_from_bridge"`
	// Relayed were sent on to other peers.
	Relayed uint64 `json:"relayed"`
	// Rejected counts runs that were garbled, off the chain or falsely sealed.
	Rejected uint64 `json:"rejected"`
	// FromHistory came in pages, and are not part of Received.
	FromHistory uint64 `json:"from_history"`
	// SignatureChecks counts those of seals and tickets. The driver fills it in.
	SignatureChecks uint64 `json:"signature_checks"`
	// Rests counts the times that the peer left its meshes, because its own link or processor was full.
	Rests uint64 `json:"rests"`
}

// Neighbour is a link to another peer.
type Neighbour struct {
	Identity identity.Key `json:"identity"`
	Address  string       `json:"address"`
	Inbound  bool         `json:"inbound"`
}

// ChannelStatus is a peer's place in one channel's mesh.
type ChannelStatus struct {
	Channel string `json:"channel"`
	Head    uint64 `json:"head"`
	// Depth is the number of hops from a bridge.
	Depth int `json:"depth"`
	// Parent is the identity of the peer that pushes the channel, or "" while the bridge does.
	Parent   string `json:"parent"`
	Children int    `json:"children"`
}

// Neighbours lists the links to other peers.
func (n *Node) Neighbours() []Neighbour {
	list := make([]Neighbour, 0, n.neighbours.Len())
	for _, other := range n.neighbours.Values() {
		list = append(list, Neighbour{Identity: other.key, Address: other.address.String(), Inbound: other.inbound})
	}
	return list
}

// Channels lists the joined channels.
func (n *Node) Channels() []ChannelStatus {
	list := make([]ChannelStatus, 0, n.channels.Len())
	for _, ch := range n.channels.Values() {
		status := ChannelStatus{Channel: ch.name, Head: ch.window.Head.Seq, Depth: ch.depth(), Children: len(ch.served)}
		if ch.parent != nil {
			status.Parent = ch.parent.key.String()
		}
		list = append(list, status)
	}
	return list
}
