package operate

import (
	"fmt"
	"hash/crc32"
	"os"
	"testing"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestACheckRecordsTheLastCutoffOfAReleaseThatCountedNoPosts(t *testing.T) {
	t.Parallel()
	running, want := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), netmap.Cutoff{Stamp: 77}
	running.Restart(t, 1, func(config *bridge.Config) {
		line := fmt.Sprint("0 0 ", want.Stamp)
		note := fmt.Appendf(nil, "%s %08x", line, crc32.ChecksumIEEE(append(running.Map.Network[:], line...)))
		config.Notes = t.TempDir() + "/notes"
		check(t, os.WriteFile(config.Notes+".witness.uncounted.1", note, 0o600))
	})
	n := folderOf(t, running)
	testnet.Eventually(t, "the map has the cutoff", func() bool {
		return n.Settle(t.Context(), surveyInStep(t, n), func(string) {}) == nil && n.Map.Shards[0].Uncounted == want
	})
}
