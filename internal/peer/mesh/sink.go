package mesh

import "github.com/shardline/shardline/internal/proto/wire"

// A relay that takes a longer path moves its whole subtree down, so it asks first. The path goes
// down the subtree, those whom it puts too deep leave, and the rest confirm it upward. Until all
// have, the relay is sinking: the bridge pushes to it, and its new parent only holds its place.
// So no peer is ever deeper than it has been told, even one that a cut keeps from hearing.
//
// A child that never confirms costs the bridge one stream, which it could also ask for itself.

// footing is what a parent has been told.
type footing struct {
	paused bool
	// depth is the greatest at which the node's subtree is ready for it to stand.
	depth int
}

// agreedDepth returns how deep the node can stand without any descendant being deeper than it knows.
func (ch *channel) agreedDepth() int {
	depth := ch.depth()
	for _, e := range ch.served {
		switch {
		case !e.eager:
		case e.leaf():
			// It has no subtree, so any level suits it.
			depth = min(depth, wire.MaxDepth-1)
		default:
			depth = min(depth, e.depth-1)
		}
	}
	return depth
}

// settle lets the bridge go once the subtree is ready, and tells the parent and the bridge what has changed.
func (n *Node) settle(ch *channel) {
	if ch.parent != nil {
		current := footing{depth: ch.agreedDepth()}
		if ch.fed = ch.fed && current.depth < ch.depth(); ch.fed {
			// Its subtree hangs from the bridge, so it need not hold up those above.
			current = footing{paused: true, depth: ch.depth()}
		}
		if n.ListenPort != 0 && (current.paused != ch.told.paused || current.depth > ch.told.depth) {
			n.sendFooting(ch, ch.parent, current)
		}
		ch.told = current
	}
	n.report(ch)
}

func (n *Node) sendFooting(ch *channel, to *neighbour, f footing) {
	n.Effects.Send(to.link, &wire.Standing{Channel: ch.name, Eager: !f.paused, After: ch.window.Head.Seq, Depth: uint32(f.depth)})
}

// noteFooting takes a child's word for its subtree, but for no more than the child has been told.
func (n *Node) noteFooting(from *neighbour, standing *wire.Standing) {
	ch := n.channels.Get(standing.Channel)
	if ch == nil {
		return
	}
	if e := ch.edgeTo(from); e != nil && e.eager {
		e.paused, e.has = !standing.Eager, max(e.has, standing.After)
		e.depth = max(e.depth, int(min(standing.Depth, uint32(ch.depth()+1))))
		n.relay(ch, e)
		n.settle(ch)
	}
}
