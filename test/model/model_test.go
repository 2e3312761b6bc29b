package model

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/test/rig/slow"
)

var (
	deep = flag.Bool("deep", false, "also search within wide bounds, which takes many minutes and some GiB")
	seed = flag.Uint64("seed", 1, "the seed of the random walks")
)

const (
	a, b, c, d, e set = 1, 2, 4, 8, 16
	others            = d | e
)

func each(t *testing.T, models map[string]model, check func(*testing.T, *model)) {
	for name, m := range models {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, &m)
		})
	}
}

func mustBeSafe(t *testing.T, m *model) {
	result, states := m.exhaust()
	t.Log(states, "states")
	if result != safe {
		_, steps := m.shortest(m.start(), func(_ *state, v verdict) bool { return v.bad() })
		t.Errorf("%s:%v", result, steps)
	}
}

func mustLose(t *testing.T, m *model) {
	lost, steps := m.shortest(m.start(), func(_ *state, v verdict) bool { return v == loses })
	if lost == nil {
		t.Fatal("nothing is lost")
	}
	t.Log(steps)
}

func TestTheRulesLoseNothing(t *testing.T) {
	slow.Test(t)
	each(t, map[string]model{
		"a rollback and a restart":               {hosts: 3, terms: 2, posts: 1, restarts: 1, rollbacks: 1},
		"a rollback while a seat returns":        {hosts: 3, terms: 2, posts: 1, changes: 2, rollbacks: 1},
		"a rollback while a learner gets a seat": {hosts: 4, terms: 2, changes: 2, copies: 1, rollbacks: 1, spared: a | c},
		"two rollbacks, one at a time":           {hosts: 3, terms: 2, changes: 2, rollbacks: 2, atOnce: 1},
		"any two go back behind a mark":          {hosts: 4, terms: 2, rollbacks: 2, markedOnly: true},
	}, mustBeSafe)
}

// weakened has bounds within which each flaw loses. The deep tier shows that the whole rules are safe within the same.
var weakened = map[string]model{
	"one cleared seat's answer clears":       {flaw: oneAnswerClears, hosts: 3, terms: 2, rollbacks: 1},
	"no floor":                               {flaw: noFloor, hosts: 3, terms: 2, posts: 1, rollbacks: 1},
	"no term is spent":                       {flaw: noSpentTerm, hosts: 3, terms: 2, posts: 1, rollbacks: 1},
	"a logged vacate excuses an answer":      {flaw: loggedVacateExcuses, hosts: 3, terms: 2, changes: 1, rollbacks: 1},
	"a seat counts until its vacate commits": {flaw: vacatedStillCounts, hosts: 3, terms: 2, changes: 1, rollbacks: 1},
	"a newcomer skips the roll call":         {flaw: newcomerSkipsRollCall, hosts: 3, terms: 2, changes: 2, rollbacks: 1},
	"a logged fill's bridge is not asked":    {flaw: invitedNotAsked, hosts: 3, terms: 2, changes: 2, rollbacks: 2, atOnce: 1},
	"a pair starts cold alone":               {flaw: pairStartsColdAlone, hosts: 3, terms: 2, changes: 1, rollbacks: 2, spared: b, markedOnly: true},
	"a cold start has no second round":       {flaw: noSecondRound, hosts: 4, terms: 2, rollbacks: 2, spared: c | d, markedOnly: true},
	"the seat record is not in the floor":    {flaw: recordNotInFloor, hosts: 4, terms: 2, changes: 1, rollbacks: 2, spared: c | d, markedOnly: true},
	"a mark's term is not spent":             {flaw: markSpendsNoTerm, hosts: 4, terms: 2, posts: 1, rollbacks: 2, spared: a | d, markedOnly: true},

	"a learner's copy counts":             {flaw: learnerCounts, hosts: 4, terms: 2, posts: 1, copies: 1},
	"a learner votes":                     {flaw: learnerVotes, hosts: 4, terms: 2, posts: 1},
	"a level learner skips the roll call": {flaw: levelLearnerSkipsRollCall, hosts: 3, terms: 2, changes: 2, copies: 1, rollbacks: 1, spared: a | c},
	"a copy has uncommitted entries":      {flaw: copyHasUncommitted, hosts: 3, terms: 2, changes: 3, copies: 1, rollbacks: 1, spared: a | c},
	"a copy lacks its seat record":        {flaw: copyLacksRecord, hosts: 3, terms: 2, changes: 3, copies: 1, rollbacks: 2, atOnce: 1, spared: b | c},
	"a copy is installed after the fill":  {flaw: copyOutlastsFill, hosts: 3, terms: 2, posts: 1, changes: 2, copies: 1},
}

func TestEachWeakenedRuleLoses(t *testing.T) {
	slow.Test(t)
	each(t, weakened, mustLose)
}

// These are the limits that docs/promises.md states.
func TestWhatMarksCannotShow(t *testing.T) {
	slow.Test(t)
	each(t, map[string]model{
		"two seats go back before the mark has spread": {hosts: 4, terms: 2, rollbacks: 2, spared: c | d},
		"the bridge that answers has gone back too":    {hosts: 5, terms: 2, rollbacks: 3, spared: c | e, markedOnly: true},
		"a host resumes with old memory, unnoticed":    {flaw: oldMemory, hosts: 4, terms: 2, rollbacks: 1},
	}, mustLose)
}

func TestLongRandomHistoriesLoseNothing(t *testing.T) {
	slow.Test(t)
	walks := 2000
	if *deep {
		walks *= 250
	}
	each(t, map[string]model{
		"one rollback at a time": {hosts: 5, terms: 4, posts: 4, changes: 6, copies: 4, restarts: 2, rollbacks: 4, atOnce: 1},
		"any two go back":        {hosts: 5, terms: 4, posts: 4, changes: 6, copies: 4, restarts: 2, rollbacks: 2, markedOnly: true},
	}, func(t *testing.T, m *model) {
		rng, filled := rand.New(rand.NewPCG(*seed, 0)), 0
		for range walks {
			end, steps, result := m.wander(rng)
			if result.bad() {
				t.Fatalf("%s:%v", result, steps)
			}
			if end.changeBefore(end.published) != 0 {
				filled++
			}
		}
		if filled < walks/10 {
			t.Errorf("only %d of %d walks came as far as filling a seat", filled, walks)
		}
	})
}

func TestTheRulesLoseNothingWithinWideBounds(t *testing.T) {
	if !*deep {
		t.Skip("needs -deep")
	}
	models := map[string]model{
		"3 terms":                             {hosts: 3, terms: 3, posts: 1, changes: 2, rollbacks: 1},
		"3 terms and a restart":               {hosts: 3, terms: 3, changes: 3, restarts: 1, rollbacks: 1},
		"2 replacements":                      {hosts: 4, terms: 2, changes: 4, rollbacks: 1},
		"2 rollbacks, one at a time":          {hosts: 4, terms: 2, changes: 3, rollbacks: 2, atOnce: 1},
		"3 rollbacks, one at a time":          {hosts: 3, terms: 2, changes: 3, rollbacks: 3, atOnce: 1},
		"marks: any 2 of 5 go back":           {hosts: 5, terms: 2, posts: 1, rollbacks: 2, markedOnly: true},
		"marks: any 2 go back during a move":  {hosts: 4, terms: 2, changes: 2, rollbacks: 2, markedOnly: true},
		"marks: 2 go back and 1 restarts":     {hosts: 4, terms: 2, posts: 1, restarts: 1, rollbacks: 2, markedOnly: true},
		"learner: 3 changes":                  {hosts: 3, terms: 2, changes: 3, copies: 1, rollbacks: 2, atOnce: 1},
		"marks: all 3 seats go back":          {hosts: 5, terms: 2, posts: 1, rollbacks: 3, spared: others, markedOnly: true},
		"learner: a post and a rollback":      {hosts: 4, terms: 2, posts: 1, changes: 2, copies: 1, rollbacks: 1},
		"learner: 2 copies":                   {hosts: 4, terms: 2, changes: 2, copies: 2, rollbacks: 1},
		"learner: 3 terms":                    {hosts: 4, terms: 3, changes: 2, copies: 1, rollbacks: 1},
		"learner: 2 rollbacks, one at a time": {hosts: 4, terms: 2, changes: 2, copies: 1, rollbacks: 2, atOnce: 1},
		"learner: any 2 of 3 go back":         {hosts: 3, terms: 2, changes: 2, copies: 1, rollbacks: 2, markedOnly: true},
	}
	for name, m := range weakened {
		m.flaw = none
		models["without the flaw: "+name] = m
	}
	each(t, models, mustBeSafe)
}
