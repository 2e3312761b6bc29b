package replica

import (
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

const (
	// stallsMerge is how close two stalls or leaps must be to count as one. Otherwise the later replaces the earlier.
	stallsMerge = 10 * time.Minute
	// stallsTold is for how long a leader tells of the last one.
	stallsTold = time.Hour
)

// Stalls are the latest times at which the shard committed messages long after their stamps, although no gap shows that.
// Leaders note them, and tell the other seats, which may have restarted or have had those messages in a snapshot.
type Stalls struct {
	// late lasted from a stamp until the leader applied it, or until the leader made up a pause.
	late apply.Gap
	// calm lies between the last two stalls, if late spans several.
	calm apply.Gap
	// Group time had been behind by leapt, before it leapt to leaptTo.
	leaptTo, leapt chain.Stamp
}

// SurelyCommitted moves a guess at the committed time back past them.
func (s Stalls) SurelyCommitted(guess chain.Stamp) chain.Stamp {
	if guess <= s.leaptTo {
		guess -= min(guess, s.leapt)
	}
	if s.calm.After < s.calm.Until {
		return apply.Gaps{{After: s.late.After, Until: s.calm.After}, {After: s.calm.Until, Until: s.late.Until}}.SurelyCommitted(guess)
	}
	return apply.Gaps{s.late}.SurelyCommitted(guess)
}

// Until returns when the last of them ended, or 0.
func (s Stalls) Until() chain.Stamp { return max(s.late.Until, s.leaptTo) }

func (s *Stalls) noteLate(stall apply.Gap) {
	if s.late.Until+span(stallsMerge) < stall.After {
		s.late, s.calm = stall, apply.Gap{}
		return
	}
	if s.late.Until < stall.After {
		s.calm = apply.Gap{After: s.late.Until, Until: stall.After}
	}
	s.calm.Until = min(s.calm.Until, stall.After)
	s.late = apply.Gap{After: min(stall.After, s.late.After), Until: stall.Until}
}

func (s *Stalls) noteLeap(from, to chain.Stamp) {
	if s.leaptTo+span(stallsMerge) < from {
		s.leapt = 0
	}
	s.leaptTo, s.leapt = to, s.leapt+to-from
}

func (s Stalls) tell(e *savepb.Envelope, now chain.Stamp) {
	if last := s.Until(); last != 0 && now < last+span(stallsTold) {
		e.Stalls = s.encode()
	}
}

func (s Stalls) encode() *savepb.Stalls {
	return &savepb.Stalls{
		LateAfter: uint64(s.late.After), LateUntil: uint64(s.late.Until), LeaptTo: uint64(s.leaptTo), Leapt: uint64(s.leapt),
		CalmAfter: uint64(s.calm.After), CalmUntil: uint64(s.calm.Until),
	}
}

// keepStalls lets them outlast a restart of all the seats.
func (d *disk) keepStalls() {
	kept, known := d.hard.Stalls, d.clock.stalls
	if uint64(known.late.Until) > kept.GetLateUntil() || uint64(known.leaptTo) > kept.GetLeaptTo() {
		d.hard.Stalls = known.encode()
		d.write(&Write{Hard: d.hard, Sync: true})
	}
}

func (s *Stalls) told(theirs *savepb.Stalls) {
	if until := chain.Stamp(theirs.GetLateUntil()); until > s.late.Until {
		s.late = apply.Gap{After: chain.Stamp(theirs.LateAfter), Until: until}
		s.calm = apply.Gap{After: chain.Stamp(theirs.CalmAfter), Until: chain.Stamp(theirs.CalmUntil)}
	}
	if to := chain.Stamp(theirs.GetLeaptTo()); to > s.leaptTo {
		s.leaptTo, s.leapt = to, chain.Stamp(theirs.Leapt)
	}
}

// NoteLateCommit takes the time from a message's stamp until this seat applied it. Only a leader's is a stall of the shard.
func (r *Replica) NoteLateCommit(stall apply.Gap) {
	if r.Leads() {
		r.clock.stalls.noteLate(stall)
	}
}

// Stalls returns those that this seat knows of.
func (r *Replica) Stalls() Stalls { return r.clock.stalls }

// StallsThrough returns the index through which Stalls has all that the leader noted. It is 0 if no leader has said.
func (r *Replica) StallsThrough() uint64 { return r.clock.stallsThrough }
