package mesh

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Source is who brought a live message, and why.
type Source string

// The sources.
const (
	// BridgePush is the bridge, for a channel that has no parent.
	BridgePush Source = "bridge"
	// RestingPush is the bridge, for a peer that has left its meshes to rest.
	RestingPush Source = "resting"
	// ParentPush is another peer.
	ParentPush Source = "parent"
	// Repair is the bridge, in place of a parent that was late.
	Repair Source = "repair"
)

// Route is how a live message reached a peer. Its times count back from when the route was asked for.
type Route struct {
	Source Source
	// Depth is the peer's number of hops from a bridge at that time.
	Depth int
	// Arrived is how long ago the peer got it.
	Arrived time.Duration
	// Missed is how long ago a heartbeat had shown the channel to be behind, and Pulled how long ago
	// the peer had then asked its bridge. Each is zero if that had not happened.
	Missed, Pulled time.Duration
	// Relays has the age of the message's batch at each relay on its way, from the bridge down, by their own word.
	Relays []time.Duration
	// Age is the same at this peer.
	Age time.Duration
	// Lag is how long frames from the bridge had lately queued.
	Lag time.Duration
}

const (
	// keptReceipts covers a window's age at the usual tick.
	keptReceipts = 16
	trailStep    = 40 * time.Millisecond
)

// trail is a Run's.
type trail uint64

func (t trail) then(age time.Duration) trail {
	const hops = 1<<(8*wire.MaxDepth) - 1
	return (t<<8 | trail(min(max(age/trailStep, 0)+1, math.MaxUint8))) & hops
}

func (t trail) ages() (ages []time.Duration) {
	for ; t&math.MaxUint8 != 0; t >>= 8 {
		ages = append(ages, time.Duration(t&math.MaxUint8-1)*trailStep)
	}
	slices.Reverse(ages)
	return ages
}

// receipt is what a node remembers of one run's coming.
type receipt struct {
	after, through uint64
	source         Source
	depth          int32
	// age is this node's own step of the trail.
	age                         uint8
	at, missedAt, pulledAt, lag time.Duration
	trail                       trail
}

// noteReceipt takes new messages, before the channel's head and ladder move.
func (n *Node) noteReceipt(now time.Duration, ch *channel, from *neighbour, news chain.Run, came trail) {
	a := receipt{after: news.After(), through: news.Through(), source: Repair, depth: int32(ch.depth()), at: now, lag: n.Uplink.Lag()}
	switch {
	case from != nil:
		a.source, a.trail = ParentPush, came
	case n.rest.resting:
		a.source = RestingPush
	case ch.fed():
		a.source = BridgePush
	}
	if ch.ladder.step != level {
		a.missedAt, a.pulledAt = ch.ladder.missedAt, ch.ladder.pulledAt
	}
	// The node's network time is behind by as much as the beat that set it was late.
	ch.trail = a.trail.then(now - ch.ladder.savedAt + n.Uplink.BeatLateness())
	a.age = uint8(ch.trail)
	ch.receipts = append(slices.Delete(ch.receipts, 0, len(ch.receipts)/keptReceipts), a)
}

func (ch *channel) forgetReceipts(now time.Duration) {
	if len(ch.receipts) > 0 && now-ch.receipts[len(ch.receipts)-1].at > windowAge {
		ch.receipts = nil
	}
}

// Route tells how a message came, if it came live and lately.
func (n *Node) Route(now time.Duration, channel string, seq uint64) (Route, bool) {
	ch := n.channels.Get(channel)
	if ch == nil {
		return Route{}, false
	}
	i := slices.IndexFunc(ch.receipts, func(a receipt) bool { return a.after < seq && seq <= a.through })
	if i < 0 {
		return Route{}, false
	}
	ago := func(at time.Duration) time.Duration {
		if at == 0 {
			return 0
		}
		return now - at
	}
	a := ch.receipts[i]
	return Route{Source: a.source, Depth: int(a.depth), Arrived: now - a.at, Missed: ago(a.missedAt), Pulled: ago(a.pulledAt),
		Relays: a.trail.ages(), Age: time.Duration(a.age-1) * trailStep, Lag: a.lag}, true
}
