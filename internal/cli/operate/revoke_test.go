package operate

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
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

// firstUsed notes when a call first looks at its deadline, as it does before it asks any bridge.
type firstUsed struct {
	context.Context
	once sync.Once
	at   time.Time
}

func (c *firstUsed) Deadline() (time.Time, bool) {
	c.once.Do(func() { c.at = time.Now() })
	return c.Context.Deadline()
}

func TestARevocationBesideAStalledShardVoidsNoLaterGrant(t *testing.T) {
	t.Parallel()
	running := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 6})
	n := folderOf(t, running)
	for i, holder := range running.Map.Bridges {
		if slices.Contains(running.Map.Shards[1].Seats[:2], holder.Name) {
			check(t, running.Bridges[i].Close())
		}
	}
	const patience = 6 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	// A second can end between a reading of the clock here and the call's own.
	call := &firstUsed{Context: ctx}
	revoked, through, err := n.Revoke(call, "eve", access.Extent{}, 0)
	if err == nil || len(revoked.GetSavedBy()) == 0 || through.After(call.at) {
		t.Errorf("%v saved it, through %v after the call: %v", revoked.GetSavedBy(), through.Sub(call.at), err)
	}
}
