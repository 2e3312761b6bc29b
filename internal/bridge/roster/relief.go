package roster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A slow seat could not tell its peers to leave in time. So each of the other two calls those that stand by on it.
const (
	// reliefSpan is the time in which they call them all. It is strainedRelief times as long while they have a queue.
	reliefSpan     = time.Second
	strainedRelief = 2
	// A seat whose counts are standstill late serves no better than a dead one, whose peers would all come at once too.
	standstill = 500 * time.Millisecond
	// recallTime is when a peer that has stayed is called again.
	recallTime = 3 * time.Second
)

// slowSeat returns the one whose peers are to leave, or -1. A bridge that is far slower than this one in one shard
// is so in all that they share, although their seats there may take longer to find that.
func (s *strain) slowSeat(shard uint32) int {
	if s.foundSlow(s.Name) {
		return -1
	}
	return slices.IndexFunc(s.seatsOf(shard), s.foundSlow)
}

func (s *strain) foundSlow(bridge string) bool {
	for shard := range s.headcounts.byShard {
		if s.findingOn(bridge, shard) == wire.Finding_FINDING_SLOW {
			return true
		}
	}
	return false
}

// tooFullToRelieve reports whether peers would fare no better here. A seat may be slow only because it is full, and its
// peers would then sink each of the others in turn (journal/full-bridges.md).
func (cs *census) tooFullToRelieve(now time.Duration, count *headcount) bool {
	others := 0
	for seat := range count.others {
		others += count.others[seat].members
	}
	return cs.swamp.on || cs.strain.congested(now) && count.present() > others
}

// relieve calls one census's share of a slow seat's members.
func (cs *census) relieve(now time.Duration, shard uint32) {
	count, slow := cs.headcounts.of(shard), cs.strain.slowSeat(shard)
	if slow < 0 || cs.directory.draining || cs.tooFullToRelieve(now, count) {
		count.toRelieve = 0
		return
	}
	count.toRelieve = max(count.toRelieve, count.others[slow].spares.guests)
	span := reliefSpan
	if cs.strain.congested(now) {
		span *= strainedRelief
	}
	if other := &count.others[slow]; max(now-other.at-censusEvery, slices.Max(other.queues[:])) > standstill {
		span = censusEvery
	}
	calls := count.toRelieve/int(span/censusEvery) + 1
	call := &wire.Beat{TimeMs: cs.Feeds.NetworkMs(now), Stale: cs.outages.stale, Silent: cs.signerOf(shard, slow), Slow: true}
	for peer := range cs.directory.standbys.All {
		if peer.Shard == shard && peer.Primary == call.Silent && now >= peer.recallAt {
			peer.recallAt = now + recallTime
			cs.Effects.Send(peer.link, call)
			if calls--; calls == 0 {
				return
			}
		}
	}
}
