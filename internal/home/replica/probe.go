package replica

import "go.etcd.io/raft/v3/tracker"

// probe is an entry that the staying follower must sync just before a healthy holder is vacated. The shard then needs that
// follower, whose heartbeats cannot show that its disk has hung, or that it has died a moment ago.
type probe struct {
	index   uint64
	askedAt int
	// answered lasts only while the leader acts on the answer.
	answered bool
}

func (rs *reseater) matchOf(follower int) (match uint64) {
	rs.raft.eachFollower(func(seat int, progress tracker.Progress) {
		if seat == follower {
			match = progress.Match
		}
	})
	return match
}

// syncsNow reports whether a follower has just answered a probe, and else sends it one.
func (rs *reseater) syncsNow(follower int) bool {
	if p := rs.probes[follower]; p.index != 0 {
		return p.answered
	}
	rs.logTime()
	rs.drain()
	if rs.matchOf(follower) >= rs.disk.tail.Index {
		// The log's time has not moved since the last entry that it has synced.
		return true
	}
	rs.probes[follower] = probe{index: rs.disk.tail.Index, askedAt: rs.pace.ticks}
	return false
}

// answeredPromptly means that what the leader found before the probe still holds, though the log has grown since.
func (rs *reseater) answeredPromptly(follower int) bool {
	return rs.probes[follower].answered && rs.pace.ticks-rs.probes[follower].askedAt <= levelTicks
}

// noteSynced follows a follower's answer to an append.
func (rs *reseater) noteSynced(follower int) {
	if p := &rs.probes[follower]; p.index != 0 && rs.raft.leads() && rs.matchOf(follower) >= p.index {
		p.answered = true
		rs.act()
		*p = probe{}
	}
}
