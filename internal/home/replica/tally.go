package replica

import "github.com/shardline/shardline/internal/home/replica/savepb"

// tally is what the answers of a roll call come to, this seat's own among them.
type tally struct {
	term uint64
	// floor covers the others' logs, and the seat record.
	floor Position
	// best is the latest of the holders' logs, this seat's own among them.
	best Position
	// blank is set if no seat has a log of this epoch.
	blank    bool
	founding bool
	outdated bool
	// damaged is set if any seat has set data aside, which may be all that is left of the shard.
	damaged bool
	// newcomers counts the seats whose disks are empty or restored.
	newcomers int
	// doubtful counts the newcomers, the waiting seats with another history, and those whose logs are shorter than they are known to have been.
	doubtful int
	// lost is set if no seat has an entry that one is known to have applied.
	lost bool
}

func (rc *rollCall) tally() tally {
	record := rc.members.record
	t := tally{term: record.Entry.Term, floor: record.Entry}
	var everywhere uint64
	for seat, answer := range rc.answers {
		if answer == nil {
			continue
		}
		t.term, t.founding = max(t.term, answer.Term), t.founding || answer.Founding
		everywhere, t.damaged = max(everywhere, answer.Everywhere), t.damaged || answer.Damaged
		t.best = later(t.best, logEnd(answer))
		if seat != rc.peers.self {
			t.floor, t.outdated = later(t.floor, logEnd(answer)), t.outdated || answer.Outdated
		}
	}
	for _, g := range rc.guests {
		t.term, t.floor = max(t.term, g.answer.Term), later(t.floor, logEnd(g.answer))
	}
	t.blank, t.lost = t.best.Index == 0, t.best.compare(record.Entry) < 0
	for seat, answer := range rc.answers {
		if answer == nil {
			continue
		}
		// A deposed leader's log can be long enough, and have other entries.
		t.lost = t.lost || t.best.Index < answer.Witnessed || t.best.Term < answer.WitnessedTerm
		if answer.ClearedAt == 0 {
			t.newcomers++
		}
		// What all three had before a Fill says nothing of the bridge that it seated.
		wentBack := answer.LastIndex < answer.Witnessed || answer.LastIndex < everywhere && record.Filled[seat] <= everywhere
		if wentBack || answer.ClearedAt == 0 || !answer.Cleared && rc.history.differs(answer) {
			t.doubtful++
		}
		// The founder's flag may itself come from an old copy.
		t.founding = t.founding && !wentBack
	}
	return t
}

func logEnd(answer *savepb.Answer) Position { return Position{answer.LastTerm, answer.LastIndex} }

// obstacle says what the seat must wait for, if the answers do not let it start.
func (rc *rollCall) obstacle(t tally) string {
	unfounded := t.blank && rc.members.layout.Epoch > 0
	switch {
	case rc.elsewhere:
		return WaitingForOperator + "this epoch has begun before, and all three disks are empty or older, so put its data back, or force the shard"
	case unfounded && !rc.members.survivor():
		return "the survivor to begin the epoch"
	case unfounded && rc.disk.tail.Index == 0 && (t.outdated || rc.copies.spare.Index > 0):
		return WaitingForOperator + "force the shard from another survivor: this one holds nothing, and another seat does"
	case t.blank && rc.disk.tail.Index == 0 && t.damaged:
		return WaitingForRecovery
	case unfounded && rc.disk.tail.Index == 0 && !rc.members.layout.Empty:
		// The messages may be in the backup of a former holder, where no seat can see them.
		return WaitingForOperator + "the survivor holds nothing of this shard, so restore a copy there, or force the shard from a bridge that has one, or with --empty"
	case unfounded && rc.disk.hard.Leftover && rc.members.layout.Since[rc.members.layout.Survivor] < rc.members.layout.Forced && !rc.members.layout.Empty:
		// A force that itself gives the seat back has chosen this copy.
		return WaitingForOperator + "the survivor's copy is from before another bridge held its seat, so force the shard from that bridge with --move, or accept this copy with --empty"
	case unfounded && !rc.members.layout.Empty && rc.copies.betterSeat() != Nobody:
		return WaitingForOperator + rc.members.name(rc.copies.betterSeat()) + " holds a later copy than the survivor, so force this shard again with it as --survivor, or give that copy up with --empty"
	case unfounded && !rc.ordered():
		return WaitingForOrder
	case unfounded && rc.copies.withheld != "":
		return rc.copies.withheld
	case rc.standsApart(t):
		return WaitingForOneHistory
	case !t.blank && !t.founding && t.newcomers > 1:
		return WaitingForOperator + "two seats are new, empty or restored, so put one's data back, or force the shard"
	case t.lost || !t.blank && !t.founding && t.doubtful > 1:
		return WaitingForOperator + "a disk has gone back to an old copy, and a second is old or new too, so put one's latest data back, or force the shard"
	case !t.blank && rc.copies.spare.Index == 0 && rc.copies.refillsFirst() != Nobody:
		return rc.members.name(rc.copies.refillsFirst()) + " to refill, before this seat gives up its copy from before the force"
	}
	return ""
}

// changeEpoch moves a disk of an earlier epoch into the map's. The survivor keeps its state only
// if nobody holds a log of the new epoch; its own disk may be an old copy otherwise.
func (rc *rollCall) changeEpoch(t tally) *Rebuild {
	if rc.disk.hard.Epoch == rc.members.layout.Epoch && (!t.blank || rc.members.layout.Epoch == 0) {
		return nil
	}
	if !t.blank {
		rc.enterEpoch(Position{})
		return &Rebuild{}
	}
	// The tail is not known to be committed, and another history may have used its seqs. Under
	// the new epoch's IDs, no cursor can mistake the one for the other.
	rebuild := &Rebuild{Found: true, Logged: rc.endOfLog().Stamp}
	rebuild.Now, _ = rc.clock.agreed(rc.clock.walls())
	rc.disk.hard.Term++
	rc.enterEpoch(Position{rc.disk.hard.Term, rc.disk.tail.Index + 1})
	return rebuild
}

// enterEpoch has the log begin at base, which is zero unless this seat founds the epoch. The caller writes that with a Rebuild.
func (rc *rollCall) enterEpoch(base Position) {
	hard := rc.disk.hard
	hard.Epoch, hard.Founding, hard.ClearedAt = rc.members.layout.Epoch, base.Index > 0, 0
	rc.disk.tail, hard.BaseTerm, hard.BaseIndex = base, base.Term, base.Index
	hard.Everywhere, rc.evidence.everywhere = 0, 0
}
