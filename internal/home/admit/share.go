package admit

import "github.com/shardline/shardline/internal/proto/wire"

// bridgeBurst is what all of a bridge's logs take in calm. It holds target load while the disks stall for a few seconds.
const bridgeBurst = 8 * wire.MaxWindow

// Backlog is what some of a bridge's seats have taken on, and have yet to answer.
type Backlog struct {
	// Seats counts those that have any.
	Seats, LogBytes, QueueBytes int
}

// Backlog returns this seat's.
func (d *Desk) Backlog() Backlog {
	return Backlog{min(d.logBytes+d.queue.bytes, 1), d.logBytes, d.queue.bytes}
}

// SetOthers gives the backlog of the bridge's other seats. They have one disk, processor and memory, so every bound is for all together.
func (d *Desk) SetOthers(others Backlog) { d.budget.others, d.queue.others = others, others }

// share returns a seat's equal part of a bound, beside these others.
func (b Backlog) share(bound int) int { return bound / (b.Seats + 1) }

// left returns what the others have not taken of a bound. It is at least a share, so a stalled shard shuts out no other.
func (b Backlog) left(bound, taken int) int { return max(bound-taken, b.share(bound)) }
