package mesh

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// openGraftTime is the wait for a neighbour whose link is open, while nobody pushes.
	openGraftTime = 250 * time.Millisecond
	// dialGraftTime is the wait for one that must be dialled, while the bridge pushes.
	dialGraftTime = 2 * time.Second
	// maxReturns bounds a leaf's tries to go back to a parent that it has lost.
	maxReturns = 4
)

// upstream is where a channel comes from: a parent, or else the bridge. Only for the moment of
// a graft onto the lazy neighbour is it neither. A node that is sinking has a parent, and is fed.
type upstream struct {
	// fed is whether the bridge pushes.
	fed    bool
	parent *neighbour
	// path leads from the root down to the parent.
	path []uint64
	told footing
	// lazy is asked for repairs, and is the first choice for a new parent.
	lazy     *neighbour
	grafting *neighbour
	graftBy  time.Duration
	// contacts have not been tried yet.
	contacts []*wire.Contact
	// referrals counts the contacts taken from peers since the last parent or introduction.
	referrals int
	ticket    *wire.Ticket
	// former is the parent that it lost last, and returns the tries to go back to it that are left.
	former  *neighbour
	returns int
	// lostPath is the length of its path when it lost a parent, until its bridge names another.
	lostPath int
}

func (u *upstream) uses(other *neighbour) bool {
	return other == u.parent || other == u.lazy || other == u.grafting
}

func (u *upstream) depth() int { return len(u.path) + 1 }

func (n *Node) introduced(now time.Duration, offer *wire.Introduce) {
	ch := n.channels.Get(offer.Channel)
	if ch == nil || offer.Ticket == nil || !ch.window.Head.Known {
		return
	}
	renewed := offer.Ticket.ExpiresMs != ch.ticket.GetExpiresMs()
	ch.ticket, ch.referrals = offer.Ticket, 0
	for _, other := range []*neighbour{ch.parent, ch.lazy} {
		if other != nil && renewed {
			n.sendGraft(ch, other, other == ch.parent)
		}
	}
	if len(offer.Contacts) > 0 {
		ch.lostPath = 0
	}
	ch.contacts = slices.Concat(offer.Contacts, ch.contacts)
	ch.contacts = ch.contacts[:min(len(ch.contacts), maxContacts)]
	n.seek(now, ch)
}

func (n *Node) sendGraft(ch *channel, other *neighbour, eager bool) {
	n.Effects.Send(other.link, &wire.Graft{
		Channel: ch.name, Ticket: ch.ticket, Eager: eager, After: ch.window.Head.Seq, ListenPort: n.ListenPort,
	})
}

func (u *upstream) seeking() bool {
	return len(u.contacts) > 0 && u.grafting == nil && (u.parent == nil || u.lazy == nil)
}

// seek fills whichever edge the channel lacks from its contacts: a parent first, then a lazy one.
func (n *Node) seek(now time.Duration, ch *channel) {
	for ch.seeking() && n.takeDial(now) {
		other := n.reach(now, ch.contacts[0])
		ch.contacts = ch.contacts[1:]
		switch {
		case other == nil || other == ch.parent:
		case ch.parent == nil:
			n.graft(now, ch, other, dialGraftTime+4*n.Uplink.RTT())
		default:
			ch.lazy = other
			other.edges++
			n.sendGraft(ch, other, false)
		}
	}
}

// goBack has a leaf without a parent try its former one, whenever that is no longer shunned. A bridge
// offers only its own peers, so it may have none if the parent or the leaf came back on another.
func (n *Node) goBack(now time.Duration, ch *channel) {
	if n.ListenPort == 0 && ch.fed && ch.grafting == nil && len(ch.contacts) == 0 && ch.returns > 0 && n.shunned[ch.former.key.Hop()] <= now {
		ch.returns--
		ch.contacts = append(ch.contacts, ch.former.contact())
	}
}

func (n *Node) graft(now time.Duration, ch *channel, other *neighbour, wait time.Duration) {
	if other == ch.lazy {
		ch.lazy = nil
	} else {
		other.edges++
	}
	ch.grafting, ch.graftBy = other, now+wait+n.slack()
	n.waiting.Put(ch, ch)
	n.sendGraft(ch, other, true)
	if ch.told = (footing{paused: ch.fed && ch.hasChildren()}); ch.told.paused {
		n.sendFooting(ch, other, ch.told)
	}
}

// hear handles a frame from a neighbour that this node dialled.
func (n *Node) hear(now time.Duration, from *neighbour, frame *wire.Frame) {
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Run:
		n.receive(now, from, kind.Run)
	case *wire.Frame_Grafted:
		n.grafted(now, from, kind.Grafted)
	case *wire.Frame_Have:
		n.pullEnded(now, from, kind.Have)
	case *wire.Frame_Prune:
		if ch := n.channels.Get(kind.Prune.Channel); ch != nil && ch.uses(from) {
			n.exchange(ch, kind.Prune.Contacts)
			n.lose(now, ch, from)
		}
	case *wire.Frame_Goodbye:
		n.disconnect(now, from)
	}
}

// exchange keeps one of a neighbour's suggestions, but follows no chain of referrals for long.
func (n *Node) exchange(ch *channel, contacts []*wire.Contact) {
	if len(contacts) == 0 || len(ch.contacts) >= maxContacts || ch.referrals >= maxContacts {
		return
	}
	ch.referrals++
	// It may wait for hours, and only a copy lets go of its frame.
	chosen := contacts[n.Rand.IntN(len(contacts))]
	if key, ok := identity.FromBytes(chosen.Identity); ok && n.netmap.MayDial(chosen.Address) {
		ch.contacts = append(ch.contacts, &wire.Contact{Identity: key[:], Address: strings.Clone(chosen.Address)})
	}
}

func (n *Node) grafted(now time.Duration, from *neighbour, answer *wire.Grafted) {
	ch := n.channels.Get(answer.Channel)
	switch {
	case ch == nil:
		return
	case !ch.uses(from):
		// Its Prune has crossed a Graft. It would keep the place, and push, until the ticket ran out.
		n.Effects.Send(from.link, &wire.Prune{Channel: ch.name})
		return
	case !answer.Eager || from == ch.lazy:
		return
	}
	// A path through a peer that has just failed this one is about to fail too.
	unsound := func(hop uint64) bool { return hop == n.Self.Hop() || from == ch.grafting && n.shunned[hop] > now }
	tooLong := from == ch.grafting && ch.tooLong(answer.Path)
	if tooLong || len(answer.Path) == 0 || len(answer.Path) >= wire.MaxDepth || slices.ContainsFunc(answer.Path, unsound) {
		n.Effects.Send(from.link, &wire.Prune{Channel: ch.name})
		n.lose(now, ch, from)
		return
	}
	n.setPath(ch, answer.Path)
	if from == ch.grafting {
		ch.parent, ch.grafting, ch.referrals, ch.ladder.strikes = from, nil, 0, 0
		ch.fed, ch.told.depth = ch.agreedDepth() < ch.depth(), ch.depth()
		n.exchange(ch, answer.Contacts)
	}
	n.settle(ch)
	n.seek(now, ch)
}

// tooLong keeps a relay with children from sinking, unless its bridge says so, and from the last level.
// The deepest of its subtree would have to leave, and find parents of their own.
func (ch *channel) tooLong(path []uint64) bool {
	return len(path) > cmp.Or(ch.lostPath, wire.MaxDepth-2) && ch.hasChildren()
}

// abandon gives up on a neighbour that has not kept its side of an edge.
func (n *Node) abandon(now time.Duration, ch *channel, other *neighbour) {
	n.shun(now, other)
	n.Effects.Send(other.link, &wire.Prune{Channel: ch.name})
	n.lose(now, ch, other)
}

// lose forgets an upstream edge and replaces it. An orphan tries its lazy neighbour once; past
// that the bridge pushes until a new parent does, so no search ever stalls delivery.
func (n *Node) lose(now time.Duration, ch *channel, other *neighbour) {
	if !ch.uses(other) {
		return
	}
	other.edges--
	switch other {
	case ch.lazy:
		ch.lazy = nil
	case ch.grafting:
		ch.grafting = nil
	default:
		ch.parent, ch.former, ch.returns = nil, other, maxReturns
		ch.lostPath = len(ch.path)
		if ch.lazy != nil {
			n.graft(now, ch, ch.lazy, openGraftTime+2*n.Uplink.RTT())
		}
	}
	if ch.parent == nil && ch.grafting == nil {
		ch.fed = true
		n.setPath(ch, nil)
		n.report(ch)
	}
	n.seek(now, ch)
}

// dropEdges ends all of a channel's edges, in both directions.
func (n *Node) dropEdges(now time.Duration, ch *channel) {
	for _, other := range []*neighbour{ch.parent, ch.lazy, ch.grafting} {
		if other != nil {
			other.edges--
			n.Effects.Send(other.link, &wire.Prune{Channel: ch.name})
		}
	}
	ch.upstream = upstream{}
	n.pruneWhere(now, ch, func(*edge) bool { return true })
}

// standing is what the bridge has been told of a node's place in a mesh.
type standing struct {
	fed                   bool
	depth, room, leafRoom int
}

func (n *Node) report(ch *channel) {
	current := standing{fed: ch.fed}
	if n.ListenPort != 0 {
		current.depth = ch.depth()
		current.room, current.leafRoom = n.room(ch)
	}
	if current == ch.reported || n.bridge == 0 {
		return
	}
	ch.reported = current
	n.Effects.Send(n.bridge, &wire.Standing{
		Channel: ch.name, Eager: ch.fed, After: ch.window.Head.Seq,
		Depth: uint32(current.depth), Room: uint32(current.room), LeafRoom: uint32(current.leafRoom),
	})
}
