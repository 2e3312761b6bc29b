package feed

import (
	"time"

	"github.com/shardline/shardline/internal/home/intake"
	"github.com/shardline/shardline/internal/proto/wire"
)

// groupMs returns a home's time. Before its first word, that is too early for any send to be overdue.
func (r *Reader) groupMs(now time.Duration, shard uint32) int64 {
	return (now + r.homes[shard].clock).Milliseconds()
}

// Overdue returns the refusal that Forward would give a send, if that is certain already. It needs no
// lock, so it can come before any work is spent on the send.
func (ts *Trunks) Overdue(shard uint32, send *wire.Send) *wire.Ack {
	if times := ts.groupTimes.Load(); times != nil {
		return intake.Overdue((*times)[shard], send)
	}
	return nil
}

func (ts *Trunks) publishGroupTimes(now time.Duration, feeds *Reader) {
	if !ts.lateness.QueueStands(now) {
		ts.groupTimes.Store(nil)
		return
	}
	times := make([]int64, len(feeds.homes))
	for shard := range times {
		times[shard] = feeds.groupMs(now, uint32(shard))
	}
	ts.groupTimes.Store(&times)
}

// leastSkew is more than the error in a bridge's estimates of two homes' times.
const leastSkew = 300 * time.Millisecond

// Skew returns how far a home's time was ahead of network time at the last Watch, or 0. It needs no lock.
func (ts *Trunks) Skew(shard uint32) time.Duration {
	if skews := ts.skews.Load(); skews != nil {
		return (*skews)[shard]
	}
	return 0
}

func (ts *Trunks) publishSkews(feeds *Reader) {
	if feeds.recount.open {
		// A home that is ahead may only be the first to be heard after a pause.
		return
	}
	skews := map[uint32]time.Duration{}
	for shard := range feeds.homes {
		if skew := feeds.homes[shard].clock - feeds.clock; skew >= leastSkew {
			skews[uint32(shard)] = skew
		}
	}
	ts.skews.Store(&skews)
}
