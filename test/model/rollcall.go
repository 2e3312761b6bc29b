package model

func (t *turn) outsiders(record entry) set { return (only(t.hosts) - 1) &^ t.from.holders(record) }

// spreadMark tells every outsider at once. A mark only raises floors and terms, so one that reaches fewer,
// or that no verdict depends on, is left out.
func (t *turn) spreadMark(x int) {
	h, e := &t.from.hosts[x], t.from.acked
	tooLate := t.rollbacks > 0 && t.from.rollbacks == t.rollbacks
	if !t.markedOnly || tooLate || t.from.marked == e || h.phase != cleared || !t.from.holds(h.last, e) {
		return
	}
	s, _, _ := t.fork(x, x)
	for y := range t.hosts {
		// A newcomer is an outsider until it hears of its seat.
		newcomer := s.kinds[s.published] == fill+kind(y) && s.hosts[y].record < s.published
		if (newcomer || t.outsiders(s.published).has(y)) && !t.down.has(y) {
			s.hosts[y].mark, s.marked = e, e
		}
	}
	t.yield(s, step{"the outsiders store %[1]c's mark %[3]v", x, x, e}, safe)
}

func (t *turn) beginRollCall(s *state, x int) {
	h := &s.hosts[x]
	h.office, h.roll, h.phase, h.voted = office{}, roll{}, calling, h.voted || t.flaw != noSpentTerm
	if !s.holders(h.record).has(x) {
		h.phase = seatless
	}
}

// call gets one answer. That of a host with a newer seat record does not count.
func (t *turn) call(x, y int) {
	c, a := &t.from.hosts[x], &t.from.hosts[y]
	if c.phase != calling || c.answered.has(y) || c.record < a.record {
		return
	}
	holds := t.from.holders(c.record).has(y)
	outsider := !holds && !c.invited.has(y)
	if outsider && !c.cold && t.flaw != noSecondRound {
		return
	}
	s, c, a := t.fork(x, y)
	// An outsider tells only its mark.
	told := a.mark
	c.answered, c.floor = c.answered|only(y), max(c.floor, a.mark)
	if t.flaw != markSpendsNoTerm {
		c.topTerm = max(c.topTerm, a.mark.term())
	}
	if !outsider {
		t.answerAsSeat(s, x, y)
		told, c.metUncleared = max(told, a.last), c.metUncleared || holds && a.phase != cleared
	}
	// Rule 5. An earlier answer could miss the mark of a seat that then went back, so everybody is asked again.
	if !c.cold && c.metUncleared && t.awaited(x, c) == 0 {
		c.cold = true
		if t.flaw != noSecondRound {
			c.answered = 0
		}
	}
	t.yield(s, step{"%[2]c answers %[1]c's roll call with %[3]v", x, y, told}, safe)
}

// answerAsSeat first voids what the caller's earlier process told the answerer.
func (t *turn) answerAsSeat(s *state, x, y int) {
	c, a := &s.hosts[x], &s.hosts[y]
	t.adopt(s, y, c.record)
	a.votes, a.match[x] = a.votes&^only(x), 0
	c.floor, c.topTerm = max(c.floor, a.last), max(c.topTerm, a.term)
	vacated, filled := s.pending(a)
	if t.flaw != invitedNotAsked {
		// What such a bridge has told as an outsider is no seat's answer.
		c.answered &^= filled &^ c.invited &^ s.holders(c.record)
		c.invited |= filled
	}
	if t.flaw == loggedVacateExcuses {
		c.answered |= vacated
	}
}

// awaited is rule 4: it returns the holders, present or invited, that have yet to answer.
func (t *turn) awaited(x int, h *host) set {
	return (t.from.holders(h.record) | h.invited) &^ only(x) &^ h.answered
}

func (t *turn) heardEnough(x int, h *host) bool {
	outsiders := t.outsiders(h.record)
	switch {
	case t.flaw == oneAnswerClears:
		return !h.metUncleared && h.answered != 0
	case t.awaited(x, h) != 0:
		return false
	case t.flaw == pairStartsColdAlone && t.from.holders(h.record).size() == 2:
		return true
	case t.flaw == replacedNotAwaited && t.from.holders(h.record).size() == 3:
		outsiders &^= founders
	}
	return !h.cold || 2*(h.answered&outsiders).size() >= outsiders.size()
}

// endRollCall is rule 6: the floor and the spent term cover all answers, all marks and the seat record.
func (t *turn) endRollCall(x int) {
	if h := &t.from.hosts[x]; h.phase != calling || !t.heardEnough(x, h) {
		return
	}
	s, h, _ := t.fork(x, x)
	own := h.mark
	if t.flaw != recordNotInFloor {
		own = max(own, h.record)
	}
	if t.flaw != noSpentTerm {
		h.term = max(h.term, h.topTerm, own.term())
	}
	floor := max(h.floor, own)
	if t.flaw == noFloor {
		floor = 0
	}
	h.phase, h.roll = belowFloor, roll{floor: floor}
	h.checkFloor()
	t.yield(s, step{"%[1]c ends its roll call, with floor %[3]v", x, x, floor}, safe)
}

func (h *host) checkFloor() {
	if h.phase == belowFloor && h.last >= h.floor {
		h.phase, h.roll, h.behind = cleared, roll{}, false
	}
}
