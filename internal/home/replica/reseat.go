package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// A learner is nearly level for levelTicks after a copy has ended. After a failure, the next begins in recopyTicks.
	levelTicks  = 30
	recopyTicks = 10
)

// reseater is the leader's work on the seats. It vacates that of a dead holder, and fills a vacant one with a bridge
// that is wanted. To move a seat, it has the newcomer copy the shard, and only then does the one and the other.
type reseater struct {
	clock     *clock
	pace      *pace
	disk      *disk
	peers     *peers
	raft      *consensus
	members   *membership
	health    *health
	vote      *election
	sender    *sender
	transfers *transfers
	history   *history
	drain     func()
	logTime   func()

	// since is the tick from which this seat has led under this record. Followers do not hear each other.
	since      int
	applicants map[identity.Key]*applicant
	attendance map[identity.Key]attendance
	// Until the tick seatedBy, a learner that is being seated needs the log after the index copied.
	copied   uint64
	seatedBy int
	// Until the tick reservedUntil, a seat that was vacated for a move's newcomer is not given back.
	reservedUntil int
	probes        [netmap.Seats]probe
}

// applicant is a learner as the leader sees it.
type applicant struct {
	last    *savepb.Envelope
	heardAt int
	// goal is what the last copy had to bring, and copiedAt the last tick at which that was under way.
	goal     uint64
	copiedAt int
	// lag is how far in group time the last copy left it behind. outrun is set if that is much, and more than the time before.
	lag    chain.Stamp
	outrun bool
}

// noteLag takes an application, and the leader's own group time.
func (a *applicant) noteLag(next *savepb.Application, now chain.Stamp) {
	reached := decodePoint(next.Point).stamp
	if a.goal == 0 || reached == 0 || next.Applied <= a.last.GetApplication().GetApplied() {
		return
	}
	lag := now - min(reached, now)
	a.lag, a.outrun = lag, lag > max(a.lag, span(levelTicks*TickInterval))
}

// Refused reports that a bridge has no link to this one, and that its host refuses a new one or the map has retired its
// key. It comes at once, and then before each Tick for as long as that lasts.
func (r *Replica) Refused(bridge identity.Key) {
	if seat := r.members.record.SeatOf(bridge); seat != Nobody {
		r.peers.of[seat].refusedUntil = r.pace.ticks + 2
		r.reseat.act()
	}
}

func (rs *reseater) forget() {
	rs.since, rs.applicants = rs.pace.ticks, nil
	clear(rs.probes[:])
}

// takeApplication answers with a receipt, which from a settled leader also shows that two seats have the epoch.
func (rs *reseater) takeApplication(from identity.Key, e *savepb.Envelope) {
	if !rs.members.eligible(from) {
		return
	}
	rs.sender.sendTo(from, e.Boot, &savepb.Envelope{Kind: &savepb.Envelope_Receipt{Receipt: rs.settled()}})
	if rs.applicants == nil {
		rs.applicants = map[identity.Key]*applicant{}
	}
	if rs.applicants[from] == nil {
		rs.applicants[from] = new(applicant)
	}
	rs.applicants[from].noteLag(e.GetApplication(), chain.Stamp(rs.disk.progress.Stamp))
	rs.applicants[from].last, rs.applicants[from].heardAt = e, rs.pace.ticks
	rs.act()
}

func (rs *reseater) settled() bool {
	return rs.raft.leads() && rs.disk.progress.Term == rs.raft.node.BasicStatus().GetTerm()
}

// act makes one change at a time, and only after a commit in this term.
func (rs *reseater) act() {
	if !rs.raft.leads() {
		rs.forget()
		return
	}
	if !rs.settled() || len(rs.members.pending) > 0 || rs.raft.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	for _, seat := range rs.peers.others() {
		if rs.keepsUp(rs.peers.third(seat)) && len(rs.members.pending) == 0 {
			rs.review(seat)
		}
	}
}

// keepsUp reports whether a follower would commit a change at once. Until one is committed, the shard needs both.
func (rs *reseater) keepsUp(follower int) bool {
	level := rs.matchOf(follower) >= rs.vote.committed || rs.answeredPromptly(follower)
	return level && rs.peers.inTouch(follower) && rs.peers.of[follower].last.Cleared
}

func (rs *reseater) review(seat int) {
	p, record := rs.peers.of[seat], rs.members.record
	vacant := seat == record.Vacancy()
	if !vacant && rs.clock.disputed() {
		// Two clocks could not settle that.
		return
	}
	if !vacant && (rs.pace.ticks < p.refusedUntil || rs.attendance[record.Holders[seat]].failed()) {
		rs.vacate(seat, record.Holders[seat])
		return
	}
	if !vacant && !rs.members.leaving(record.Holders[seat]) {
		return
	}
	bridge, a := rs.successor(seat)
	if a == nil {
		return
	}
	rs.copied, rs.seatedBy = max(a.goal, a.last.GetApplication().Applied), rs.pace.ticks+levelTicks
	switch {
	case vacant && (a.last.GetApplication().Applied > 0 || rs.health.doubt != ""):
		// Any copy is better than none. A leader in doubt gives none, and needs the third holder back to compare with.
		rs.fill(seat, bridge)
	case vacant || !rs.nearlyLevel(a) && !rs.answeredPromptly(rs.peers.third(seat)):
		rs.copyTo(bridge, a)
	case !rs.syncsNow(rs.peers.third(seat)):
	case bridge == rs.members.move.To:
		// No map names the old holder, so the record must, in case the newcomer fails now.
		rs.reservedUntil = rs.seatedBy
		rs.vacate(seat, record.Holders[seat])
	default:
		rs.vacate(seat, identity.Key{})
	}
}

// successor returns the learner that has most of the shard, among those that reach both holders which stay.
func (rs *reseater) successor(seat int) (bridge identity.Key, best *applicant) {
	staying := uint32(1<<rs.peers.self | 1<<rs.peers.third(seat))
	wish, move := rs.members.wish(), rs.members.move
	for _, key := range append(wish[:], rs.members.record.Away) {
		if key == move.To && seat != move.Seat || key == move.From && rs.pace.ticks < rs.reservedUntil {
			continue
		}
		if rs.health.doubt != "" && key != rs.members.record.Away {
			// The holder may be the one that has more, and a newcomer's agreement would end the doubt.
			continue
		}
		a := rs.applicants[key]
		if a == nil || a.last.ReleaseLevel < rs.disk.progress.Level || rs.pace.ticks-a.heardAt > touchTicks || a.last.GetApplication().Reaches&staying != staying {
			continue
		}
		if !rs.members.wanted(key) && a.last.GetApplication().Applied == 0 {
			// No copy is made for a bridge that is leaving.
			continue
		}
		if key != rs.members.record.Away && rs.history.excludes(a.last.GetApplication().Point) {
			// It could never be cleared. One that only returns to its seat says so there.
			continue
		}
		if best == nil || a.last.GetApplication().Applied > best.last.GetApplication().Applied {
			bridge, best = key, a
		}
	}
	return bridge, best
}

func (rs *reseater) nearlyLevel(a *applicant) bool {
	applied := a.last.GetApplication().Applied
	return applied >= rs.disk.progress.Index || a.goal > 0 && applied >= a.goal && !a.outrun && rs.pace.ticks-a.copiedAt <= levelTicks
}

func (rs *reseater) copyTo(bridge identity.Key, a *applicant) {
	switch {
	case rs.transfers.runsTo(bridge):
		a.copiedAt = rs.pace.ticks
	case a.last.Space != savepb.Space_SPACE_EXHAUSTED && (a.goal == 0 || rs.pace.ticks-a.copiedAt >= recopyTicks):
		a.goal, a.copiedAt = rs.disk.progress.Index, rs.pace.ticks
		rs.transfers.begin(bridge, a.last.Boot)
	}
}

func (rs *reseater) vacate(seat int, away identity.Key) {
	rs.propose(func(next *Record) { next.Holders[seat], next.Filled[seat], next.Away = identity.Key{}, 0, away })
}

func (rs *reseater) fill(seat int, bridge identity.Key) {
	rs.propose(func(next *Record) {
		next.Holders[seat], next.Filled[seat], next.Away = bridge, next.Entry.Index, identity.Key{}
		if move := rs.members.move; bridge == move.To {
			next.HeedsFrom = max(next.HeedsFrom, move.Asked+1)
		}
	})
}

func (rs *reseater) propose(change func(next *Record)) {
	// If the two that stay restart, only the log can say which of their clocks is wrong.
	rs.logTime()
	rs.drain()
	next := rs.members.record
	next.Entry, next.MapVersion = Position{rs.disk.tail.Term, rs.disk.tail.Index + 1}, 0
	change(&next)
	_ = rs.raft.node.Propose(savepb.Encode(&savepb.Batch{SeatRecord: next.Encode()}))
	rs.drain()
}
