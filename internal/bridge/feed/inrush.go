package feed

import (
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Among many homes, few of a crowd's reads could share a question, and their questions would cost more packets than all else
// in a return. So a bridge that has many asks all homes at once, once a tick. Those of one source then share a write, and the
// answers can share that which the source makes anyway (journal/returns-among-many-shards.md).
const (
	manyHomes = 8
	// A read of a far home each readTime is no inrush, nor are so many more that they come to burstTime.
	readTime, burstTime = 5 * time.Millisecond, 750 * time.Millisecond
	// ebbTime is the longest that one outlasts its reads.
	ebbTime = 250 * time.Millisecond
)

// inrush is the far homes whose reads wait for a common turn.
type inrush struct {
	// paidAt is when the reads so far would be over, at one each readTime.
	paidAt time.Duration
	homes  ordered.Map[*home, *home]
	turnAt time.Duration
}

// waitsInInrush counts a read, and reports whether its question is left to the common turn.
func (r *Reader) waitsInInrush(now time.Duration, h *home) bool {
	in := &r.inrush
	if r.farHomes < manyHomes || h.source == r.name {
		return false
	}
	if in.paidAt = min(max(in.paidAt, now)+readTime, now+burstTime+ebbTime); in.paidAt <= now+burstTime {
		return false
	}
	if in.homes.Len() == 0 {
		// The seat may wait so long for its next quorum check.
		lead := h.rtt + time.Duration(len(r.netmap.Bridges)/netmap.Seats)*checkTime + grid + margin
		in.turnAt = r.netmap.NextTick(r.name, now+lead) - lead
		r.dueAt = min(r.dueAt, in.turnAt)
	}
	in.homes.Put(h, h)
	return true
}

// tickInrush takes the common turn if it is due.
func (r *Reader) tickInrush(now time.Duration) {
	in := &r.inrush
	if in.homes.Len() > 0 && now < in.turnAt {
		r.dueAt = min(r.dueAt, in.turnAt)
		return
	}
	for h := range in.homes.All {
		if in.homes.Delete(h); len(h.unasked) > 0 {
			r.speak(now, h, false)
		}
	}
}
