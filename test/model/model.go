// Package model checks the rules by which one shard acknowledges messages, clears its seats and changes them.
// It shares no code with the product. Change a rule here, and see the deep tier pass, before changing it there:
//
//	SHARDLINE_ALL_TESTS=1 go test ./test/model -deep -timeout 2h -v
//
// A request and its reply are one step, and acting on the reply is a later one. Any step may be put off for ever,
// which covers cuts, pauses and deaths. Reads, forces, timers, writes that are not yet synced and requests that
// outlive their sender are left out. So are the product's checks for old data folders, which only add stalls.
package model

// A flaw weakens one rule, to show that the rule is needed and that the checker notices.
type flaw uint8

const (
	none flaw = iota
	oneAnswerClears
	noFloor
	noSpentTerm
	loggedVacateExcuses
	vacatedStillCounts
	newcomerSkipsRollCall
	invitedNotAsked
	pairStartsColdAlone
	replacedNotAwaited
	noSecondRound
	recordNotInFloor
	markSpendsNoTerm

	learnerCounts
	learnerVotes
	levelLearnerSkipsRollCall
	copyOutlastsFill
	copyHasUncommitted
	copyLacksRecord

	// oldMemory is a fault and no rule: a host goes back and nothing restarts, as when a virtual machine is resumed.
	oldMemory
)

// A model is a network and the bounds of a search in it.
type model struct {
	hosts int
	flaw  flaw

	// Each term's first entry counts as a message too, beyond posts.
	terms, posts, changes       uint8
	copies, restarts, rollbacks uint8
	// atOnce, if set, is how many hosts may have gone back and not yet recovered.
	atOnce int
	// spared hosts never go back, and those that are down take no step.
	spared, down set
	// markedOnly excuses a loss that takes nothing of which the other bridges had a mark.
	markedOnly bool
}

type verdict string

const (
	safe verdict = "safe"
	// loses means that the shard goes on without an acknowledged entry.
	loses verdict = "loses"
	// twoLeaders means that two logs can differ under one term and index.
	twoLeaders verdict = "two leaders"
	// excused ends a path, and is not reported.
	excused verdict = "excused"
)

func (v verdict) bad() bool { return v == loses || v == twoLeaders }

// start has A leading, and the first entry on all three seats.
func (m *model) start() (s state) {
	s.kinds[first], s.acked = post, first
	for x := range m.hosts {
		if h := &s.hosts[x]; founders.has(x) {
			h.disk, h.phase = disk{term: 1, voted: true, last: first}, cleared
		} else {
			h.mark = first
		}
	}
	s.hosts[0].office = office{role: leader, commit: first}
	return s
}

// A step is worded by a format, whose arguments are two hosts and an entry.
type step struct {
	format string
	x, y   int
	entry  entry
}

// A turn yields the states that can follow one. Each is valid only during the call.
type turn struct {
	*model
	from  *state
	next  state
	yield func(*state, step, verdict)
}

// fork begins a following state, and returns two of its hosts.
func (t *turn) fork(x, y int) (*state, *host, *host) {
	t.next = *t.from
	return &t.next, &t.next.hosts[x], &t.next.hosts[y]
}

func (t *turn) everyStep() {
	for x := range t.hosts {
		if t.down.has(x) {
			continue
		}
		t.win(x)
		t.post(x)
		t.changeSeat(x)
		t.acknowledge(x)
		t.spreadMark(x)
		t.learnRecord(x)
		t.endRollCall(x)
		t.restart(x)
		t.rollBack(x)
		for y := range t.hosts {
			if y != x && !t.down.has(y) {
				t.vote(x, y)
				t.replicate(x, y)
				t.copyToLearner(x, y)
				t.call(x, y)
			}
		}
	}
}
