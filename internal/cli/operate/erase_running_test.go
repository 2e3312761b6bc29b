package operate

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/test/rig/testnet"
)

// Release 0.7.0 could leave such a note.
func TestAnErasureOfAnEpochThatWasGivenUpStillCounts(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	peer := running.Peer(t)
	ack, err := peer.Send(t.Context(), "club", []byte("text"))
	check(t, err)
	n := folderOf(t, running)
	check(t, n.noteErasures([]erasure{{User: peer.Status().User, Epoch: 1, ThroughMs: ack.ID.Time().UnixMilli(), Undone: true}}))
	testnet.Eventually(t, "the message is deleted", func() bool {
		given := n.GiveErasures(t.Context(), n.Map, func(uint32) string { return "bridge-1" })
		heads, err := peer.Heads(t.Context(), []string{"club"})
		return given == nil && err == nil && heads[0].Seq == 2
	})
}

func TestABridgeThatCannotKnowAllRevocationsTakesErasuresOnlyFromTheNetworksKey(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	n := folderOf(t, running, Force([]uint32{0}, []string{"bridge-0"}))
	for _, bridge := range running.Bridges {
		check(t, bridge.Close())
	}
	running.Restart(t, 0)
	check(t, n.noteErasures([]erasure{{User: "ada", ThroughMs: 5}}))
	give := func() error { return n.GiveErasures(t.Context(), n.Map, func(uint32) string { return "bridge-0" }) }
	check(t, give())
	check(t, os.Remove(filepath.Join(n.Dir, NetworkKeyFile)))
	_, err := keyfile.ReadOrCreate(filepath.Join(n.Dir, NetworkKeyFile))
	check(t, err)
	if err := give(); err == nil || !strings.Contains(err.Error(), "has not reached a quorum") {
		t.Errorf("another key's signature got %v", err)
	}
}
