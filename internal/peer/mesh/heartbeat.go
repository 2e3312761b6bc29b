package mesh

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// missedTicks without a round start a repair. Only the repair's own silence casts doubt on the bridge.
const missedTicks = 2

// heartbeat is what a node knows of a channel's rounds. Only its own bridge says that they are to come,
// and each is signed with its head and its time, so a relay can neither hide nor replay one.
type heartbeat struct {
	ticking bool
	// roundAt is when the newest was made, or else when they began to be owed.
	roundAt time.Duration
	// lastRound is the newest, as an empty run.
	lastRound *wire.Run
}

func (n *Node) learnTicking(now time.Duration, beat *wire.Beat) {
	if beat.Echo != 0 {
		return
	}
	n.signer, n.bridgeSlack = beat.Signer, time.Duration(beat.SlackMs)*time.Millisecond
	for ch := range n.channels.All {
		was := ch.ticking
		if ch.ticking = slices.Contains(beat.Ticking, ch.name); ch.ticking && !was {
			ch.roundAt = now
			n.waiting.Put(ch, ch)
		} else if was && !ch.ticking {
			n.advanceLadder(now, ch)
		}
	}
}

// newRound reports whether a seal is dated later than any before. A stale one counts only from the node's
// own bridge, which says in its beats what is to be done about that.
func (n *Node) newRound(ch *channel, from *neighbour, seal *wire.Seal) bool {
	return seal.GetRoundMs() > ch.lastRound.GetSeal().GetRoundMs() && (!seal.Stale || from == nil || seal.Signer == n.signer)
}

// noteRound takes a checked round, whose head the window holds.
func (n *Node) noteRound(now time.Duration, ch *channel, from *neighbour, run chain.Run, seal *wire.Seal) {
	age := time.Duration(n.Uplink.NetworkMs(now)-seal.RoundMs) * time.Millisecond
	if from == nil {
		age = 0
	} else if ch.ladder.step == level {
		ch.ladder.strikes = 0
	}
	ch.roundAt, ch.lastRound = max(ch.roundAt, now-max(age, 0)), chain.At(run.Through(), run.Hash()).Frame(ch.name, seal)
}

// missedAt returns when the next round counts as missing. Shallower peers act first, as on the ladder.
func (n *Node) missedAt(ch *channel) time.Duration {
	if !ch.ticking || ch.fed() || ch.ladder.step != level {
		return wire.Never
	}
	return ch.roundAt + missedTicks*n.netmap.Limits.Tick() + n.bridgeSlack + n.Uplink.Lag() + n.Uplink.RTT()/2 + n.stagger(ch)
}

func (n *Node) missRound(now time.Duration, ch *channel) {
	ch.ladder.step, ch.ladder.target, ch.ladder.next = awaitingParent, ch.window.Head.Seq, now
}
