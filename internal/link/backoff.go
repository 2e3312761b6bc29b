package link

import (
	"sync/atomic"
	"time"
)

const (
	// leastBackOffCap keeps TCP's own silence from outlasting a partition by as long again.
	leastBackOffCap = time.Second
	// mostBackOffCap is as long as a peer bears a silent link.
	mostBackOffCap = 10 * time.Second
	// A socket looks at its round trip in its handshake, and then once in so many reads and writes.
	handshakeUses, usesPerLook = 2, 8
)

// backOff is the cap on TCP's wait before it repeats a packet. Below the round trip, it would have every packet
// sent several times, which keeps a full queue full (journal/jammed-hosts.md).
type backOff struct {
	uses atomic.Uint32
	// raised is by how much the cap exceeds the least.
	raised atomic.Int64
}

// due counts a read or a write.
func (b *backOff) due() bool {
	uses := b.uses.Add(1)
	return uses <= handshakeUses || uses%usesPerLook == 0
}

// follow takes the mean round trip. Its spread is left out, since the one long sample after a cut is no queue.
func (b *backOff) follow(roundTrip time.Duration) (limit time.Duration, changed bool) {
	limit = min((2*roundTrip).Truncate(time.Second)+leastBackOffCap, mostBackOffCap)
	raised := int64(limit - leastBackOffCap)
	return limit, b.raised.Swap(raised) != raised
}

func (s *socket) noteUse() {
	if !s.backOff.due() {
		return
	}
	if limit, changed := s.backOff.follow(pathOf(s).Mean); changed {
		capBackOff(s, limit)
	}
}
