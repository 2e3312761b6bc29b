package replica

import (
	"math"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// tally is what the three answers of a roll call come to, this seat's own among them.
type tally struct {
	term uint64
	// floor and version are of the other two.
	floor   Position
	version uint64
	// blank is set if no seat has a log of this epoch.
	blank    bool
	founding bool
	outdated bool
	// damaged is set if any seat has set data aside, which may be all that is left of the shard.
	damaged bool
	// onRecord is set if both others have this seat's holder down as active.
	onRecord bool
	// A newcomer has not been cleared since another took part in its seat, or its disk was lost.
	// The rest are established.
	established [netmap.Seats]bool
	newcomers   int
	// doubtful counts the newcomers, and the seats whose logs are shorter than they are known to have been.
	doubtful int
	// lost is set if no seat has an entry that one is known to have applied.
	lost bool
}

func (rc *rollCall) tally() tally {
	t := tally{version: math.MaxUint64, onRecord: true}
	var rivals [netmap.Seats]uint64
	var everywhere uint64
	var best Position
	for seat, answer := range rc.answers {
		t.term, t.founding = max(t.term, answer.Term), t.founding || answer.Founding
		everywhere, t.damaged = max(everywhere, answer.Everywhere), t.damaged || answer.Damaged
		last := Position{answer.LastTerm, answer.LastIndex}
		if last.compare(best) > 0 {
			best = last
		}
		for i, tenure := range answer.Seats {
			rivals[i] = max(rivals[i], lastRival(tenure))
		}
		if seat == rc.peers.self {
			continue
		}
		t.onRecord = t.onRecord && isActive(answer.Seats[rc.peers.self])
		t.version, t.outdated = min(t.version, answer.Version), t.outdated || answer.Outdated
		if last.compare(t.floor) > 0 {
			t.floor = last
		}
	}
	t.blank = best.Index == 0
	for seat, answer := range rc.answers {
		// A deposed leader's log can be long enough, and have other entries.
		t.lost = t.lost || best.Index < answer.Witnessed || best.Term < answer.WitnessedTerm
		if t.established[seat] = answer.ClearedAt > rivals[seat]; !t.established[seat] {
			t.newcomers++
		}
		wentBack := answer.LastIndex < max(everywhere, answer.Witnessed)
		if wentBack || !t.established[seat] {
			t.doubtful++
		}
		// The founder's flag may itself come from an old copy.
		t.founding = t.founding && !wentBack
	}
	return t
}

// mayBeNewcomer reports whether a second newcomer could stall this seat's roll call, by the answers so far.
func (rc *rollCall) mayBeNewcomer() bool {
	for _, seat := range rc.peers.others() {
		if answer := rc.answers[seat]; answer != nil {
			rival := max(lastRival(rc.disk.hard.Seats[rc.peers.self]), lastRival(answer.Seats[rc.peers.self]))
			return answer.LastIndex > 0 && !answer.Founding && rc.ownAnswer().ClearedAt <= rival
		}
	}
	return true
}

// obstacle says what the seat must wait for, if the answers do not let it start.
func (rc *rollCall) obstacle(t tally) string {
	unfounded := t.blank && rc.members.layout.Epoch > 0
	switch {
	case t.blank && (t.lost || rc.members.layout.Begun):
		return WaitingForOperator + "this epoch has begun before, and all three disks are empty or older, so put its data back, or force the shard"
	case unfounded && rc.members.layout.Survivor != rc.peers.self:
		return "the survivor to begin the epoch"
	case unfounded && rc.disk.tail.Index == 0 && (t.outdated || rc.copies.spare.Index > 0):
		return WaitingForOperator + "force the shard from another survivor: this one holds nothing, and another seat does"
	case t.blank && rc.disk.tail.Index == 0 && t.damaged:
		return WaitingForRecovery
	case unfounded && rc.disk.tail.Index == 0 && !rc.members.layout.Empty:
		// The messages may be in the backup of a former holder, where no seat can see them.
		return WaitingForOperator + "the survivor holds nothing of this shard, so restore a copy there, or force the shard from a bridge that has one, or with --empty"
	case unfounded && rc.disk.hard.Leftover && rc.members.layout.Since[rc.peers.self] < rc.members.layout.Forced && !rc.members.layout.Empty:
		// A force that itself gives the seat back has chosen this copy.
		return WaitingForOperator + "the survivor's copy is from before another bridge held its seat, so force the shard from that bridge with --move, or accept this copy with --empty"
	case unfounded && !rc.members.layout.Empty && rc.copies.betterSeat() != Nobody:
		return WaitingForOperator + rc.members.layout.Names[rc.copies.betterSeat()] + " holds a later copy than the survivor, so force this shard again with it as --survivor, or give that copy up with --empty"
	case unfounded && !rc.ordered():
		return WaitingForOrder
	case unfounded && rc.copies.withheld != "":
		return rc.copies.withheld
	case !t.blank && !t.founding && t.newcomers > 1:
		return WaitingForOperator + "two seats are new, empty or restored, so give one back to its last holder, or force the shard"
	case t.lost || !t.blank && !t.founding && t.doubtful > 1:
		return WaitingForOperator + "a disk has gone back to an old copy, and a second is old or new too, so put one's latest data back, or force the shard"
	case !t.blank && rc.copies.spare.Index == 0 && rc.copies.refillsFirst() != Nobody:
		return rc.members.layout.Names[rc.copies.refillsFirst()] + " to refill, before this seat gives up its copy from before the force"
	}
	return ""
}

// enterEpoch moves a disk of an earlier epoch into the map's. The survivor keeps its state only
// if nobody holds a log of the new epoch; its own disk may be an old copy otherwise.
func (rc *rollCall) enterEpoch(t tally) *Rebuild {
	if rc.disk.hard.Epoch == rc.members.layout.Epoch && (!t.blank || rc.members.layout.Epoch == 0) {
		return nil
	}
	rebuild := &Rebuild{}
	if t.blank {
		// The tail is not known to be committed, and another history may have used its seqs. Under
		// the new epoch's IDs, no cursor can mistake the one for the other.
		rebuild = &Rebuild{Found: true, Unbegun: rc.members.layout.Unbegun}
		rc.disk.hard.Term++
		rc.disk.tail = Position{rc.disk.hard.Term, rc.disk.tail.Index + 1}
	} else {
		rc.disk.tail = Position{}
	}
	rc.disk.hard.Epoch, rc.disk.hard.Founding, rc.disk.hard.ClearedAt = rc.members.layout.Epoch, t.blank, 0
	rc.disk.hard.BaseTerm, rc.disk.hard.BaseIndex = rc.disk.tail.Term, rc.disk.tail.Index
	rc.disk.hard.Everywhere, rc.evidence.everywhere = 0, 0
	return rebuild
}
