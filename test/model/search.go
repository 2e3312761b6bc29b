package model

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"unsafe"
)

// visited is a set of states, kept as 64-bit hashes in an open table. A map would take several times the memory.
type visited struct {
	seed  maphash.Seed
	slots []uint64
	count int
}

func newVisited() *visited { return &visited{seed: maphash.MakeSeed(), slots: make([]uint64, 1<<12)} }

// add reports whether the state is new.
func (v *visited) add(s *state) bool {
	if v.count > len(v.slots)/8*7 {
		old := v.slots
		v.slots, v.count = make([]uint64, 2*len(old)), 0
		for _, hash := range old {
			if hash != 0 {
				v.put(hash)
			}
		}
	}
	return v.put(maphash.Bytes(v.seed, unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Sizeof(*s))) | 1)
}

func (v *visited) put(hash uint64) bool {
	for i := hash >> 1; ; i++ {
		switch slot := &v.slots[i&uint64(len(v.slots)-1)]; *slot {
		case hash:
			return false
		case 0:
			*slot = hash
			v.count++
			return true
		}
	}
}

// tidy drops the notes and entries that no step can read any more, so that more states are equal.
func (m *model) tidy(s *state) *state {
	var kept state
	keep := func(log entry) {
		for ; log >= first && kept.kinds[log] == 0; log = s.parent(log) {
			kept.kinds[log], kept.base[log.term()] = s.kinds[log], s.base[log.term()]
		}
	}
	keep(s.acked)
	for x := range s.hosts {
		h := &s.hosts[x]
		h.behind = h.behind && m.atOnce > 0
		if s.rollbacks >= m.rollbacks {
			h.overwritten, h.behind = 0, false
		}
		keep(h.last)
		keep(h.overwritten)
	}
	s.kinds, s.base = kept.kinds, kept.base
	return s
}

// exhaust visits every state within the bounds, and stops at the first bad one.
func (m *model) exhaust() (result verdict, states int) {
	result = safe
	seen, stack := newVisited(), []state{m.start()}
	t := turn{model: m, from: new(state), yield: func(s *state, _ step, v verdict) {
		if v.bad() {
			result = v
		} else if v == safe {
			isNew := seen.add(m.tidy(s))
			if isNew {
				stack = append(stack, *s)
			}
		}
	}}
	for len(stack) > 0 && result == safe {
		*t.from, stack = stack[len(stack)-1], stack[:len(stack)-1]
		t.everyStep()
	}
	return result, seen.count
}

type path []step

func (p path) String() string {
	var text strings.Builder
	for _, s := range p {
		fmt.Fprintf(&text, "\n"+s.format, 'A'+s.x, 'A'+s.y, s.entry)
	}
	return text.String()
}

// shortest returns the nearest state that is wanted, or nil, and the steps to it.
func (m *model) shortest(from state, wanted func(*state, verdict) bool) (*state, path) {
	type node struct {
		state
		step
		parent *node
	}
	var at, goal *node
	seen, queue := newVisited(), []*node{{state: from}}
	t := turn{model: m, yield: func(s *state, how step, v verdict) {
		if goal == nil && wanted(s, v) {
			goal = &node{*s, how, at}
		} else if v == safe {
			isNew := seen.add(m.tidy(s))
			if isNew {
				queue = append(queue, &node{*s, how, at})
			}
		}
	}}
	for ; len(queue) > 0 && goal == nil; queue = queue[1:] {
		at = queue[0]
		t.from = &at.state
		t.everyStep()
	}
	if goal == nil {
		return nil, nil
	}
	var steps path
	for n := goal; n.parent != nil; n = n.parent {
		steps = append(steps, n.step)
	}
	slices.Reverse(steps)
	return &goal.state, steps
}

// wander takes random steps until none leads to a new state, or one is not safe. It reaches far beyond what exhaust can.
// Each kind of step is as likely as another, or the many ways to go back would use up the faults at once.
func (m *model) wander(rng *rand.Rand) (end state, steps path, result verdict) {
	type choice struct {
		state
		step
		verdict
	}
	var choices []choice
	var kinds []string
	end, result = m.start(), safe
	t := turn{model: m, from: &end, yield: func(s *state, how step, v verdict) {
		if v == safe && *m.tidy(s) == end {
			return
		}
		choices = append(choices, choice{*s, how, v})
		if !slices.Contains(kinds, how.format) {
			kinds = append(kinds, how.format)
		}
	}}
	for result == safe {
		choices, kinds = choices[:0], kinds[:0]
		t.model = m.rationed(rng, &end)
		t.everyStep()
		if len(choices) == 0 {
			t.model = m
			t.everyStep()
		}
		if len(choices) == 0 {
			break
		}
		kind := kinds[rng.IntN(len(kinds))]
		choices = slices.DeleteFunc(choices, func(c choice) bool { return c.format != kind && !c.bad() })
		chosen := choices[rng.IntN(len(choices))]
		end, steps, result = chosen.state, append(steps, chosen.step), chosen.verdict
	}
	return end, steps, result
}

// rationed mostly returns a model that allows no further fault or term, so that a shard gets work done between them.
func (m *model) rationed(rng *rand.Rand, s *state) *model {
	if rng.IntN(6) == 0 {
		return m
	}
	calm := *m
	calm.terms, calm.copies, calm.restarts, calm.spared = 0, s.copies, s.restarts, ^set(0)
	return &calm
}
