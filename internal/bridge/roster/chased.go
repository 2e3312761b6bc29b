package roster

import (
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// busyRate is the messages a second below which anyone catches up unaided.
	busyRate = 100
	// burstMessages is more than an ordinary burst adds to a channel.
	burstMessages = 2000
	// minChasing keeps a few peers from speaking for a channel.
	minChasing = 4
)

// repairs finds a chased channel: one that stays busy while some of its members here are pulling it or
// reading it as history. Failed relays and returning crowds cause repairs too, but not for long in a channel that fast.
type repairs struct {
	// round counts the reviews, and repairing the members that have needed a repair since the last.
	round, repairing int
	reviewed         follow.Head
	// missed counts the messages of the busy rounds in a row in which some did.
	missed uint64
}

func (ch *channels) noteRepair(m *membership) {
	t := m.topic
	if m.repairedIn <= t.round {
		m.repairedIn = t.round + 1
		t.repairing++
	}
	if t.missedNow() > burstMessages {
		ch.chasedUntil = ch.wheel.tickedAt + wire.BeatEvery/2
	}
}

// missedNow adds the round so far to missed, or is zero unless the round is busy and some are
// repairing. A channel that refusals have quietened counts as busy until they have caught up.
func (t *topic) missedNow() uint64 {
	head := t.window.Head.Seq
	busy := head >= t.reviewed.Seq+busyRate || t.missed > burstMessages && head >= t.reviewed.Seq
	if !t.reviewed.Known || !busy || t.repairing < minChasing {
		return 0
	}
	return t.missed + head - t.reviewed.Seq
}

// review ends the topic's round, once a beat.
func (t *topic) review() {
	t.repairs = repairs{round: t.round + 1, reviewed: t.window.Head, missed: t.missedNow()}
}
