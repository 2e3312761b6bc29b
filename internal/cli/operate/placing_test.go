package operate

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/placement"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func healAtOnce(m *netmap.Map) error {
	m.Limits.HealAfterSeconds = 1
	return nil
}

func TestASeatStaysPinnedWhenItsFormerHolderGetsAnother(t *testing.T) {
	m := &netmap.Map{Shards: []netmap.Shard{{Seats: [...]string{"b0", "b1", "b2"}}}, Bridges: []netmap.Bridge{{Name: "b0"}, {Name: "b1"}, {Name: "b2"}, {Name: "b3"}}}
	check(t, Move{From: "b0", To: "b3"}.ByHand(m))
	check(t, Move{From: "b2", To: "b0"}.ByHand(m))
	if pinned := placement.FleetOf(m).Shards[0].Pinned; pinned != [...]bool{true, false, true} {
		t.Errorf("the pins are %v", pinned)
	}
}

func TestHealingGivesNoSeatToABridgeWhoseReplacementWasInterrupted(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 4})
	n := folderOf(t, running)
	ctx, interrupt := context.WithCancel(testnet.Context(t))
	defer interrupt()
	err := n.ReplaceBridge(ctx, "bridge-2", "bridge-3", func(line string) {
		if strings.Contains(line, "to delete its copy") {
			interrupt()
		}
	})
	if err == nil || !strings.Contains(err.Error(), "not yet retired") {
		t.Fatalf("the command gave %v", err)
	}
	check(t, n.Change(t.Context(), healAtOnce, quietly))
	check(t, running.Bridges[1].Close())
	testnet.Eventually(t, "healing finds no bridge for the vacant seat", func() bool {
		status := running.Bridges[0].Status("")
		if seat := status.Shards[0]; seat.Newcomer != "" || slices.Contains(seat.Holders[:], "bridge-2") {
			t.Fatalf("the seat goes to the bridge that is being replaced: %+v", seat)
		}
		return status.Healing.Blocked > 0
	})
	if warnings := strings.Join(Weaknesses(n.Map), "\n"); !strings.Contains(warnings, "bridge-2 is being replaced") {
		t.Errorf("the warnings are %q", warnings)
	}
}

// A leader that lacks the map, or runs an earlier release, can give the seat back.
func TestAReplacementMovesASeatThatHasComeBack(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 4})
	n, givenBack := folderOf(t, running), false
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	check(t, n.ReplaceBridge(ctx, "bridge-2", "bridge-3", func(line string) {
		if strings.Contains(line, "to delete its copy") && !givenBack {
			check(t, folderOf(t, running).Change(ctx, func(m *netmap.Map) error { m.Shards[0].Seats[2] = "bridge-2"; return nil }, quietly))
			givenBack = true
		}
	}))
	if !givenBack || n.Map.Named("bridge-2") != nil || !n.Map.HasSeat("bridge-3", 0) {
		t.Errorf("the seats are %v, and the bridges %v", n.Map.Shards[0].Seats, n.Map.Bridges)
	}
}

func TestAMoveSaysThatHealingHasDroppedItsRequest(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 5})
	_, err := running.Peer(t).Send(t.Context(), "club", nil)
	check(t, err)
	check(t, running.Bridges[2].Close())
	check(t, running.Bridges[3].Close())
	n := folderOf(t, running, healAtOnce, Replace("bridge-2", "bridge-3"))
	if err := n.FinishMoves(testnet.Context(t), quietly); err == nil || !strings.Contains(err.Error(), "has dropped the request") || !strings.Contains(err.Error(), "bridge-4") {
		t.Errorf("the command gave %v", err)
	}
}

func TestAHolderKeepsItsSeatWhenItsNamesakeKeepsTheName(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 4})
	holder, namesake := running.Map.Named("bridge-3").Key, identity.Of(identity.Generate())
	check(t, folderOf(t, running).Change(t.Context(), Move{From: "bridge-2", To: "bridge-3"}.ByHand, quietly))
	// This folder has listed another host under the name, and earlier.
	rival := cloneOf(running.Map)
	rival.Signed, rival.Bridges = "", append([]netmap.Bridge{{Name: "bridge-3", Key: namesake, Address: running.Map.Bridges[0].Address}}, rival.Bridges[:3]...)
	n := folderOf(t, running)
	signed, err := n.signed(rival)
	check(t, err)
	check(t, n.Learn(signed))
	survey, err := n.Survey(t.Context(), "")
	check(t, err)
	draft, err := n.Preview(survey, healAtOnce)
	check(t, err)
	if draft.Named("bridge-3").Key != namesake || draft.Seated(0)[2].Key != holder {
		t.Errorf("the seats are %v, and the bridges %v", draft.Shards[0].Seats, draft.Bridges)
	}
	if holders := survey.Holders(n.Map, 0); !slices.Contains(holders[:], n.Map.WithKey(holder).Name) {
		t.Errorf("the holders are %v", holders)
	}
}

func TestAMoveRepairsAMapThatSeatsABridgeWhichNobodyAskedFor(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 5})
	n := folderOf(t, running)
	check(t, n.Change(t.Context(), Move{From: "bridge-2", To: "bridge-3"}.Apply, quietly))
	check(t, running.Bridges[4].Close())
	draft := cloneOf(n.Map)
	draft.Shards[0].Seats[2] = "bridge-4"
	spoilt, err := n.signed(draft)
	check(t, err)
	check(t, n.Learn(spoilt))
	_, err = n.Publish(t.Context())
	check(t, err)
	_, err = running.Peer(t).Send(t.Context(), "club", nil)
	check(t, err)
	check(t, n.Change(t.Context(), Move{From: "bridge-4", To: "bridge-3"}.Apply, quietly))
	if !n.Map.HasSeat("bridge-3", 0) {
		t.Errorf("the seats are %v", n.Map.Shards[0].Seats)
	}
}

func TestABridgeStaysRelievedWhenItsFormerSeatMovesAgain(t *testing.T) {
	h := newHistory(t, 1)
	once := h.after(h.first, Move{From: "b0", To: "b3"}.ByHand)
	twice := h.after(once, Move{From: "b3", To: "b4"}.ByHand)
	heal := func(m *netmap.Map) error {
		m.Shards[0] = withMembers(m, m.Shards[0], []string{"b4", "b1", "b2"})
		return nil
	}
	for after, c := range map[string]struct {
		m    *netmap.Map
		want []string
	}{
		"a second move": {twice, []string{"b0", "b3"}},
		"a replace":     {h.after(once, Replace("b3", "b4")), []string{"b0"}},
		"a healing":     {h.after(once, heal), []string{"b0"}},
		"a move back":   {h.after(h.after(twice, moveAll("b4", "b0")), Move{From: "b0", To: "b4"}.Apply), []string{"b3"}},
		"a rebalance":   {h.after(twice, forgetChoices), nil},
	} {
		if got := slices.Sorted(maps.Keys(c.m.Relieved())); !slices.Equal(got, c.want) {
			t.Errorf("after %s, %v are relieved, want %v", after, got, c.want)
		}
	}
}
