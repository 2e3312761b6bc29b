package operate

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAFoldersRevocationsAreRepeatedWithoutItsIssuerAndByAnyClock(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		ahead    time.Duration
		noIssuer bool
	}{"no issuer": {0, true}, "a fast bridge": {2 * time.Hour, false}, "a slow bridge": {-time.Hour, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			running, stored := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Ahead: c.ahead}), banfile.File{}
			running.Restart(t, 0, func(config *bridge.Config) { stored = banfile.In(vfs.Default, config.Dir) })
			running.AwaitReady(t)
			n, now := folderOf(t, running), time.Now().Truncate(time.Second)
			made := &wire.Ban{User: "eve", ThroughMs: now.UnixMilli(), UntilMs: now.Add(time.Hour).UnixMilli()}
			check(t, banfile.Beside(filepath.Join(n.Dir, MapFile)).Add([]*wire.Ban{made}))
			if c.noIssuer {
				check(t, os.Remove(filepath.Join(n.Dir, IssuerKeyFile)))
			}
			check(t, n.RepeatRevocations(t.Context(), running.Map.Bridges[0]))
			kept, err := stored.Read()
			if !slices.ContainsFunc(kept, func(ban *wire.Ban) bool {
				return ban.User == made.User && ban.ThroughMs == made.ThroughMs && ban.UntilMs == made.UntilMs && !access.Pending(ban)
			}) {
				t.Errorf("the bridge has stored %v: %v", kept, err)
			}
		})
	}
}
