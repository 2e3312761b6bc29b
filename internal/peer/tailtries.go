package peer

import (
	"time"

	"github.com/shardline/shardline/internal/peer/uplink"
)

// A tail stays with the standby for leastDetour, and twice as long each time that the primary has not answered since.
const leastDetour, longestDetour = time.Second, 16 * time.Second

// tailTries bring a tail back to the primary. Unlike a read it never ends, and only the primary is left when it is slow.
type tailTries struct {
	uplink.ReadTries
	// detour is the length of the last one, and backAt the end of one that is under way, or 0.
	detour, backAt time.Duration
}

func (t *tailTries) preferStandby(now time.Duration) bool {
	switch {
	case !t.Standby:
		t.backAt = 0
	case t.backAt == 0:
		t.detour = min(max(2*t.detour, leastDetour), longestDetour)
		t.backAt = now + t.detour
	case now >= t.backAt:
		t.Standby, t.backAt = false, 0
	}
	return t.Standby
}

func (t *tailTries) progressed() {
	if t.Progressed(); !t.Standby {
		t.detour = 0
	}
}
