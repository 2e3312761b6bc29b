package mesh

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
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
	ch.newsFrom = now
	n.announce(now, []*channel{ch})
}

// mayBeLost reports whether a run is too old to take from a neighbour. The seals on lost messages
// still verify, and a neighbour may not have heard, or may have kept them back to replay.
func (n *Node) mayBeLost(ch *channel, run chain.Run) bool {
	return n.predates(run, ch.newsFrom) || n.lostByWelcome(run)
}

// lostByWelcome spares all that was saved after the welcome, whose times may be of clocks that were far ahead.
func (n *Node) lostByWelcome(run chain.Run) bool {
	return n.predates(run, n.welcomedAt) && (endsBefore(run, n.bridgeStartedMs) || n.endsInGap(run))
}

func (n *Node) endsInGap(run chain.Run) bool {
	if len(n.gaps) == 0 || run.Len() == 0 {
		return false
	}
	id := run.Record(run.Through()).ID()
	ms := id.Stamp().UnixMilli()
	return slices.ContainsFunc(n.gaps, func(gap *wire.Gap) bool { return gap.Shard == id.Shard() && gap.AfterMs < ms && ms < gap.UntilMs })
}

func (n *Node) predates(run chain.Run, moment time.Duration) bool {
	return endsBefore(run, n.Uplink.NetworkMs(moment))
}

func endsBefore(run chain.Run, ms int64) bool {
	return run.Len() > 0 && run.Record(run.Through()).ID().Stamp().UnixMilli() < ms
}

// checkDoubts joins the doubted channels again, which has the bridge compare their heads with its
// own. It waits until the failover that caused the join is over. By then a later message has ended
// the doubt in all but quiet channels, and the new join shuts out all that is from before the old.
func (n *Node) checkDoubts(now time.Duration) {
	var doubted []*channel
	for ch := range n.channels.All {
		if ch.doubted && now-ch.joinedAt >= windowAge {
			doubted = append(doubted, ch)
		}
	}
	n.announce(now, doubted)
}
