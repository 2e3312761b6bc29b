package mesh

import (
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The ladder's deadlines, each lengthened by the round trip. With a beat every second they add up
// to about 1.7 s on a fast network and 3.5 s at 300 ms, for a peer at the greatest depth.
const (
	parentTime = 100 * time.Millisecond
	// hopTime lets shallower peers act first, so that their repair heals the subtree.
	hopTime    = 60 * time.Millisecond
	lazyTime   = 200 * time.Millisecond
	bridgeTime = 700 * time.Millisecond
	// maxStrikes is how many repairs in a row cost a parent its place.
	maxStrikes = 2
	// awayTime without a fresh beat leaves a peer that changes its bridge no time for the ladder.
	awayTime = 2 * time.Second
)

type step int

const (
	level step = iota
	awaitingParent
	askedNeighbour
	askedBridge
)

// ladder is the state of a channel that the bridge says is behind. Only verified progress ends it,
// so a parent gains nothing by answering or by trickling.
type ladder struct {
	step step
	next time.Duration
	// target is the head that the steps are timed for, and newest the latest one heard of.
	target, newest uint64
	strikes        int
	// answered is whether the lazy neighbour has ended the last pull.
	answered bool
}

func (n *Node) learnHeads(now time.Duration, heads []*wire.Head) {
	for _, head := range heads {
		ch := n.channels.Get(head.Channel)
		if ch == nil || !ch.window.Head.Known {
			// Until a Join is answered, a beat may still be of the epoch before.
			continue
		}
		ch.ladder.newest = max(ch.ladder.newest, head.Seq)
		if ch.ladder.step == level {
			n.startLadder(now, ch)
		}
		if ch.ladder.step == level && head.Seq > ch.ladder.target {
			ch.ladder.strikes = 0
		}
	}
}

func (n *Node) startLadder(now time.Duration, ch *channel) {
	l := &ch.ladder
	l.step = level
	if l.newest > ch.window.Head.Seq {
		l.step, l.target = awaitingParent, l.newest
		l.next = now + parentTime + time.Duration(ch.depth())*(hopTime+n.Uplink.RTT()/2)
		if n.congested() {
			l.next = min(l.next, now+congestedParentTime)
		}
		n.waiting.Put(ch, ch)
	}
}

func (n *Node) advanceLadder(now time.Duration, ch *channel) {
	l := &ch.ladder
	if l.step == level || ch.window.Head.Seq < l.target {
		return
	}
	if l.step == awaitingParent {
		l.strikes = 0
	} else {
		// What a repair brought is not to the parent's credit at the next beat.
		l.target = ch.window.Head.Seq
	}
	n.startLadder(now, ch)
}

func (n *Node) climb(now time.Duration, ch *channel, pulls *pulls) {
	l := &ch.ladder
	switch l.step {
	case awaitingParent:
		if n.congested() {
			n.pullBehind(now, pulls)
			return
		}
		n.strike(now, ch, maxStrikes)
		for _, other := range []*neighbour{ch.parent, ch.lazy} {
			if other != nil {
				n.ask(now, other, ch, pulls)
			}
		}
		if ch.lazy != nil || ch.grafting != nil && !ch.fed {
			l.step, l.next = askedNeighbour, now+lazyTime+n.Uplink.RTT()
			return
		}
	case askedNeighbour:
		if ch.lazy != nil && !ch.ladder.answered && !n.congested() {
			n.abandon(now, ch, ch.lazy)
		}
	default:
		n.Uplink.Suspect(now)
	}
	n.askBridge(now, ch, pulls)
}

func (n *Node) strike(now time.Duration, ch *channel, limit int) {
	if ch.ladder.strikes++; ch.ladder.strikes >= limit && ch.parent != nil {
		n.abandon(now, ch, ch.parent)
	}
}

func (n *Node) askBridge(now time.Duration, ch *channel, pulls *pulls) {
	ch.ladder.step, ch.ladder.next = askedBridge, now+bridgeTime+n.Uplink.RTT()+n.Uplink.Lag()
	if n.bridge != 0 {
		pulls.add(n.bridge, ch)
	}
}

// pullAll skips the ladder for a peer that is late already.
func (n *Node) pullAll() {
	var pulls pulls
	for ch := range n.channels.All {
		if !ch.fed {
			pulls.add(n.bridge, ch)
		}
	}
	pulls.send(n.Effects)
}

// pullEnded moves on at once from a lazy neighbour that has sent all it has.
func (n *Node) pullEnded(now time.Duration, from *neighbour, have *wire.Have) {
	for _, head := range have.Heads {
		if ch := n.channels.Get(head.Channel); ch != nil && ch.lazy == from && ch.ladder.step == askedNeighbour {
			ch.ladder.answered, ch.ladder.next = true, now
		}
	}
}

// pulls gathers one request for each link, however many channels are behind.
type pulls struct {
	byLink ordered.Map[wire.LinkID, *pull]
}

type pull struct {
	link wire.LinkID
	wire.Pull
}

func (p *pulls) add(link wire.LinkID, ch *channel) {
	request := p.byLink.Get(link)
	if request == nil {
		request = &pull{link: link}
		p.byLink.Put(link, request)
	}
	ch.ladder.answered = false
	request.After = append(request.After, &wire.Head{Channel: ch.name, Seq: ch.window.Head.Seq})
}

func (p *pulls) send(links wire.Links) {
	for request := range p.byLink.All {
		links.Send(request.link, &request.Pull)
	}
}
