package replica

import (
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A shard that went on after a rollback has two histories in one epoch, and a backup or a former seat can have the lost one.
// Raft cannot tell, since both may have used the same terms, and it takes every applied entry for the leader's own.
// So seats compare what they have applied before Raft sees them.

// WaitingForOneHistory is Status.Waiting on a seat whose data is not of another holder's history.
const WaitingForOneHistory = WaitingForOperator + "this seat and another hold different histories, since the shard was rolled back, " +
	"so keep a copy of each bridge's folder, and force the shard from the one whose messages are to stay"

// point is how far a disk has applied the log. With an Index of 0, every history has it.
type point struct {
	marks.Mark
	stamp chain.Stamp
}

func (p point) encode() *savepb.Point { return &savepb.Point{Mark: p.Encode(), Stamp: uint64(p.stamp)} }

func decodePoint(p *savepb.Point) point {
	return point{marks.Decode(p.GetMark()), chain.Stamp(p.GetStamp())}
}

// overtakes reports whether p is no further in the log than other, and yet later. A seat that has lost a send key
// stamps an entry differently within its millisecond, which is for the comparison of heads to find.
func (p point) overtakes(other point) bool {
	return p.Index <= other.Index && (p.Term > other.Term || p.stamp.UnixMilli() > other.stamp.UnixMilli())
}

// history is what this seat has applied in the map's epoch.
type history struct {
	config  *Config
	disk    *disk
	members *membership
}

func (h *history) end() point {
	if h.disk.hard.Epoch != h.members.layout.Epoch || h.disk.rebuilding() {
		return point{}
	}
	return point{marks.Of(h.disk.hard.Epoch, h.disk.progress), chain.Stamp(h.disk.progress.Stamp)}
}

// excludes reports whether another disk's point can neither come before this history's end nor follow it.
func (h *history) excludes(encoded *savepb.Point) bool {
	own, theirs := h.end(), decodePoint(encoded)
	if own.Index == 0 || theirs.Index == 0 || own.Epoch != theirs.Epoch {
		return false
	}
	return own.Contradicts(theirs.Mark) || own.overtakes(theirs) || theirs.overtakes(own) ||
		theirs.stamp < own.stamp && h.config.Gaps().Ended().Hold(theirs.stamp)
}

// differs reports whether an answer is from a seat with another history.
func (h *history) differs(answer *savepb.Answer) bool {
	return answer.OtherHistory || h.excludes(answer.Point)
}

// standsApart reports whether the answers keep this seat from taking part. Of two histories, the one that is running goes on.
func (rc *rollCall) standsApart(t tally) bool {
	applied := rc.history.end().Index
	differing, backed, allRunWithLess := false, false, applied > t.floor.Index
	for _, seat := range rc.peers.others() {
		answer := rc.answers[seat]
		if answer == nil {
			continue
		}
		differs := rc.history.differs(answer)
		if differs && answer.Cleared {
			return true
		}
		differing, backed = differing || differs, backed || answer.Cleared
		allRunWithLess = allRunWithLess && answer.Cleared && answer.LastIndex < applied
	}
	// The logs' ends show it too, where the others have applied too little, or are of a release that tells no point.
	return differing && !backed || allRunWithLess || t.best.Index < applied
}
