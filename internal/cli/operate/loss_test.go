package operate

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestAForceTakesAnEpochThatNoBridgeHasSeen(t *testing.T) {
	h := newHistory(t, 1)
	for seen, status := range map[string]*bridge.Status{
		"a copy": {Copies: map[uint32]replica.Copy{0: {Epoch: 2, Term: 1, Index: 1}}},
		"a mark": {Marks: []marks.Mark{{Epoch: 2, Term: 1, Index: 1}}},
	} {
		forced := h.after(h.first, Survey{{Name: "b4", Status: status}}.ForceFromBest([]uint32{0}, []string{"b0"})).Shards[0]
		if forced.Epoch != 3 || forced.Unbegun != 0 {
			t.Errorf("beside %s of epoch 2, the shard is %+v", seen, forced)
		}
	}
}

func TestAForceThatWasCutShortDoesNotMakeAVacatedCopyAsGoodAsAHolders(t *testing.T) {
	h := newHistory(t, 1)
	seats, shards := h.first.Shards[0].Seats, []uint32{0}
	var survey Survey
	for seat, index := range []uint64{40, 39, 7} {
		survey = append(survey, Report{Name: seats[seat], Status: &bridge.Status{Copies: map[uint32]replica.Copy{0: {Term: 1, Index: index}}}})
	}
	stopped := h.after(h.first, survey.ForceFromBest(shards, seats[1:2]))
	for seat, allowed := range []bool{true, true, false} {
		forced := h.after(stopped, survey.ForceFromBest(shards, seats[seat:seat+1]))
		if err := survey.CheckSurvivors(stopped, forced, shards); (err == nil) != allowed {
			t.Errorf("a second force from %s gives %v", seats[seat], err)
		}
	}
}

func TestARepeatedForceStillGivesTheSeatBack(t *testing.T) {
	h, shards := newHistory(t, 1), []uint32{0}
	survey := Survey{{Name: "b4", Status: &bridge.Status{Disk: "one", Copies: map[uint32]replica.Copy{0: {Term: 1, Index: 7, Restored: true}}}}}
	force := survey.ForceFromBest(shards, []string{"b4"})
	stopped := h.after(h.first, together([]Edit{Move{From: h.first.Shards[0].Seats[0], To: "b4"}.Apply, force}))
	for disk, want := range map[string]bool{"one": true, "another restore": false} {
		survey[0].Status.Disk = disk
		if again := h.after(stopped, force).Shards[0]; (again.Since[0] == again.Forced) != want {
			t.Errorf("with the disk %q the shard is %+v", disk, again)
		}
	}
}

// lagging is a survey in which b0 has yet to log the last entry that the other two have committed.
func lagging(m *netmap.Map) Survey {
	survey := running(m, 0, "b0", "b1", "b2")
	for name, index := range map[string]uint64{"b0": 39, "b1": 40, "b2": 40} {
		status := survey.Of(name).Status
		status.Copies, status.Marks = map[uint32]replica.Copy{0: {Term: 1, Index: index}}, []marks.Mark{{Term: 1, Index: index, TermStart: 1}}
	}
	return survey
}

func TestARepeatedForceDoesNotGiveUpWhatTheShardSavedUntilItStopped(t *testing.T) {
	h, shards := newHistory(t, 1), []uint32{0}
	survey := lagging(h.first)
	stopped := h.after(h.first, survey.ForceFromBest(shards, []string{"b0"}))
	for survivor, allowed := range map[string]bool{"b0": false, "b1": true} {
		forced := h.after(stopped, survey.ForceFromBest(shards, []string{survivor}))
		if err := survey.CheckSurvivors(stopped, forced, shards); (err == nil) != allowed {
			t.Errorf("a second force from %s gives %v", survivor, err)
		}
	}
}

func TestAPreviewCallsNothingLostThatASeatOfARunningShardHasYetToLog(t *testing.T) {
	survey := lagging(newHistory(t, 1).first)
	for _, cutOff := range []bool{false, true} {
		survey.Of("b0").Status.Shards[0].OutOfTouch = cutOff
		if said := survey.DescribeLoss(0, "b0"); strings.Contains(said[0], "entries are lost") != cutOff {
			t.Errorf("cut off: %v: %s", cutOff, said)
		}
	}
}
