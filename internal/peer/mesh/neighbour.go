package mesh

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/peer/transit"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	shunTime    = 10 * time.Second
	silenceTime = 500 * time.Millisecond
	// idleTime is how long an inbound link may have no edge. The dialler closes its own sooner.
	idleTime = 5 * time.Second
)

// neighbour is a link to another peer. The dialler asks and the acceptor serves, so the two ends
// never both decide what an edge is.
type neighbour struct {
	link              wire.LinkID
	key               identity.Key
	inbound           bool
	address           netip.AddrPort
	edges             int
	train             follow.Train
	transit           transit.Gauge
	lastUsed, heardAt time.Duration
	// toldBans counts the relay's recent bans that it has been sent.
	toldBans int
	// answerBy is set while it has been silent since a pull.
	answerBy time.Duration
	// ticketed is set once an inbound one has shown a good ticket.
	ticketed bool
}

func (o *neighbour) contact() *wire.Contact {
	return &wire.Contact{Identity: o.key[:], Address: o.address.String()}
}

// Accept takes an inbound link, and reports false if there is no room for it.
func (n *Node) Accept(now time.Duration, link wire.LinkID, key identity.Key, host netip.Addr) bool {
	for other := range n.neighbours.All {
		if other.inbound && other.key == key {
			n.disconnect(now, other)
		}
	}
	if n.inbound >= MaxInbound || n.netmap == nil {
		return false
	}
	n.inbound++
	n.neighbours.Put(link, &neighbour{link: link, key: key, inbound: true, address: netip.AddrPortFrom(host, 0), lastUsed: now})
	return true
}

// Owns reports whether a link leads to a neighbour.
func (n *Node) Owns(link wire.LinkID) bool { return n.neighbours.Get(link) != nil }

// FromNeighbour handles a frame from another peer.
func (n *Node) FromNeighbour(now time.Duration, link wire.LinkID, frame *wire.Frame) {
	from := n.neighbours.Get(link)
	switch {
	case from == nil:
	case from.inbound:
		n.serve(now, from, frame)
	default:
		from.answerBy, from.heardAt = 0, now
		n.hear(now, from, frame)
	}
}

// LinkDown handles the loss of a neighbour's link.
func (n *Node) LinkDown(now time.Duration, link wire.LinkID) {
	lost := n.neighbours.Get(link)
	if lost == nil {
		return
	}
	n.neighbours.Delete(link)
	if lost.inbound {
		n.inbound--
	} else {
		n.shun(now, lost)
	}
	for ch := range n.channels.All {
		if lost.inbound {
			n.removeEdge(now, ch, lost)
		} else {
			n.lose(now, ch, lost)
		}
	}
}

func (n *Node) disconnect(now time.Duration, other *neighbour) {
	n.Effects.Close(other.link, nil)
	n.LinkDown(now, other.link)
}

// ask pulls from a neighbour. One that says nothing at all is gone, for all its channels at once.
func (n *Node) ask(now time.Duration, other *neighbour, ch *channel, pulls *pulls) {
	pulls.add(other.link, ch)
	if other.answerBy == 0 {
		other.answerBy = now + silenceTime + 2*n.Uplink.RTT() + queuesCrossed*n.Uplink.Lag()
		n.answerBy = min(n.answerBy, other.answerBy)
	}
}

func (n *Node) dropSilent(now time.Duration) {
	// A tick this late shows that the node itself was not listening.
	excused := now-n.answerBy > silenceTime/2
	n.answerBy = wire.Never
	for other := range n.neighbours.All {
		switch {
		case other.answerBy == 0 || excused:
			other.answerBy = 0
		case now >= other.answerBy:
			n.disconnect(now, other)
		default:
			n.answerBy = min(n.answerBy, other.answerBy)
		}
	}
}

func (n *Node) shun(now time.Duration, other *neighbour) { n.shunned[other.key.Hop()] = now + shunTime }

// reach returns a link to a contact, dialling if need be, or nil if it is unfit or links are used up.
func (n *Node) reach(now time.Duration, contact *wire.Contact) *neighbour {
	key, ok := identity.FromBytes(contact.Identity)
	if !ok || key == n.Self || key == (identity.Key{}) || n.shunned[key.Hop()] > now || !n.netmap.MayDial(contact.Address) {
		return nil
	}
	known := n.neighbours.Values()
	if i := slices.IndexFunc(known, func(o *neighbour) bool { return !o.inbound && o.key == key }); i >= 0 {
		return known[i]
	}
	if len(known)-n.inbound >= MaxOutbound {
		return nil
	}
	address := strings.Clone(contact.Address)
	other := &neighbour{link: n.Effects.Dial(address, key), key: key, address: netip.MustParseAddrPort(address), lastUsed: now}
	n.Effects.Send(other.link, &wire.Hello{
		Version: wire.Version, Network: n.netmap.Network[:], Role: wire.Role_ROLE_NEIGHBOUR, Shard: n.shard,
	})
	n.neighbours.Put(other.link, other)
	return other
}

func (n *Node) tidyNeighbours(now time.Duration) {
	for ch := range n.channels.All {
		n.goBack(now, ch)
		n.seek(now, ch)
	}
	for other := range n.neighbours.All {
		switch {
		case other.edges > 0:
		case other.inbound && now-other.lastUsed > idleTime:
			n.disconnect(now, other)
		case !other.inbound:
			n.Effects.Close(other.link, nil)
			n.neighbours.Delete(other.link)
		}
	}
	maps.DeleteFunc(n.shunned, func(_ uint64, until time.Duration) bool { return until <= now })
}
