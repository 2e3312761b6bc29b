package operate

import (
	"strings"
	"testing"
)

func TestAReplaceIsFinishedOnlyWithItsOwnSuccessor(t *testing.T) {
	t.Parallel()
	running, first := startWhole(t, 4)
	check(t, first.Change(t.Context(), moveAll("bridge-2", "bridge-3"), quietly))
	for _, folder := range []*Network{first, folderOf(t, running)} {
		if err := folder.ReplaceBridge(t.Context(), "bridge-2", "bridge-0", quietly); err == nil || !strings.Contains(err.Error(), "bridge-3") {
			t.Fatalf("a bridge that has only seats of its own passed for the successor: %v", err)
		}
	}
	check(t, first.ReplaceBridge(t.Context(), "bridge-2", "bridge-3", quietly))
}

// The second command has found the bridge down, and the first has had its turn since.
func TestAReplaceThatLosesARaceRetiresNothing(t *testing.T) {
	h := newHistory(t, 2)
	if Replace("b2", "b4")(cloneOf(h.after(h.first, moveAll("b2", "b3")))) == nil {
		t.Error("b2 was retired, and b4 has none of its seats")
	}
}

func TestABridgeThatHasKeptASeatMayGetAnotherSuccessor(t *testing.T) {
	h := newHistory(t, 2)
	held := cloneOf(h.after(h.first, moveAll("b2", "b3")))
	held.Shards[1].Seats = h.first.Shards[1].Seats
	m := h.after(held, moveAll("b2", "b4"))
	if !m.HasSeat("b4", 1) {
		t.Errorf("the seats are %v", m.Shards[1].Seats)
	}
	check(t, Replace("b2", "b4")(cloneOf(m)))
}

func TestAReplaceIsFinishedWithTheHeirOfItsRetiredSuccessor(t *testing.T) {
	h := newHistory(t, 2)
	inherited := h.after(h.after(h.first, moveAll("b2", "b3")), Replace("b3", "b4"))
	check(t, Replace("b2", "b4")(cloneOf(inherited)))
}
