package model

// follow has a host take a term from a candidate or a leader.
func (h *host) follow(term uint8) {
	h.term, h.voted, h.office = term, h.voted && h.term == term, office{}
}

// vote also has a seat stand, in any later term. Until its first vote a candidate could only block others.
func (t *turn) vote(x, y int) {
	c, v := &t.from.hosts[x], &t.from.hosts[y]
	heard := t.talks(x, y) || t.flaw == learnerVotes && v.phase == seatless
	if c.phase != cleared || c.last < max(v.last, v.floor) || !heard {
		return
	}
	for term := max(c.term, v.term); term <= t.terms; term++ {
		if term == c.term && c.role != candidate || term == v.term && v.voted {
			continue
		}
		s, c, v := t.fork(x, y)
		if term > c.term {
			c.term, c.voted, c.office = term, true, office{role: candidate, votes: only(x)}
		}
		v.follow(term)
		v.voted, c.votes = true, c.votes|only(y)
		t.yield(s, step{"%[2]c votes for %[1]c", x, y, 0}, safe)
	}
}

func (t *turn) win(x int) {
	if h := &t.from.hosts[x]; h.role != candidate || h.votes.size() < 2 {
		return
	}
	s, h, _ := t.fork(x, x)
	opening, result := entry(h.term*perTerm), safe
	if s.kinds[opening] != 0 {
		result = t.judgeSecondLeader(h, opening)
		s.forgetTerm(opening)
	}
	s.base[h.term], s.kinds[opening] = h.last, post
	h.last, h.office = opening, office{role: leader}
	t.yield(s, step{"%[1]c leads, and logs %[3]v", x, x, opening}, result)
}

// judgeSecondLeader finds a term's second leader harmless only if the first has left no trace.
func (t *turn) judgeSecondLeader(h *host, opening entry) verdict {
	s := t.from
	if !s.holds(h.last, s.acked) {
		return t.loss(h.last)
	}
	for y := range s.hosts {
		switch {
		case !s.holds(s.hosts[y].last, opening):
		case h.term > s.acked.term() && !s.holds(opening, s.acked):
			return t.loss(opening)
		default:
			return twoLeaders
		}
	}
	return safe
}

// forgetTerm frees the names of a term's entries, and of those that followed them.
func (s *state) forgetTerm(opening entry) {
	for y := range s.hosts {
		if h := &s.hosts[y]; s.holds(h.overwritten, opening) {
			h.overwritten = 0
		}
	}
	for e := entry(len(s.kinds) - 1); e >= opening; e-- {
		if s.holds(e, opening) {
			s.kinds[e] = 0
		}
	}
}

// loss judges a shard that goes on from a log without some acknowledged entry.
func (t *turn) loss(log entry) verdict {
	if t.markedOnly && t.from.holds(log, t.from.marked) {
		return excused
	}
	return loses
}

func (h *host) canPropose() bool { return h.role == leader && (h.last+1)%perTerm != 0 }

func (t *turn) post(x int) {
	if t.from.hosts[x].canPropose() && t.from.posts < t.posts {
		t.propose(x, post, "%[1]c logs post %[3]v")
	}
}

func (t *turn) propose(x int, k kind, format string) {
	s, h, _ := t.fork(x, x)
	h.last++
	s.kinds[h.last] = k
	if k == post {
		s.posts++
	} else {
		s.changes++
	}
	t.yield(s, step{format, x, k.host(), h.last}, safe)
}

// replicate brings a follower to any entry of the leader's log.
func (t *turn) replicate(x, y int) {
	l, f := &t.from.hosts[x], &t.from.hosts[y]
	if l.role != leader || f.term > l.term || !t.talks(x, y) {
		return
	}
	for e := l.last; e > l.match[y]; e = t.from.parent(e) {
		s, l, f := t.fork(x, y)
		f.follow(l.term)
		if !s.holds(f.last, e) {
			s.replaceLog(f, e)
		}
		l.count(y, e)
		f.checkFloor()
		t.yield(s, step{"%[2]c syncs %[1]c's log through %[3]v", x, y, e}, safe)
	}
}

func (s *state) replaceLog(h *host, log entry) {
	if !s.holds(log, h.last) {
		h.overwritten = h.last
	}
	h.last = log
}

// count has a leader note that a host has an entry, if that can decide anything.
func (h *host) count(y int, e entry) {
	if e.term() == h.term && e > h.commit {
		h.match[y] = e
	}
}

func (h *host) highestMatch() (highest entry) {
	for _, match := range h.match {
		highest = max(highest, match)
	}
	return highest
}

// acknowledge needs two synced copies, and nothing more.
func (t *turn) acknowledge(x int) {
	l := &t.from.hosts[x]
	for e := l.highestMatch(); e > l.commit && e.term() == l.term; e-- {
		s, l, _ := t.fork(x, x)
		result := safe
		if !s.holds(e, s.acked) && !s.holds(s.acked, e) {
			result = t.loss(e)
		}
		l.commit, s.acked, s.published = e, max(s.acked, e), max(s.published, s.lastChange(e))
		for y, match := range l.match {
			if match <= e {
				l.match[y] = 0
			}
		}
		t.adopt(s, x, s.lastChange(e))
		t.yield(s, step{"%[1]c commits and acknowledges %[3]v", x, x, e}, result)
	}
}
