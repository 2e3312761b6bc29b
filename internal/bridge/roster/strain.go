package roster

import (
	"time"

	"github.com/shardline/shardline/internal/base/meter"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Deliveries are nearest to their deadline just after a fault, which is also when the peers' links and
// processors are busiest. Both are spent by the packet, so a bridge whose peers are strained sends fewer.

const (
	// strainedSealEvery about halves the packets in a mesh, since most deliveries are of busy channels.
	strainedSealEvery = 250 * time.Millisecond
	// strainTime is how long one sign of strain counts.
	strainTime = 3 * time.Second
	// stillTime is how long a strain holds up introductions, whose dials cost as much as a second of messages.
	stillTime = 4 * time.Second
	// Pulls are a sign once one member in pullingShare, and at least minPulling, makes one in a second.
	pullingShare = 20
	minPulling   = 6
	// backlogLag is a feed so far behind that it brings a backlog.
	backlogLag = 1500 * time.Millisecond
)

type strain struct {
	pulling                      meter.Rate
	strainedSince, strainedUntil time.Duration
}

func (s *strain) noteStrain(now time.Duration) {
	// Introductions come with beats, so a shorter calm would let some members have none.
	if now >= s.strainedUntil+wire.BeatEvery {
		s.strainedSince = now
	}
	s.strainedUntil = now + strainTime
}

// notePull counts a member twice a beat at most, so that no few can speak for the rest.
func (r *Roster) notePull(now time.Duration, peer *member) {
	if now < peer.countedUntil {
		return
	}
	peer.countedUntil = now + wire.BeatEvery/2
	r.pulling.Add(now, 1)
	if primaries := len(r.members) - r.standbys.Len(); r.pulling.PerSecond(now) >= max(minPulling, primaries/pullingShare) {
		r.noteStrain(now)
	}
}

func (s *strain) sealGap(now time.Duration) time.Duration {
	if now < s.strainedUntil {
		return strainedSealEvery
	}
	return sealEvery
}

// holdsStill ends even if the strain does not, or the bridge would push to ever more members itself.
func (s *strain) holdsStill(now time.Duration) bool {
	return now < min(s.strainedUntil, s.strainedSince+stillTime)
}
