package operate

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAForceOfARunningShardKeepsWhatWasSavedUntilItStopped(t *testing.T) {
	t.Parallel()
	for _, survivors := range [][]string{{"bridge-2", "bridge-1", "bridge-0"}, {"bridge-2"}} {
		running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
		n, peer := folderOf(t, running), running.Peer(t)
		head := func() uint64 { return running.Bridges[2].Status("club").Channel.Head }
		_, err := peer.Send(t.Context(), "club", nil)
		check(t, err)
		var preview Survey
		testnet.Eventually(t, "all three are in step", func() bool {
			preview, err = n.Survey(t.Context(), "")
			return err == nil && head() == 1 && len(preview.keepingUp(0)) == 3
		})
		// The hold stands for a survivor that takes the force's map before the others.
		running.Restart(t, 2, func(config *bridge.Config) { config.Held = true })
		preview.Of("bridge-2").Status.Process = running.Bridges[2].Status("").Process
		_, err = peer.Send(t.Context(), "club", nil)
		check(t, err)
		choice := Choice{Accepted: preview, Edit: Force([]uint32{0}, survivors), Survivors: survivors}
		check(t, n.ForceBest(testnet.Context(t), choice, func(string) {}))
		if forced := n.Map.Shards[0]; forced.Survivor == "bridge-2" || forced.Unbegun != 1 {
			t.Fatalf("with survivors %v, the shard is %+v", survivors, forced)
		}
		testnet.Eventually(t, "the shard has both messages", func() bool { return head() == 2 })
	}
}

// rolledBack is a survey in which b0 and b1 went back to entry 5 and on to entry 7, while b2 has 25 entries.
func rolledBack(committed uint64, inDoubt ...int) (s Survey) {
	resumed, undone := marks.Mark{Term: 3, Index: 7, TermStart: 6}, marks.Mark{Term: 2, Index: 25, TermStart: 1}
	for i, end := range []marks.Mark{resumed, resumed, undone} {
		status := &bridge.Status{Copies: map[uint32]replica.Copy{0: {Term: end.Term, Index: end.Index}}, Marks: []marks.Mark{end}}
		s = append(s, Report{Name: []string{"b0", "b1", "b2"}[i], Status: status})
	}
	s[2].Status.Marks[0].Index = committed
	for _, i := range inDoubt {
		s[i].inDoubt = []uint32{0}
	}
	return s
}

func TestAForceComparesOnlySoundCopiesOfOneHistory(t *testing.T) {
	n, shards := &Network{Map: newHistory(t, 2).first}, []uint32{0}
	for name, c := range map[string]struct {
		survey Survey
		want   string
	}{
		"two seats in doubt":              {rolledBack(25, 0, 1), ""},
		"doubts and no mark":              {rolledBack(5, 0, 1), ""},
		"one of two seats in doubt":       {rolledBack(5, 0), "b1"},
		"a tail that was never committed": {rolledBack(5), "b0"},
		"two histories and no doubt":      {rolledBack(25), ""},
		"two histories, both in doubt":    {rolledBack(25, 0, 1, 2), ""},
	} {
		got := ""
		draft, err := n.Preview(c.survey, c.survey.ForceFromBest(shards, []string{"b0", "b1", "b2"}))
		if err == nil {
			got = draft.Shards[0].Survivor
		}
		if got != c.want {
			t.Errorf("with %s, the survivor is %q, not %q: %v", name, got, c.want, err)
		}
	}
}

func TestAForceCountsTheOtherHistoryAsLost(t *testing.T) {
	h, survey, shards := newHistory(t, 1), rolledBack(25, 0, 1), []uint32{0}
	for survivor, want := range map[string]string{"b0": "At least 20 entries", "b2": "At least 2 entries"} {
		if said := strings.Join(survey.DescribeLoss(0, survivor), " "); !strings.Contains(said, want) || len(survey.LaterCopies(0, survivor)) > 0 {
			t.Errorf("from %s, with later copies on %v: %s", survivor, survey.LaterCopies(0, survivor), said)
		}
		err := survey.CheckSurvivors(h.first, h.after(h.first, Force(shards, []string{survivor})), shards)
		if (err != nil) != survey.InDoubt(survivor, 0) {
			t.Errorf("a force from %s gives %v", survivor, err)
		}
	}
	if terms := survey.termsOf(0, survey[2].Status.Copies[0]); len(terms) != 1 || terms[0].Term != 2 {
		t.Errorf("b2 would judge its last entries by %v", terms)
	}
}
