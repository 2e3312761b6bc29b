package mesh

import "github.com/shardline/shardline/internal/proto/wire"

// Warn tells the parents and children that a seat has fallen silent. Most of them have the same primary as this node.
func (n *Node) Warn(warning *wire.Beat) {
	for other := range n.neighbours.All {
		if other.edges > 0 {
			n.Effects.Send(other.link, warning)
		}
	}
}

// MayWarn reports whether a link's warnings count. Anyone can connect to a relay, so a caller needs a ticket first.
func (n *Node) MayWarn(link wire.LinkID) bool {
	other := n.neighbours.Get(link)
	return other != nil && (!other.inbound || other.ticketed)
}
