package e2e

import (
	"fmt"
	"net/url"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestACheckRepeatsTheNotesThatAnUnseenRollbackHasUndone(t *testing.T) {
	t.Parallel()
	const channel = "club"
	r := &rollback{Cluster: cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), t: t, snapshots: t.TempDir()}
	r.seats = r.Bridges
	cluster.Must(r.Open(r.Options("eve")).Send(patient(t), channel, []byte("secret")))
	r.snapshot(len(r.seats))
	r.Operate("erase", "eve", "--yes")
	r.Operate("revoke", "eve")
	for _, bridge := range r.seats {
		bridge.Kill()
		must(os.RemoveAll(banfile.Beside(r.hostFiles(bridge)[0]).Path))
	}
	r.putBack(len(r.seats))
	eachNode(r.seats, (*cluster.Node).Launch)
	r.AwaitHealthy()
	r.Operate("network", "check", "--wait", "1m")
	cluster.Eventually(t, func() error {
		history, _ := cluster.History(t, r.Peers[0], url.Values{"channel": {channel}})
		if len(history) == 0 || slices.ContainsFunc(history, func(m httpapi.Message) bool { return m.Text != nil }) {
			return fmt.Errorf("the channel has %s", outline(history))
		}
		return nil
	})
	if !slices.ContainsFunc(r.Bridges, func(bridge *cluster.Node) bool {
		return slices.ContainsFunc(cluster.Must(banfile.In(vfs.Default, bridge.Dir).Read()), func(ban *wire.Ban) bool { return ban.User == "eve" })
	}) {
		t.Error("no bridge has the revocation")
	}
}
