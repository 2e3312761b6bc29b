package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// claim is a head that a peer has named, until it has been compared with the feed. After a
// rollback it may be of a chain that is gone, and no run would ever continue it. It is only the
// peer's word, so it can cost nobody else anything.
type claim struct {
	seq, hash uint64
	at        time.Duration
}

func (ch *channels) undo(channel string) {
	if t := ch.topics.Get(channel); t != nil {
		ch.restart(t, t.epoch)
		t.undone++
		ch.undos++
	}
}

// vouched reports whether a member may be offered as a relay. One in doubt could pass lost messages on.
func (m *membership) vouched() bool { return m.undone == m.topic.undone && m.claim.seq == 0 }

// stillOnChain ends a membership whose peer may hold messages that the home has lost.
func (ch *channels) stillOnChain(now time.Duration, m *membership) bool {
	if m.vouched() || m.undone == m.topic.undone && !ch.refutes(now, m) {
		return true
	}
	problem := wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the channel's home has been rolled back")
	ch.Effects.Send(m.peer.link, &wire.Joined{Channel: m.topic.name, Problem: problem})
	ch.leave(m)
	return false
}

// refutes settles a claim if it can. One from before the window is let go, since that peer must
// read history, which checks its cursor.
func (ch *channels) refutes(now time.Duration, m *membership) bool {
	t, c := m.topic, m.claim
	if c.seq > t.window.Head.Seq {
		n := len(t.unsealed)
		coming := n > 0 && t.unsealed[n-1].Through() >= c.seq
		return !coming && t.window.Head.Known && ch.Feeds.Covers(t.home, c.at) && ch.Feeds.Lag(now, t.home) < now-c.at
	}
	m.claim = claim{}
	hash, held := t.window.HashAt(c.seq)
	return held && c.hash != 0 && c.hash != hash.Short()
}
