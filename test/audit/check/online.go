package check

import (
	"slices"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

// Online is the check of the counts of users who are online.
const Online Promise = "online"

const (
	// A count may be wrong for some seconds, and not for wrongTime.
	wrongTime = 15 * time.Second
	// A device that has vanished counts until its bridge gives it up.
	vanishTime = time.Minute
)

func (c *checker) checkOnline() {
	for _, counting := range c.Countings {
		c.report.OnlineCounts += len(counting.Counts)
		if !counting.Forbidden {
			c.checkCounting(counting)
		} else if len(counting.Counts) > 0 {
			c.breach(Access, "%s had no grant at %v, and learnt who is online in %s", counting.Peer, counting.Began, counting.Channel)
		}
	}
}

// checkCounting looks once a second at what the watch had last been told. Before its first count, that is wrong.
func (c *checker) checkCounting(counting *record.Counting) {
	excuses := slices.Concat(c.excuses(counting.Peer, counting.Channel), c.windows(record.Overload, counting.Channel))
	told, later, rightAt := -1, counting.Counts, counting.Began
	for at := counting.Began; at < counting.Ended; at = at.Add(time.Second) {
		for ; len(later) > 0 && later[0].At <= at; later = later[1:] {
			told = later[0].Users
		}
		if least, most := c.usersOnline(counting.Channel, at); least <= told && told <= most {
			rightAt = at
		} else if at > dueAfter(rightAt, wrongTime+c.slack, excuses) {
			c.breach(Online, "%s had a wrong count in %s from %v to %v, when it had %d for %d to %d users", counting.Peer, counting.Channel, rightAt, at, told, least, most)
			return
		}
	}
}

// usersOnline returns how many must count at a time, and how many may.
func (c *checker) usersOnline(channel string, at record.Time) (least, most int) {
	sure, possible := map[string]bool{}, map[string]bool{}
	for _, other := range c.Countings {
		if other.Channel != channel || other.Forbidden || at < other.Began || at > other.Ended.Add(vanishTime) {
			continue
		}
		if at <= other.Ended || other.Outcome != record.Dropped {
			possible[other.User] = true
		}
		if at <= other.Ended && !c.touches(record.Call{Began: at, Ended: at}, c.absences(other.Peer)) {
			sure[other.User] = true
		}
	}
	return len(sure), len(possible)
}
