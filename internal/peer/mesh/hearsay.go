package mesh

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A relay that has just lost touch with its bridge goes on serving for some seconds, or every failover would break its
// trees. So bans travel down the tree too, ahead of the messages, as they do between bridges. A parent's word counts only
// in a channel that it feeds, and is passed on only there. So one that lies reaches no further than one that withholds.
const (
	// hearsayTime is how long a parent's word for a ban counts. By then the relay's own bridge has confirmed it, or the
	// relay has stopped serving.
	hearsayTime = exileTime + 2*time.Second
	// maxHearsay bounds what parents can make a relay remember in a channel.
	maxHearsay = 4096
)

// banNews is the bans that a relay has heard of within hearsayTime, in that order.
type banNews struct {
	recent []heardBan
	// forgotten counts those that were before them.
	forgotten int
}

type heardBan struct {
	user uint64
	at   time.Duration
}

func (b *banNews) forget(now time.Duration) {
	for len(b.recent) > 0 && now-b.recent[0].at >= hearsayTime {
		b.recent, b.forgotten = b.recent[1:], b.forgotten+1
	}
}

func (b *banNews) names(now time.Duration, ticketUser uint64) bool {
	return slices.ContainsFunc(b.recent, func(ban heardBan) bool { return uint32(ban.user) == uint32(ticketUser) && now-ban.at < hearsayTime })
}

func (n *Node) hearOfBans(now time.Duration, from *neighbour, banned *wire.Banned) {
	var unconfirmed []heardBan
	for _, user := range banned.Users {
		if n.bannedUntil[uint32(user)] < now+hearsayTime {
			unconfirmed = append(unconfirmed, heardBan{user, now})
		}
	}
	if len(unconfirmed) == 0 || n.ListenPort == 0 {
		return
	}
	for ch := range n.channels.All {
		if !ch.uses(from) || banned.Channel != "" && banned.Channel != ch.name {
			continue
		}
		ch.hearsay.forget(now)
		if room := maxHearsay - len(ch.hearsay.recent); room > 0 {
			ch.hearsay.recent = append(ch.hearsay.recent, unconfirmed[:min(len(unconfirmed), room)]...)
			n.pruneWhere(now, ch, func(e *edge) bool { return ch.hearsay.names(now, e.user) })
		}
	}
}

// tellBans comes ahead of each run to a child, in the same write.
func (n *Node) tellBans(now time.Duration, ch *channel, e *edge) {
	e.to.toldBans = n.tellNews(now, e.to, "", &n.banNews, e.to.toldBans)
	e.toldHearsay = n.tellNews(now, e.to, ch.name, &ch.hearsay, e.toldHearsay)
}

// tellNews sends a child the news after so many, and returns how many it has been told then.
func (n *Node) tellNews(now time.Duration, child *neighbour, channel string, news *banNews, told int) int {
	news.forget(now)
	var users []uint64
	for _, ban := range news.recent[max(told-news.forgotten, 0):] {
		users = append(users, ban.user)
	}
	if len(users) > 0 {
		n.Effects.Send(child.link, &wire.Banned{Users: users, Channel: channel})
	}
	return news.forgotten + len(news.recent)
}
