package feed

import (
	"time"

	"github.com/shardline/shardline/internal/home/admit"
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
		return admit.Overdue((*times)[shard], send)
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
