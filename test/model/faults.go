package model

func (t *turn) restart(x int) {
	if t.from.restarts < t.restarts && t.from.hosts[x].phase != seatless {
		s, _, _ := t.fork(x, x)
		s.restarts++
		t.beginRollCall(s, x)
		t.yield(s, step{"%[1]c restarts", x, x, 0}, safe)
	}
}

func (t *turn) mayGoBack(x int) bool {
	behind := only(x)
	for y := range t.hosts {
		if t.from.hosts[y].behind {
			behind |= only(y)
		}
	}
	return t.from.rollbacks < t.rollbacks && !t.spared.has(x) && (t.atOnce == 0 || behind.size() <= t.atOnce)
}

// rollBack gives a host any earlier log, even none, and any earlier seat record. It forgets later terms, and its mark.
func (t *turn) rollBack(x int) {
	if !t.mayGoBack(x) {
		return
	}
	was := &t.from.hosts[x]
	for log := range max(was.last, was.overwritten) + 1 {
		if !t.from.holds(was.last, log) && !t.from.holds(was.overwritten, log) {
			continue
		}
		for record := was.record; ; record = t.from.changeBefore(record) {
			t.goBack(x, disk{term: log.term(), last: log, record: record})
			if record == 0 {
				break
			}
		}
	}
}

func (t *turn) goBack(x int, to disk) {
	s, h, _ := t.fork(x, x)
	// A host stores a record before it takes the entries that were logged under it.
	if change := s.lastChange(to.last); change != 0 && to.record < s.changeBefore(change) {
		return
	}
	format := "%[1]c GOES BACK to log %[3]v"
	if to.record < h.record {
		format += ", and to an older seat record"
	}
	s.rollbacks++
	h.disk, h.office, h.behind = to, office{}, true
	if t.flaw == oldMemory {
		h.voted = true
	} else {
		t.beginRollCall(s, x)
	}
	t.yield(s, step{format, x, x, to.last}, safe)
}
