package replica

import (
	"maps"

	"go.etcd.io/raft/v3/tracker"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
)

const (
	// deadTicks without an answer, or without a sync that is due, make a leader take a holder for dead.
	deadTicks = 300
	// A silence counts as an absence, from its start, once it has lasted absenceTicks.
	absenceTicks = 20
	// A follower is waited for during this many snapshots in a row. The driver ends one that makes no progress.
	excusedSnapshots = 2
)

// attendance is what a leader has seen of one holder's work. It outlasts a vacancy, so a moment's return does not wipe it.
type attendance struct {
	// absent is the ticks of its absences, less those for which it has been back. silent is the length of the present silence.
	absent, silent int
	// unanswered is the ticks since its last reply. These do not add up: on a narrow link, each large append holds the heartbeats up.
	unanswered int
	// match is how far it has synced. It has owed more for stuck ticks, in which so many snapshots have ended.
	match            uint64
	stuck, snapshots int
}

func (a attendance) failed() bool {
	return a.silent >= absenceTicks && a.absent+a.silent >= deadTicks || max(a.unanswered, a.stuck) >= deadTicks
}

func (a *attendance) noteSilence(ticks int) {
	if ticks < a.silent && a.silent >= absenceTicks {
		a.absent = min(a.absent+a.silent, deadTicks)
	}
	if a.silent = ticks; ticks <= touchTicks {
		a.absent = max(a.absent-1, 0)
	}
}

func (a *attendance) noteSync(match uint64, owes, inSnapshot bool) {
	if match != a.match || !owes {
		a.match, a.stuck, a.snapshots = match, 0, 0
	} else if !inSnapshot || a.snapshots >= excusedSnapshots {
		a.stuck++
	}
}

// takeAttendance is for each tick.
func (rs *reseater) takeAttendance() {
	if !rs.raft.leads() {
		rs.attendance = nil
		return
	}
	if rs.attendance == nil {
		rs.attendance = map[identity.Key]attendance{}
	}
	record := rs.members.record
	maps.DeleteFunc(rs.attendance, func(key identity.Key, _ attendance) bool { return !record.Names(key) })
	rs.raft.eachFollower(func(seat int, progress tracker.Progress) {
		member := record.Members()[seat]
		a, held := rs.attendance[member], seat != record.Vacancy()
		p := &rs.peers.of[seat]
		if a.unanswered = 0; held {
			a.unanswered = rs.pace.ticks - max(p.repliedAt, p.heldUpAt, rs.since)
		}
		// Only a cleared seat speaks, by asking for votes, while nothing reaches it.
		if held && p.last.GetCleared() {
			a.noteSilence(rs.pace.ticks - max(p.heardAt, rs.since))
		} else if a.silent > 0 {
			a.noteSilence(0)
		}
		a.noteSync(progress.Match, held && rs.owes(seat, progress.Match), rs.transfers.runsTo(member))
		rs.attendance[member] = a
	})
}

// owes reports whether a follower lacks committed entries through a fault of its own. A full disk is sent none, a leader in
// doubt sends no snapshot, and a seat that is not cleared may be waiting for another, or for the operator.
func (rs *reseater) owes(seat int, match uint64) bool {
	last := rs.peers.of[seat].last
	return match < rs.vote.committed && last.GetCleared() && last.GetSpace() != savepb.Space_SPACE_EXHAUSTED && rs.health.doubt == ""
}

func (rs *reseater) noteSnapshotEnded(to identity.Key) {
	if a, known := rs.attendance[to]; known {
		a.snapshots++
		rs.attendance[to] = a
	}
}
