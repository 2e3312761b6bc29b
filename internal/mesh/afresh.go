package mesh

import (
	"time"

	"github.com/shardline/shardline/internal/chain"
)

// StartAfresh joins a channel again from nothing, for a reader that has found its window off the home's chain.
func (n *Node) StartAfresh(now time.Duration, name string) {
	if ch := n.channels.Get(name); ch != nil {
		n.startAfresh(now, ch)
	}
}

// startAfresh joins a channel again from nothing, since its bridge or home has another chain. That follows a
// rollback of the home which no new epoch has marked.
func (n *Node) startAfresh(now time.Duration, ch *channel) {
	n.restart(now, ch)
	ch.afreshMs = n.Uplink.NetworkMs(now)
	n.announce([]*channel{ch})
}

// mayBeLost reports whether a run is from before the channel started afresh. The seals on lost
// messages still verify, and a neighbour may not have heard.
func (ch *channel) mayBeLost(run chain.Run) bool {
	return run.Len() > 0 && run.Record(run.Through()).ID().Stamp().UnixMilli() < ch.afreshMs
}
