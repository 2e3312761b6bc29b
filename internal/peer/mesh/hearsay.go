package mesh

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A relay that has just lost touch with its bridge goes on serving for some seconds, or every failover would break its
// trees. So bans travel down the tree too, ahead of the messages, as they do between bridges.
const (
	// hearsayTime is how long a parent's word for a ban counts. By then the relay's own bridge has confirmed it, or the
	// relay has stopped serving. So a parent that lies only has a child fed by its bridge meanwhile.
	hearsayTime = exileTime + 2*time.Second
	// echoTime is how long after that a parent's word for the same ban is ignored.
	echoTime = 4 * hearsayTime
	// maxHearsay bounds what parents can make a relay remember.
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

func (n *Node) hearOfBans(now time.Duration, users []uint64) {
	n.banNews.forget(now)
	n.ban(now, users[:min(len(users), max(maxHearsay-len(n.banNews.recent), 0))], hearsayTime)
}

// tellBans comes ahead of each run to a child, in the same write.
func (n *Node) tellBans(now time.Duration, child *neighbour) {
	news := &n.banNews
	news.forget(now)
	untold := news.recent[max(child.toldBans-news.forgotten, 0):]
	if len(untold) == 0 {
		return
	}
	banned := &wire.Banned{}
	for _, ban := range untold {
		banned.Users = append(banned.Users, ban.user)
	}
	n.Effects.Send(child.link, banned)
	child.toldBans = news.forgotten + len(news.recent)
}
