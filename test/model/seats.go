package model

// changeSeat is rule 1: one change at a time, after a commit in the leader's term, leaving at least two holders.
// Any seat may be taken for dead, and any bridge for a learner that is nearly level.
func (t *turn) changeSeat(x int) {
	l := &t.from.hosts[x]
	if !l.canPropose() || t.from.changes >= t.changes || l.commit == 0 || t.from.lastChange(l.last) != l.record {
		return
	}
	holders := t.from.holders(l.record)
	for y := range t.hosts {
		if holders.size() == 3 && holders.has(y) && y != x {
			t.propose(x, vacate+kind(y), "%[1]c logs %[3]v: vacate %[2]c")
		} else if holders.size() == 2 && !holders.has(y) {
			t.propose(x, fill+kind(y), "%[1]c logs %[3]v: fill with %[2]c")
		}
	}
}

// talks reports whether x sends Raft's messages to y, and y takes them. By rule 2 a vacate acts once it is logged,
// and by rule 3 seats talk only under the same record.
func (t *turn) talks(x, y int) bool {
	from, to := &t.from.hosts[x], &t.from.hosts[y]
	if to.phase < belowFloor || from.record != to.record {
		return false
	}
	vacated, _ := t.from.pending(from)
	return !vacated.has(y) || t.flaw == vacatedStillCounts
}

// learnRecord gives a host any newer seat record, at any time, unless it has no seat before or after.
func (t *turn) learnRecord(x int) {
	was := &t.from.hosts[x]
	for record := t.from.published; record > was.record; record = t.from.changeBefore(record) {
		if was.phase != seatless || t.from.holders(record).has(x) {
			s, _, _ := t.fork(x, x)
			t.adopt(s, x, record)
			t.yield(s, step{"%[1]c learns seat record %[3]v", x, x, record}, safe)
		}
	}
}

// adopt is the rest of rule 3: a newcomer starts from a committed fill with a roll call, and the leader forgets its progress.
func (t *turn) adopt(s *state, x int, record entry) {
	h := &s.hosts[x]
	if record <= h.record {
		return
	}
	stayed := s.holders(h.record).has(x)
	for r := record; r > h.record; r = s.changeBefore(r) {
		stayed = stayed && s.holders(r).has(x)
		if k := s.kinds[r]; k >= fill {
			h.match[k.host()] = 0
		}
	}
	h.record = record
	if !stayed || h.phase == calling {
		t.beginRollCall(s, x)
	}
	skips := t.flaw == newcomerSkipsRollCall || t.flaw == levelLearnerSkipsRollCall && h.last >= record
	if !stayed && h.phase == calling && skips {
		h.phase = cleared
	}
}

// copyToLearner is the newcomer that copies first. A copy may come from any cleared seat, be stale, and replace a longer log.
// It has only committed entries and their seat record, counts for nothing, and is not installed once the learner has its seat.
func (t *turn) copyToLearner(x, y int) {
	source, learner := &t.from.hosts[x], &t.from.hosts[y]
	takes := learner.phase == seatless || t.flaw == copyOutlastsFill && t.from.kinds[learner.record] == fill+kind(y)
	if t.from.copies >= t.copies || source.phase != cleared || !takes {
		return
	}
	for e := range source.last + 1 {
		committed := t.from.holds(t.from.acked, e)
		if t.from.holds(source.last, e) && (committed || t.flaw == copyHasUncommitted || t.flaw == learnerCounts) {
			t.install(x, y, e)
		}
	}
}

func (t *turn) install(x, y int, log entry) {
	s, source, learner := t.fork(x, y)
	s.copies++
	s.replaceLog(learner, log)
	learner.term, learner.office = max(learner.term, log.term()), office{}
	if t.flaw == learnerCounts && source.role == leader {
		source.count(y, log)
	}
	// A learner that had its own later vacate, and not that record, could be elected and count itself for that entry.
	if record := s.lastChange(log); t.flaw != copyLacksRecord && s.holds(s.acked, record) {
		t.adopt(s, y, record)
	}
	t.yield(s, step{"%[2]c copies %[1]c's log through %[3]v", x, y, log}, safe)
}
