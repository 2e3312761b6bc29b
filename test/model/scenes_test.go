package model

import (
	"strings"
	"testing"
)

type outcome string

const (
	goesOn       outcome = "goes on"
	stalls       outcome = "stalls"
	losesQuietly outcome = "loses"
)

// A scene is a script of faults. After it the hosts that are up answer each other, and every schedule is tried.
//
//	-A   A is cut off, frozen or dead    +A    it is back, with the same process
//	rA   A restarts                      bA    A's whole host goes back to the scene's start
//	ack  a post is saved                 ack!  and the shard has time to spread marks and to vacate
func TestWhatGoesOnAndWhatStalls(t *testing.T) {
	for _, scene := range []struct {
		name, script    string
		onThree, onFive outcome
	}{
		{"one seat and both other bridges are down", "-C -D -E", goesOn, goesOn},
		{"a power cut", "ack! rA rB rC rD rE", goesOn, goesOn},
		{"a power cut, and E stays down", "ack! rA rB rC rD -E", goesOn, goesOn},
		{"a power cut, and D and E stay down", "ack! rA rB rC -D -E", goesOn, stalls},
		{"C is down, and later B restarts", "-C ack! rB", goesOn, goesOn},
		{"C is down, and later B goes back", "-C ack! bB", goesOn, goesOn},
		{"a zone is down, and later B restarts", "-C -E ack! rB", goesOn, goesOn},
		{"C dies just as B restarts", "ack! -C rB", stalls, stalls},
		{"C is down, and later A and B both restart", "-C ack! rA rB", stalls, goesOn},
		{"C is cut off for long, and returns as B dies", "-C ack! -B +C", stalls, stalls},
		{"C is cut off, and A and B go back", "-C ack! bA bB +C", losesQuietly, stalls},
		{"the same, within a moment of the ack", "-C ack bA bB +C", losesQuietly, losesQuietly},
		{"all three seats go back", "ack! bA bB bC", losesQuietly, stalls},
		{"every host goes back", "ack! bA bB bC bD bE", losesQuietly, losesQuietly},
	} {
		for hosts, want := range map[int]outcome{3: scene.onThree, 5: scene.onFive} {
			if got := play(hosts, scene.script); got != want {
				t.Errorf("%s, on %d bridges: got %q, want %q", scene.name, hosts, got, want)
			}
		}
	}
}

// The holders have the same disks and hear the same as after a power cut beside a dead bridge.
func TestAColdStartThatLeavesOutAReplacedBridgeLoses(t *testing.T) {
	for rule, wantLoss := range map[flaw]bool{none: false, replacedNotAwaited: true} {
		m := &model{hosts: 4, flaw: rule, markedOnly: true, down: c, terms: 1, changes: 2}
		healed, _ := m.shortest(m.start(), func(s *state, _ verdict) bool {
			return s.holders(s.published) == a|b|d && s.hosts[3].phase == cleared && s.hosts[1].record == s.published
		})
		m.down, m.posts = 0, 1
		marked, _ := m.shortest(*healed, func(s *state, _ verdict) bool { return s.marked > healed.acked })
		s := *marked
		back := turn{model: m, from: &s, yield: func(next *state, _ step, _ verdict) { s = *next }}
		for _, holder := range []int{0, 1, 3} {
			back.goBack(holder, healed.hosts[holder].disk)
		}
		m.down, m.terms = c, 2
		if lost, _ := m.shortest(m.answerAll(s), func(_ *state, v verdict) bool { return v == loses }); (lost != nil) != wantLoss {
			t.Errorf("with flaw %d, a message is lost: %v", rule, lost != nil)
		}
	}
}

func play(hosts int, script string) outcome {
	m := &model{hosts: hosts, markedOnly: true}
	s := m.start()
	for word := range strings.FieldsSeq(script) {
		if strings.HasPrefix(word, "ack") {
			s = m.save(s, word == "ack!")
		} else if x := int(word[1] - 'A'); x < hosts {
			s = m.suffer(s, word[0], x)
		}
	}
	s = m.answerAll(s)
	m.terms, m.posts, m.changes = 2, s.posts+1, s.changes
	if bad, _ := m.shortest(s, func(_ *state, v verdict) bool { return v != safe }); bad != nil {
		return losesQuietly
	}
	if saved, _ := m.shortest(s, func(next *state, _ verdict) bool { return next.acked > s.acked }); saved != nil {
		return goesOn
	}
	return stalls
}

func (m *model) suffer(from state, fault byte, x int) state {
	s := from
	t := turn{model: m, from: &from, yield: func(next *state, _ step, _ verdict) { s = *next }}
	switch fault {
	case '-':
		m.down |= only(x)
	case '+':
		m.down &^= only(x)
	case 'r':
		t.beginRollCall(&s, x)
	case 'b':
		t.goBack(x, m.start().hosts[x].disk)
	}
	return s
}

// save has one post acknowledged, by the shortest path.
func (m *model) save(from state, settle bool) state {
	m.terms, m.posts, m.changes = 1, from.posts+1, from.changes+1
	to, _ := m.shortest(from, func(s *state, _ verdict) bool {
		return s.acked > from.acked && s.kinds[s.acked] == post && (!settle || m.settled(s))
	})
	return *to
}

// settled reports whether the seats that are down are vacant, and all who are up know everything.
func (m *model) settled(s *state) bool {
	for x := range m.hosts {
		h := &s.hosts[x]
		if !m.down.has(x) && (max(h.last, h.mark) != s.acked || h.phase != seatless && h.record != s.published) {
			return false
		}
	}
	return s.holders(s.published) == founders&^m.down
}

// answerAll lets every roll call hear from every host that is up.
func (m *model) answerAll(s state) state {
	t := turn{model: m, from: &s, yield: func(next *state, _ step, _ verdict) { s = *next }}
	for before := (state{}); before != s; {
		before = s
		for pair := range m.hosts * m.hosts {
			if x, y := pair/m.hosts, pair%m.hosts; x != y && !m.down.has(x) && !m.down.has(y) {
				t.call(x, y)
			}
		}
	}
	return s
}
