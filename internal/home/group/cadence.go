package group

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
)

// gatherTime lies between a busy shard's entries. See journal/save-path.md.
const gatherTime = 4 * time.Millisecond

// cadence has a busy leader gather sends into fewer entries. An entry costs three syncs and six writes between bridges,
// which is several times what a post costs. A send that overlaps no other waits for nothing.
type cadence struct {
	// dueAt is when the next sends are taken.
	dueAt time.Duration
	// overlapped is whether the last sends overlapped others.
	overlapped bool
	// commits wait for the next entry, whose appends make them needless. They wait no longer than until
	// commitsDueAt, since one may be the probe of a follower that gets no entries before it has answered.
	commits      []replica.Message
	commitsDueAt time.Duration
}

func (c *cadence) gathers(now time.Duration) bool { return now < c.dueAt }

// took notes that some sends have been taken, while earlier ones were or were not unanswered.
func (c *cadence) took(now time.Duration, wall time.Time, sends int, behindOthers bool) {
	if sends == 0 {
		return
	}
	overlaps := sends > 1 || behindOthers
	if overlaps || c.overlapped {
		// All shards go by the time of day, so that one sync and one wake-up of a bridge serve several.
		c.dueAt = now + gatherTime - wall.Sub(wall.Truncate(gatherTime))
	}
	c.overlapped = overlaps
}

// sift returns the messages that are to leave now.
func (c *cadence) sift(now time.Duration, messages []replica.Message) []replica.Message {
	if len(c.commits) == 0 {
		c.commitsDueAt = c.dueAt
	}
	leaving := messages[:0]
	for _, m := range messages {
		if m.Appends != replica.NoAppend {
			c.commits = slices.DeleteFunc(c.commits, func(older replica.Message) bool { return older.To == m.To })
		}
		if m.Appends == replica.OnlyCommit && c.gathers(now) {
			c.commits = append(c.commits, m)
		} else {
			leaving = append(leaving, m)
		}
	}
	if now >= c.commitsDueAt {
		leaving, c.commits = append(leaving, c.commits...), nil
	}
	return leaving
}
