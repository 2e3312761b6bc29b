package operate

import (
	"testing"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestTheRivalThatLosesItsSeatIsTheOneWithMostToHandIn(t *testing.T) {
	var survey Survey
	for name, index := range map[string]uint64{"behind": 5, "ahead": 9, "level": 8, "chosen": 3} {
		survey = append(survey, Report{Name: name, Status: &bridge.Status{Copies: map[uint32]replica.Copy{0: {Epoch: 1, Term: 2, Index: index}}}})
	}
	m := &netmap.Map{Shards: []netmap.Shard{{Seats: [3]string{"behind", "ahead", "level"}, Contested: true}}}
	if survey.seatChosenSide(m, 0, []string{"chosen"}); m.Shards[0].Seats != [3]string{"behind", "chosen", "level"} {
		t.Errorf("the seats are %q", m.Shards[0].Seats)
	}
}

func TestABridgeIsNotRetiredWhileItHasPostsToHandIn(t *testing.T) {
	old := netmap.Bridge{Name: "old", Key: identity.Key{1}}
	m := &netmap.Map{Bridges: []netmap.Bridge{old}, Shards: []netmap.Shard{{Epoch: 2, Unheard: netmap.Unheard{}.With(old.Key, 1)}}}
	retired, stranded := &netmap.Map{Shards: m.Shards}, map[uint32]replica.Copy{0: {Term: 2, Index: 9}}
	for name, c := range map[string]struct {
		status  *bridge.Status
		draft   *netmap.Map
		refused bool
	}{
		"under way":                 {&bridge.Status{Copies: stranded}, retired, true},
		"done for an earlier epoch": {&bridge.Status{Copies: stranded, HandedIn: map[uint32]uint32{0: 1}}, retired, true},
		"from a damaged-N folder":   {&bridge.Status{Copies: map[uint32]replica.Copy{}, HandedIn: map[uint32]uint32{0: 0}}, retired, true},
		"with its store closed":     {&bridge.Status{}, retired, true},
		"done":                      {&bridge.Status{Copies: stranded, HandedIn: map[uint32]uint32{0: 2}}, retired, false},
		"without a copy":            {&bridge.Status{Copies: map[uint32]replica.Copy{}}, retired, false},
		"stopped":                   {nil, retired, false},
		"in another change":         {&bridge.Status{Copies: stranded}, m, false},
	} {
		if err := (Survey{{Name: old.Name, Status: c.status}}).checkHandedIn(m, c.draft); (err != nil) != c.refused {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func TestAForceThatSeatsABridgeLetsItHandInWhatAnEarlierOneMissed(t *testing.T) {
	old := netmap.Bridge{Name: "old", Key: identity.Key{1}}
	missed := netmap.Unheard{}.With(old.Key, 5).Spanning(1, 2)
	before := &netmap.Map{Bridges: []netmap.Bridge{old}, Shards: []netmap.Shard{{Epoch: 2, Unheard: missed}}}
	draft := &netmap.Map{Bridges: before.Bridges, Shards: []netmap.Shard{{Epoch: 3, Seats: [3]string{"old"}}}}
	for handedIn, want := range map[uint32]netmap.Unheard{0: missed, 2: {}} {
		survey := Survey{{Name: old.Name, Status: &bridge.Status{HandedIn: map[uint32]uint32{0: handedIn}, JudgesRepeats: true}}}
		if got := survey.unheardBy(draft, before, 0); got != want {
			t.Errorf("after a hand-in to epoch %d, the force names %+v", handedIn, got)
		}
	}
}

// See journal/bugs/old-bridge-saves-erased-repeat.md.
func TestSendersRepeatNothingWhileABridgeCannotJudgeRepeats(t *testing.T) {
	silent := netmap.Bridge{Name: "silent", Key: identity.Key{1}}
	before := &netmap.Map{Bridges: []netmap.Bridge{silent}, Shards: []netmap.Shard{{Epoch: 1, Seats: [3]string{silent.Name}}}}
	draft := &netmap.Map{Version: 5, Bridges: before.Bridges, Shards: []netmap.Shard{{Epoch: 2}}}
	for _, judges := range []bool{false, true} {
		survey := Survey{{Name: silent.Name}, {Name: "other", Status: &bridge.Status{JudgesRepeats: judges}}}
		if got := survey.unheardBy(draft, before, 0); !got.Has(silent.Key) || got.From != 1 || got.Spans(1) != judges {
			t.Errorf("with JudgesRepeats %v, the force names %+v", judges, got)
		}
	}
}

// See journal/bugs/repeat-republishes-deleted-post.md.
func TestSendersRepeatNothingFromBeforeARestore(t *testing.T) {
	silent := netmap.Bridge{Name: "silent", Key: identity.Key{1}}
	was := netmap.Shard{Epoch: 2, Seats: [3]string{silent.Name}, Unheard: netmap.Unheard{Restored: 1}}
	before := &netmap.Map{Bridges: []netmap.Bridge{silent}, Shards: []netmap.Shard{was}}
	draft := &netmap.Map{Version: 5, Bridges: before.Bridges, Shards: []netmap.Shard{{Epoch: 3, Survivor: "survivor"}}}
	for held, restored := range map[replica.Copy]uint32{{Epoch: 2, Index: 9}: 1, {Epoch: 2, Index: 9, Restored: true}: 3, {}: 3} {
		status := &bridge.Status{JudgesRepeats: true, Copies: map[uint32]replica.Copy{0: held}}
		got := Survey{{Name: silent.Name}, {Name: "survivor", Status: status}}.unheardBy(draft, before, 0)
		if !got.Has(silent.Key) || got.From != 2 || got.Restored != restored || got.Spans(2) != (restored == 1) {
			t.Errorf("a force from %+v names %+v", held, got)
		}
	}
}

// See journal/bugs/rollback-undone-by-named-bridge.md.
func TestARollbackGivesUpTheLaterCopyOfABridgeThatAnEarlierForceNamed(t *testing.T) {
	named := netmap.Bridge{Name: "named", Key: identity.Key{1}}
	before := &netmap.Map{Bridges: []netmap.Bridge{named}, Shards: []netmap.Shard{{Epoch: 2, Unheard: netmap.Unheard{}.With(named.Key, 5)}}}
	holding := func(held replica.Copy) *bridge.Status {
		return &bridge.Status{Copies: map[uint32]replica.Copy{0: held}, HandedIn: map[uint32]uint32{0: 0}}
	}
	for _, seats := range [][3]string{{"survivor", named.Name}, {"survivor"}} {
		draft := &netmap.Map{Bridges: before.Bridges, Shards: []netmap.Shard{{Epoch: 3, Seats: seats, Survivor: "survivor"}}}
		for held, handsIn := range map[replica.Copy]bool{{Epoch: 2, Index: 9}: false, {Epoch: 2, Index: 5}: true, {Epoch: 1, Index: 9}: true} {
			survey := Survey{{Name: named.Name, Status: holding(held)}, {Name: "survivor", Status: holding(replica.Copy{Epoch: 2, Index: 5})}}
			if got := survey.unheardBy(draft, before, 0); got.Has(named.Key) != handsIn {
				t.Errorf("with the seats %q and the copy %+v, the force names %+v", seats, held, got)
			}
		}
	}
}

// See journal/bugs/unbegun-restore-stops-repeats.md.
func TestARestoreThatNeverBeganStopsNoRepeats(t *testing.T) {
	silent, lagging := netmap.Bridge{Name: "silent", Key: identity.Key{1}}, replica.Copy{Epoch: 1, Index: 9}
	for name, c := range map[string]struct {
		survivor, other replica.Copy
		seen            uint64
		restored        uint32
	}{
		"cut short":                   {survivor: lagging, restored: 1},
		"cut short, from a backup":    {survivor: lagging, other: replica.Copy{Epoch: 1, Index: 5, Restored: true}, restored: 1},
		"cut short, and made again":   {survivor: replica.Copy{Epoch: 1, Index: 5, Restored: true}, restored: 3},
		"a bridge has a copy of it":   {survivor: lagging, other: replica.Copy{Epoch: 2, Index: 1}, restored: 2},
		"the operator saw that begin": {survivor: lagging, seen: 4, restored: 2},
	} {
		was := netmap.Shard{Epoch: 2, Forced: 4, Seen: c.seen, Unheard: netmap.Unheard{Restored: 2}.With(silent.Key, 4)}
		before := &netmap.Map{Bridges: []netmap.Bridge{silent}, Shards: []netmap.Shard{was}}
		draft := &netmap.Map{Version: 5, Bridges: before.Bridges, Shards: []netmap.Shard{{Epoch: 3, Survivor: "survivor"}}}
		holding := func(held replica.Copy) *bridge.Status {
			return &bridge.Status{JudgesRepeats: true, Copies: map[uint32]replica.Copy{0: held}}
		}
		survey := Survey{{Name: silent.Name}, {Name: "survivor", Status: holding(c.survivor)}, {Name: "other", Status: holding(c.other)}}
		// Epoch 1 may have been a restore too.
		if got := survey.unheardBy(draft, before, 0); got.Restored != c.restored || got.Spans(1) != (c.restored == 1) || got.Spans(0) {
			t.Errorf("%s: the next force names %+v", name, got)
		}
	}
}
