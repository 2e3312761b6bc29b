package admit

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// logTime is how long an entry may wait in the log behind others.
	logTime = 250 * time.Millisecond
	// An entry's wait with no queue, for a round trip and a sync, is taken to be slowestCommit at most.
	slowestCommit = 350 * time.Millisecond
	// quickestRise is how many times slower than time itself a longer wait is believed.
	quickestRise = 20
	leastBudget  = 256 << 10
	// calmTime after the log was last full or late, an overload is over.
	calmTime = 3 * time.Second
)

// budget is how many bytes the log may hold unapplied. In calm that is a whole burst, however slow the
// disks are. While senders keep it full, it is what the shard saves in a short time.
type budget struct {
	// bytes counts only until fullUntil.
	bytes     int
	fullUntil time.Duration
	// quickest rises only slowly, since a queue that has just formed makes every wait longer.
	quickest, quickestAt time.Duration
	// lateUntil is set by an entry that has waited too long.
	lateUntil time.Duration
	others    Backlog
}

func (b *budget) least() int { return b.others.share(leastBudget) }

func (b *budget) full(now time.Duration) bool { return now < b.fullUntil }

// at returns the budget for a user who has lately had some bytes saved. In calm those come out of its
// burst, so a flood that quick disks have kept up with does not fill the log when they slow down.
func (b *budget) at(now time.Duration, saved float64) int {
	if b.full(now) {
		return b.bytes
	}
	burst := min(wire.MaxWindow-int(min(saved, wire.MaxWindow)), b.others.left(bridgeBurst, b.others.LogBytes))
	return max(burst, b.least())
}

func (b *budget) noteFull(now time.Duration, bytes int) { b.bytes, b.fullUntil = bytes, now+calmTime }

// applied takes an entry of some bytes, which made the log as long as ahead, and then waited.
func (b *budget) applied(now, waited time.Duration, bytes, ahead int) {
	b.quickest, b.quickestAt = min(waited, b.quickest+(now-b.quickestAt)/quickestRise, slowestCommit), now
	// So many bytes took that long, so these would take as long as is allowed.
	allowed := b.quickest + logTime
	fitting := int(time.Duration(ahead) * allowed / max(waited, time.Millisecond))
	if waited <= allowed {
		b.bytes = max(b.bytes, min(b.bytes+bytes/2, fitting, wire.MaxWindow))
	} else {
		b.bytes, b.lateUntil = max(min(b.bytes, fitting), b.least()), now+calmTime
		if b.full(now) {
			b.noteFull(now, b.bytes)
		}
	}
}

// bequest is what a successor starts with, so that an election does not let a flood in afresh. In calm it is 0.
func (b *budget) bequest(now time.Duration) int {
	if b.full(now) {
		return b.bytes
	}
	return 0
}

func inherit(now time.Duration, bequest int) budget {
	b := budget{bytes: bequest, quickest: slowestCommit, quickestAt: now}
	if bequest > 0 {
		b.fullUntil = now + calmTime
	}
	return b
}
