package replica

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/feature"
)

// raiseLevel logs this release's feature level once all three holders have it. A bridge that is away or on its way in may
// lack it, so every seat must be held as is wished.
func (r *Replica) raiseLevel() {
	level, holders := uint32(feature.Level), r.members.holders()
	proposed := r.levelEntry.Term == r.disk.hard.Term && r.levelEntry.Index > r.disk.progress.Index
	if level <= r.disk.progress.Level || proposed || len(r.members.pending) > 0 || !r.Status().Open {
		return
	}
	for _, wished := range r.members.wish() {
		switch seat := slices.Index(holders[:], wished); {
		case seat == r.peers.self:
		case seat == Nobody || !r.peers.inTouch(seat) || !r.peers.of[seat].last.Cleared:
			return
		default:
			level = min(level, r.peers.of[seat].last.ReleaseLevel)
		}
	}
	if level > r.disk.progress.Level {
		_ = r.raft.node.Propose(savepb.Encode(&savepb.Batch{Level: level}))
		r.drain()
		r.levelEntry = r.disk.tail
	}
}

// needLevel stops the seat if its shard is at a level that this release lacks.
func (r *Replica) needLevel(level uint32) {
	if level > feature.Level {
		r.StopForUpgrade(fmt.Sprintf("the shard is at feature level %d, and this release has only %d", level, feature.Level))
	}
}

// StopForUpgrade takes the seat out of its group for as long as this process lasts, and leaves its data as it is.
func (r *Replica) StopForUpgrade(cause string) {
	if r.members.stopped == "" {
		r.members.stopped = WaitingForOperator + cause + ", so upgrade this bridge"
		r.SetLayout(r.members.layout)
	}
}
