package mesh

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

// ban ends the edges of some users, and honours none of their tickets until all of today's have ended.
// One who is let back in gets its messages from its bridge meanwhile.
func (n *Node) ban(now time.Duration, users []uint64) {
	if n.bannedUntil == nil {
		n.bannedUntil = map[uint32]time.Duration{}
	}
	maps.DeleteFunc(n.bannedUntil, func(_ uint32, until time.Duration) bool { return until <= now })
	n.banNews.forget(now)
	for _, user := range users {
		n.bannedUntil[uint32(user)] = now + wire.BanLife
		n.banNews.recent = append(n.banNews.recent, heardBan{user, now})
	}
	n.pruneShutOut(now)
}

func (n *Node) shutOut(now time.Duration, user uint64) bool {
	return now < n.bannedUntil[uint32(user)] || access.IssuerDropped(n.netmap, user)
}

func (n *Node) pruneShutOut(now time.Duration) {
	for ch := range n.channels.All {
		n.pruneWhere(now, ch, func(e *edge) bool { return n.shutOut(now, e.user) })
	}
}

// pruneRetired ends the edges whose tickets were signed by a key that is no longer a bridge's.
func (n *Node) pruneRetired(now time.Duration) {
	for ch := range n.channels.All {
		n.pruneWhere(now, ch, func(e *edge) bool { return n.netmap.WithSigner(e.signer) == nil })
	}
}

func (n *Node) honours(now time.Duration, from *neighbour, channel string, ticket *wire.Ticket) bool {
	return ticket.GetExpiresMs() > n.Uplink.NetworkMs(now) && !n.shutOut(now, ticket.User) &&
		n.Checker.Ticket(n.netmap, channel, n.shard, access.Bearer(from.key, ticket.User), ticket)
}

// noteInTouch takes a beat, which comes behind the bridge's bans. Those are current for the homes that it does
// not call stale. A channel that has been held back for want of that word goes on.
func (n *Node) noteInTouch(now time.Duration, beat *wire.Beat) {
	resumed := false
	for ch := range n.channels.All {
		if slices.Contains(beat.Stale, ch.home) {
			continue
		}
		if now >= ch.inTouchUntil && len(ch.served) > 0 {
			resumed = true
			n.moved.Put(ch, ch)
		}
		ch.inTouchUntil = now + exileTime + time.Duration(beat.SlackMs)*time.Millisecond
	}
	if resumed {
		n.passOn(now)
	}
}
