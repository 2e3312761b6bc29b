package operate

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAForceNamesTheBridgesWhoseDamagedDataMayHaveMore(t *testing.T) {
	old, current := replica.Copy{Epoch: 1, Term: 2, Index: 3}, replica.Copy{Epoch: 1, Term: 2, Index: 9}
	bridges := []netmap.Bridge{{Name: "survivor", Key: identity.Key{1}}, {Name: "damaged", Key: identity.Key{2}}, {Name: "third", Key: identity.Key{3}}}
	seats := [3]string{"survivor", "damaged", "third"}
	for name, c := range map[string]struct {
		copies [3]replica.Copy
		want   []string
	}{
		"from an old backup":        {[3]replica.Copy{old}, []string{"damaged"}},
		"from old backups on all":   {[3]replica.Copy{old, old, old}, []string{"damaged"}},
		"from an unfinished refill": {want: []string{"survivor", "damaged"}},
		"without a loss":            {copies: [3]replica.Copy{current, current, current}},
		"to set the shard back":     {copies: [3]replica.Copy{old, {}, current}},
	} {
		// Epoch 2 has never begun.
		before := &netmap.Map{Bridges: bridges, Shards: []netmap.Shard{{Epoch: 2, Seats: seats}}}
		draft := &netmap.Map{Version: 5, Bridges: bridges, Shards: []netmap.Shard{{Epoch: 3, Seats: seats, Survivor: "survivor"}}}
		var survey Survey
		for i, b := range bridges {
			survey = append(survey, Report{Name: b.Name, Status: &bridge.Status{
				Damaged: b.Name == "damaged", Copies: map[uint32]replica.Copy{0: c.copies[i]}, Marks: []marks.Mark{endOf(current)},
			}})
		}
		survey.addDamagedSources(draft, before, 0)
		got := draft.Shards[0].Unheard
		for _, b := range bridges {
			if got.Has(b.Key) != slices.Contains(c.want, b.Name) || got.Spans(1) || len(c.want) > 0 && got.From != 1 {
				t.Errorf("a force %s has %+v", name, got)
			}
		}
	}
}

// See journal/bugs/stale-copy-stops-hand-in-of-folders.md.
func TestAFormerHoldersOldCopyDoesNotMakeARecoveryARollback(t *testing.T) {
	current := replica.Copy{Epoch: 1, Term: 2, Index: 9}
	before := &netmap.Map{Shards: []netmap.Shard{{Epoch: 1, Seats: [3]string{"survivor"}}}}
	for held, want := range map[replica.Copy][]string{{Term: 1, Index: 4}: {"survivor"}, current: nil} {
		survey := Survey{
			{Name: "survivor", Status: &bridge.Status{Damaged: true, Copies: map[uint32]replica.Copy{}, Marks: []marks.Mark{endOf(current)}}},
			{Name: "former", Status: &bridge.Status{Copies: map[uint32]replica.Copy{0: held}}},
		}
		if got := survey.DamagedSources(before, 0, netmap.Shard{Epoch: 2, Survivor: "survivor"}); !slices.Equal(got, want) {
			t.Errorf("beside %+v, the force names %q", held, got)
		}
	}
}

// See journal/bugs/dead-bridge-revives-abandoned-folder.md.
func TestADeadBridgeOpensNoAbandonedFolderOfAnother(t *testing.T) {
	bridges := []netmap.Bridge{{Name: "damaged", Key: identity.Key{1}}, {Name: "dead", Key: identity.Key{2}}}
	damaged, dead := bridges[0].Key, bridges[1].Key
	survey := Survey{{Name: "dead"}, {Name: "damaged", Status: &bridge.Status{
		Damaged: true, Copies: map[uint32]replica.Copy{}, HandedIn: map[uint32]uint32{0: 0}, Marks: []marks.Mark{{Epoch: 2, Term: 1, Index: 9}},
	}}}
	before := &netmap.Map{Bridges: bridges, Shards: []netmap.Shard{{Epoch: 2, Unheard: netmap.Unheard{}.With(dead, 3)}}}
	// The second force repeats one that was cut short.
	for epoch := uint32(3); epoch <= 4; epoch++ {
		draft := &netmap.Map{Version: 5, Bridges: bridges, Shards: []netmap.Shard{{Epoch: epoch, Seats: [3]string{"damaged"}, Survivor: "damaged"}}}
		draft.Shards[0].Unheard = survey.unheardBy(draft, before, 0)
		survey.addDamagedSources(draft, before, 0)
		if got := draft.Shards[0].Unheard; got.FloorOf(damaged) != 2 || !got.Has(dead) || got.FloorOf(dead) != 0 {
			t.Errorf("the force of epoch %d has %+v", epoch, got)
		}
		before = draft
	}
}
