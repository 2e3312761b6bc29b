package operate

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func quietly(string) {}

// makeUnwritable works for root too, which cannot open a link into a folder that is not there.
func makeUnwritable(t *testing.T, n *Network) {
	t.Helper()
	lock := filepath.Join(n.Dir, MapFile+".lock")
	check(t, errors.Join(os.Remove(lock), os.Symlink(filepath.Join(n.Dir, "missing", "lock"), lock)))
}

func startWhole(t *testing.T, bridges int) (*testnet.Network, *Network) {
	t.Helper()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: bridges})
	n := folderOf(t, running)
	_, err := running.Peer(t).Send(t.Context(), "club", nil)
	check(t, err)
	testnet.Eventually(t, "a check passes", func() bool {
		survey, err := n.Survey(t.Context(), "")
		return err == nil && len(survey.Faults(n.Map)) == 0
	})
	return running, n
}

func TestADropThatAnOldFolderTakesForNoChangeStillNeedsMostBridges(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	old, own := folderOf(t, running), identity.Of(running.Issuer)
	check(t, running.Bridges[0].Close())
	for _, down := range running.Bridges[1:] {
		check(t, down.Close())
		err := old.Change(t.Context(), setIssuers(own), quietly)
		if stored, _ := Open(old.Dir); err == nil || !strings.Contains(err.Error(), "nothing was changed") || stored.Map.Signed != running.Map.Signed {
			t.Errorf("the drop gave %v", err)
		}
	}
}

func TestAChangeThatOnlyOneBridgeTakesIsNoSuccess(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	n := folderOf(t, running)
	err := n.Change(t.Context(), func(m *netmap.Map) error {
		m.Limits.TickMs = 100
		return errors.Join(running.Bridges[0].Close(), running.Bridges[1].Close())
	}, quietly)
	if stored, _ := Open(n.Dir); err == nil || !strings.Contains(err.Error(), "network publish") || stored.Map.Limits.TickMs != 100 {
		t.Errorf("the folder has %+v: %v", stored.Map.Limits, err)
	}
}

func TestAFolderThatIsAheadTakesNoRunningShardForStalled(t *testing.T) {
	t.Parallel()
	_, n := startWhole(t, 3)
	check(t, n.Sign(Add(nil)))
	testnet.Eventually(t, "the shard counts as running", func() bool {
		survey, err := n.Survey(t.Context(), "")
		return err == nil && len(survey.Stalled(n.Map)) == 0
	})
}

func TestAnOldFolderThatCannotBeWrittenReplacesABridge(t *testing.T) {
	t.Parallel()
	running, current := startWhole(t, 4)
	old := folderOf(t, running)
	makeUnwritable(t, old)
	check(t, current.Change(t.Context(), Move{From: "bridge-2", To: "bridge-3"}.ByHand, quietly))
	check(t, old.ReplaceBridge(t.Context(), "bridge-3", "bridge-2", quietly))
	_, err := current.Survey(t.Context(), "")
	if err != nil || current.Map.Named("bridge-3") != nil || !current.Map.HasSeat("bridge-2", 0) {
		t.Errorf("the bridges have %+v: %v", current.Map.Bridges, err)
	}
}

func TestReplaceSaysToWipeABridgeThatKeepsDamagedData(t *testing.T) {
	t.Parallel()
	running, n := startWhole(t, 4)
	// A bridge never deletes a folder whose note names another network.
	damaged := t.TempDir()
	check(t, os.WriteFile(filepath.Join(damaged, "epochs.1"), fmt.Append(nil, identity.Of(identity.Generate())), 0o600))
	check(t, os.Rename(damaged, filepath.Join(running.Dir(2), "damaged-1")))
	var said []string
	check(t, n.ReplaceBridge(t.Context(), "bridge-2", "bridge-3", func(line string) { said = append(said, line) }))
	if !slices.ContainsFunc(said, func(line string) bool { return strings.Contains(line, "wipe") }) {
		t.Errorf("it said %q", said)
	}
}

func TestAHealedShardsHoldersAreKnownWhileAllAreDown(t *testing.T) {
	t.Parallel()
	running, n := healAfterAMove(t, 6)
	testnet.Eventually(t, "a bridge without a seat has heard of the healing", func() bool {
		survey, err := n.Survey(t.Context(), "")
		holders := Survey{survey.Of("bridge-5")}.Holders(n.Map, 0)
		return err == nil && slices.Contains(holders[:], "bridge-4")
	})
	check(t, errors.Join(running.Bridges[0].Close(), running.Bridges[1].Close(), running.Bridges[4].Close()))
	if err := n.Change(t.Context(), Remove("bridge-4"), quietly); err == nil || !strings.Contains(err.Error(), "still has seats") {
		t.Errorf("removing a holder gave %v", err)
	}
}

func TestAReplaceThatComesSecondSaysThatTheMapHasChanged(t *testing.T) {
	t.Parallel()
	running, first := startWhole(t, 5)
	check(t, first.Change(t.Context(), Remove("bridge-3"), quietly))
	err := folderOf(t, running).ReplaceBridge(t.Context(), "bridge-3", "bridge-4", quietly)
	if err == nil || !strings.Contains(err.Error(), "another command has changed the map") {
		t.Errorf("it gave %v", err)
	}
}

func TestAReplaceDoesNotTakeAnothersMovesForItsOwn(t *testing.T) {
	t.Parallel()
	running, first := startWhole(t, 5)
	check(t, first.Change(t.Context(), moveAll("bridge-2", "bridge-3"), quietly))
	err := folderOf(t, running).ReplaceBridge(t.Context(), "bridge-2", "bridge-4", quietly)
	if err == nil || !strings.Contains(err.Error(), "another command has changed the map") {
		t.Fatalf("it gave %v", err)
	}
	for _, names := range [][2]string{{"bridge-2", "bridge-4"}, {"bridge-4", "bridge-4"}} {
		if first.ReplaceBridge(t.Context(), names[0], names[1], quietly) == nil {
			t.Fatalf("%s was retired, and %s has none of its seats", names[0], names[1])
		}
	}
	check(t, folderOf(t, running).ReplaceBridge(t.Context(), "bridge-2", "bridge-3", quietly))
}
