package mesh

import (
	"maps"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

// ban ends the edges of some users, and honours none of their tickets until all of today's have ended.
// One who is let back in gets its messages from its bridge meanwhile.
func (n *Node) ban(now time.Duration, users []uint64) {
	if maps.DeleteFunc(n.bannedUntil, func(_ uint64, until time.Duration) bool { return until <= now }); n.bannedUntil == nil {
		n.bannedUntil = map[uint64]time.Duration{}
	}
	for _, user := range users {
		n.bannedUntil[user] = now + wire.BanLife
	}
	for ch := range n.channels.All {
		n.pruneWhere(now, ch, func(e *edge) bool { return now < n.bannedUntil[e.user] })
	}
}

func (n *Node) honours(now time.Duration, from *neighbour, channel string, ticket *wire.Ticket) bool {
	return ticket.GetExpiresMs() > n.Uplink.NetworkMs(now) && now >= n.bannedUntil[ticket.User] &&
		n.Checker.Ticket(n.netmap, channel, n.shard, access.Bearer(from.key, ticket.User), ticket)
}
