package roster

import (
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
)

const (
	// lockoutTime spans several tries of a peer that finds no place, at each of the seats.
	lockoutTime = time.Minute
	maxKnocks   = 4096
)

// lockouts are the peers that a full shard has turned away. One that has another shard to go to does not come back.
type lockouts struct {
	turnedAway uint64
	knocks     map[identity.Key]knock
	sweptAt    time.Duration
}

type knock struct{ first, last time.Duration }

func (l *lockouts) note(now time.Duration, key identity.Key) {
	if l.turnedAway++; now-l.sweptAt > lockoutTime {
		l.lockedOut(now)
	}
	if earlier, known := l.knocks[key]; known {
		l.knocks[key] = knock{earlier.first, now}
	} else if len(l.knocks) < maxKnocks {
		l.knocks[key] = knock{now, now}
	}
}

func (l *lockouts) lockedOut(now time.Duration) (peers int) {
	l.sweptAt = now
	for key, knock := range l.knocks {
		if now-knock.last > lockoutTime {
			delete(l.knocks, key)
		} else if knock.last-knock.first >= fullWait/2 {
			peers++
		}
	}
	return peers
}

func (a *admission) lockoutsOf(shard uint32) *lockouts {
	if a.lockouts[shard] == nil {
		a.lockouts[shard] = &lockouts{knocks: map[identity.Key]knock{}}
	}
	return a.lockouts[shard]
}

// Fullness is how near a shard is to its cap, as one seat knows it.
type Fullness struct {
	// Places counts those taken on all its seats.
	Places int `json:"places"`
	// TurnedAway counts this seat's refusals for lack of one. LockedOut is the peers that keep coming back for it.
	TurnedAway uint64 `json:"turned_away"`
	LockedOut  int    `json:"locked_out"`
}

func (a *admission) fullness(now time.Duration, shard uint32) Fullness {
	count := a.lockoutsOf(shard)
	_, places := a.headcounts.places(now, shard)
	fullness := Fullness{Places: places, TurnedAway: count.turnedAway}
	if places >= a.netmap.Limits.ShardPeers {
		fullness.LockedOut = count.lockedOut(now)
	}
	return fullness
}
