package operate

import (
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

// healAfterAMove moves a seat to bridge-3, which then dies. Healing gives it to bridge-4, which no signed fact says.
func healAfterAMove(t *testing.T, bridges int) (*testnet.Network, *Network) {
	running, say := testnet.Start(t, testnet.Config{Shards: 1, Bridges: bridges}), func(string) {}
	n := folderOf(t, running)
	_, err := running.Peer(t).Send(t.Context(), "club", nil)
	check(t, err)
	check(t, running.Bridges[2].Close())
	check(t, n.Change(t.Context(), func(m *netmap.Map) error {
		m.Limits.HealAfterSeconds = 1
		return Replace("bridge-2", "bridge-3")(m)
	}, say))
	check(t, running.Bridges[3].Close())
	testnet.Eventually(t, "the shard has healed", func() bool {
		seats := running.Bridges[4].Status("").Shards
		return len(seats) == 1 && seats[0].Cleared && !seats[0].OutOfTouch
	})
	return running, n
}

func TestCommandsGoByTheHoldersThatHealingHasChosen(t *testing.T) {
	t.Parallel()
	_, n := healAfterAMove(t, 5)
	asked, say := n.Map.Shards[0].Asked(), func(string) {}
	if err := n.Change(t.Context(), Remove("bridge-4"), say); err == nil || !strings.Contains(err.Error(), "still has seats") {
		t.Errorf("removing the new holder gave %v", err)
	}
	check(t, n.Change(t.Context(), Remove("bridge-3"), say))
	if shard := n.Map.Shards[0]; !n.Map.HasSeat("bridge-4", 0) || shard.Asked() != asked || len(n.Map.Bridges) != netmap.Seats {
		t.Errorf("the shard is %+v, and the bridges %+v", shard, n.Map.Bridges)
	}
	testnet.Eventually(t, "a check passes", func() bool {
		survey, err := n.Survey(t.Context(), "")
		return err == nil && len(survey.Faults(n.Map)) == 0
	})
}

func TestAForceKeepsTheHoldersThatHealingHasChosen(t *testing.T) {
	t.Parallel()
	running, n := healAfterAMove(t, 5)
	survey, err := n.Survey(t.Context(), "")
	check(t, err)
	check(t, n.Force(testnet.Context(t), survey, survey.ForceFromBest([]uint32{0}, []string{"bridge-0"}), func(string) {}))
	if shard := n.Map.Shards[0]; shard.Epoch != 1 || !slices.Contains(shard.Seats[:], "bridge-4") {
		t.Errorf("the shard is %+v", shard)
	}
	testnet.Eventually(t, "the new holder has the post in the new epoch", func() bool {
		status := running.Bridges[4].Status("club")
		return status.Shards[0].Epoch == 1 && status.Shards[0].Cleared && status.Channel.Head == 1
	})
}
