package mesh

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// graftTime is the wait for a would-be parent, which may have to be dialled.
	graftTime = 2 * time.Second
	// maxReturns bounds a leaf's tries to go back to a parent that it has lost.
	maxReturns = 4
	// queuesCrossed is how many queues like the node's own a question and its answer may meet.
	queuesCrossed = 3
	// pushForgiveness is about how many pushes make a parent's lateness usual.
	pushForgiveness = 16
)

// upstream is where a channel comes from: a parent, or else the bridge. So no search for a parent ever
// stalls delivery. Only the bridge names parents, and it names shallow ones.
type upstream struct {
	parent *neighbour
	// path leads from the root down to the parent. It shows cycles and excess depth.
	path     []uint64
	grafting *neighbour
	graftBy  time.Duration
	// contacts have not been tried yet.
	contacts []*wire.Contact
	ticket   *wire.Ticket
	// former is the parent that it lost last, and returns the tries to go back to it that are left.
	former  *neighbour
	returns int
}

func (u *upstream) uses(other *neighbour) bool { return other == u.parent || other == u.grafting }

// fed reports whether the bridge is to push.
func (u *upstream) fed() bool { return u.parent == nil }

func (u *upstream) depth() int { return len(u.path) + 1 }

func (n *Node) introduced(now time.Duration, offer *wire.Introduce) {
	ch := n.channels.Get(offer.Channel)
	if ch == nil || offer.Ticket == nil || !ch.window.Head.Known {
		return
	}
	n.takeTagKey(offer.TagKey)
	renewed := offer.Ticket.ExpiresMs != ch.ticket.GetExpiresMs()
	if ch.ticket = offer.Ticket; ch.parent != nil && renewed {
		n.sendGraft(ch, ch.parent)
	}
	if ch.fed() && len(offer.Contacts) > 0 {
		ch.contacts = offer.Contacts
	}
	n.seek(now, ch)
}

func (n *Node) sendGraft(ch *channel, other *neighbour) {
	n.Effects.Send(other.link, &wire.Graft{Channel: ch.name, Ticket: ch.ticket, After: ch.window.Head.Seq, ListenPort: n.ListenPort})
}

func (u *upstream) seeking() bool { return len(u.contacts) > 0 && u.grafting == nil }

// seek asks the next contact to be the channel's parent.
func (n *Node) seek(now time.Duration, ch *channel) {
	for ch.seeking() && !n.Lagging() {
		other := n.reach(now, ch.contacts[0])
		if ch.contacts = ch.contacts[1:]; other != nil {
			other.edges++
			ch.grafting, ch.graftBy = other, now+graftTime+4*n.Uplink.RTT()+queuesCrossed*n.Uplink.Lag()
			n.waiting.Put(ch, ch)
			n.sendGraft(ch, other)
		}
	}
}

// goBack has a leaf without a parent try its former one, whenever that is no longer shunned. A bridge
// offers only its own peers, so it may have none if the parent or the leaf came back on another.
func (n *Node) goBack(now time.Duration, ch *channel) {
	if n.ListenPort == 0 && ch.fed() && ch.grafting == nil && len(ch.contacts) == 0 && ch.returns > 0 && n.shunned[ch.former.key.Hop()] <= now {
		ch.returns--
		ch.contacts = append(ch.contacts, ch.former.contact())
	}
}

// hear handles a frame from a neighbour that this node dialled.
func (n *Node) hear(now time.Duration, from *neighbour, frame *wire.Frame) {
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Run:
		if n.receive(now, from, kind.Run); !kind.Run.More {
			n.noteWait(now, from.link, from.transit.Waited(now, kind.Run.SentMs, pushForgiveness))
		}
	case *wire.Frame_Banned:
		n.hearOfBans(now, from, kind.Banned)
	case *wire.Frame_Grafted:
		n.grafted(now, from, kind.Grafted)
	case *wire.Frame_Prune:
		if ch := n.channels.Get(kind.Prune.Channel); ch != nil {
			n.lose(now, ch, from)
		}
	case *wire.Frame_Goodbye:
		n.disconnect(now, from)
	}
}

func (n *Node) grafted(now time.Duration, from *neighbour, answer *wire.Grafted) {
	ch := n.channels.Get(answer.Channel)
	if ch == nil {
		return
	}
	// A path through a peer that has just failed this one is about to fail too.
	unsound := func(hop uint64) bool { return hop == n.Self.Hop() || from == ch.grafting && n.shunned[hop] > now }
	// An edge that the node does not use is one whose Prune has crossed a Graft.
	if !ch.uses(from) || len(answer.Path) == 0 || len(answer.Path) >= wire.MaxDepth || slices.ContainsFunc(answer.Path, unsound) {
		n.Effects.Send(from.link, &wire.Prune{Channel: ch.name})
		n.lose(now, ch, from)
		return
	}
	n.setPath(ch, answer.Path)
	if from == ch.grafting {
		ch.parent, ch.grafting, ch.contacts, ch.ladder.strikes = from, nil, nil, 0
	}
	n.reportSource(ch)
}

// abandon gives up on a neighbour that has not kept its side of an edge.
func (n *Node) abandon(now time.Duration, ch *channel, other *neighbour) {
	n.shun(now, other)
	n.Effects.Send(other.link, &wire.Prune{Channel: ch.name})
	n.lose(now, ch, other)
}

// lose forgets an upstream edge. The bridge pushes until a new parent does.
func (n *Node) lose(now time.Duration, ch *channel, other *neighbour) {
	if !ch.uses(other) {
		return
	}
	if other.edges--; other == ch.parent {
		ch.former, ch.returns = other, maxReturns
	}
	ch.parent, ch.grafting = nil, nil
	n.setPath(ch, nil)
	n.reportSource(ch)
	n.seek(now, ch)
}

// dropEdges ends all of a channel's edges, in both directions.
func (n *Node) dropEdges(now time.Duration, ch *channel) {
	if other := cmp.Or(ch.parent, ch.grafting); other != nil {
		other.edges--
		n.Effects.Send(other.link, &wire.Prune{Channel: ch.name})
	}
	ch.upstream = upstream{}
	n.pruneWhere(now, ch, func(*edge) bool { return true })
}

// standing is what the bridge has been told of a node's place in a mesh.
type standing struct {
	fed, resting, serves  bool
	depth, room, leafRoom int
}

// reportSource tells the bridge at once to start or stop pushing. Depth and room wait for its next beat.
func (n *Node) reportSource(ch *channel) {
	if ch.fed() != ch.reported.fed {
		n.report(ch)
	}
}

func (n *Node) report(ch *channel) {
	current := standing{fed: ch.fed(), resting: n.rest.resting}
	if n.ListenPort != 0 {
		current.depth, current.serves = ch.depth(), len(ch.served) > 0
		current.room, current.leafRoom = n.room(ch)
	}
	if current == ch.reported || n.bridge == 0 {
		return
	}
	ch.reported = current
	n.Effects.Send(n.bridge, &wire.Standing{
		Channel: ch.name, Eager: ch.fed(), Resting: current.resting, Serves: current.serves, After: ch.window.Head.Seq,
		Depth: uint32(current.depth), Room: uint32(current.room), LeafRoom: uint32(current.leafRoom),
	})
}
