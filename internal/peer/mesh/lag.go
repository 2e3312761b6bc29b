package mesh

import (
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

// offlineTime without a beat before a new bridge, a peer was not connected. What it missed then is not late.
const offlineTime = 5 * time.Second

// deliveryLag is the longest that a message has taken from its saving to this peer.
type deliveryLag struct {
	worst, onlineSince time.Duration
}

// noteLag takes the new messages of a channel, before its head moves.
func (n *Node) noteLag(now time.Duration, ch *channel, news chain.Run) {
	age := func(seq uint64) time.Duration {
		return time.Duration(n.Uplink.NetworkMs(now)-news.Record(seq).ID().Stamp().UnixMilli()) * time.Millisecond
	}
	ch.ladder.savedAt = now - age(news.Through())
	if lag := age(news.After() + 1); now-lag >= n.lag.onlineSince {
		n.lag.worst = max(n.lag.worst, lag, time.Millisecond)
	}
}

// TakeLag returns the worst lag since the last call, or 0 if no message has come.
func (n *Node) TakeLag() (worst time.Duration) {
	worst, n.lag.worst = n.lag.worst, 0
	return worst
}
