package roster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// slackPercent is the room past a shard's cap. It is for members that return after newcomers
	// have taken their places, and for seats that admit at the same moment.
	slackPercent = 5
	fullWait     = 5 * time.Second
	// countedTwice is the longest that a seat goes on counting a member that has left it in silence.
	countedTwice = answerTime + wire.BeatEvery + censusLife
)

// makeRoom applies the shard's cap to a peer that is about to have this bridge as its primary.
// A member is answered at once, since it may be owed messages, and always keeps its place in a failover.
func (r *Roster) makeRoom(now time.Duration, peer *member, failedOver bool) *wire.Problem {
	count, limit := r.count(peer.Shard), r.netmap.Limits.ShardPeers
	ceiling := limit + limit*slackPercent/100
	_, total := r.Members(now, peer.Shard)
	count.forget(now)
	switch {
	case peer.Returning && failedOver:
		count.failovers = append(count.failovers, now)
	case peer.Returning:
		// When a seat fails, each of the others takes about as many, and all those are counted twice.
		// Members without a standby show as no failover, so a dead seat's whole count is left out.
		if total-max((netmap.Seats-1)*len(count.failovers), count.vacated(now)) >= ceiling {
			// It has all its other choices still to try, so it need not wait.
			return shardFull(peer.Shard, limit).WithRetry(0)
		}
	case total >= limit:
		return shardFull(peer.Shard, limit).WithRetry(fullWait)
	case count.recent > 0 && total+1+(netmap.Seats-1)*(count.recent+1) > ceiling:
		// Each seat takes at most a third of the room left before the others can have heard of it.
		return wire.Problemf(wire.Code_CODE_OVERLOADED, "shard %d is nearly full, and its seats are counting", peer.Shard).
			WithRetry(count.recentFrom + censusLag - now + time.Duration(r.Rand.Int64N(int64(censusEvery))))
	default:
		count.recent++
	}
	return nil
}

func shardFull(shard uint32, limit int) *wire.Problem {
	return wire.Problemf(wire.Code_CODE_SHARD_FULL, "shard %d is full, with %d peers", shard, limit)
}

// forget drops the arrivals that all seats' counts have had time to reflect.
func (c *headcount) forget(now time.Duration) {
	if now-c.recentFrom > censusLag {
		c.recent, c.recentFrom = 0, now
	}
	old, _ := slices.BinarySearch(c.failovers, now-countedTwice)
	c.failovers = c.failovers[old:]
}
