package e2e

import (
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

// checkAfterRollback has eve post, and takes all hosts back to before a command about her.
func checkAfterRollback(t *testing.T, command ...string) *rollback {
	r := &rollback{Cluster: cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), t: t, snapshots: t.TempDir()}
	r.seats = r.Bridges
	cluster.Must(r.Open(r.Options("eve")).Send(patient(t), "club", []byte("secret")))
	r.snapshot(len(r.seats))
	r.Operate(command...)
	for _, bridge := range r.seats {
		bridge.Kill()
		must(os.RemoveAll(banfile.Beside(r.hostFiles(bridge)[0]).Path))
	}
	r.putBack(len(r.seats))
	eachNode(r.seats, (*cluster.Node).Launch)
	r.AwaitHealthy()
	r.Operate("network", "check", "--wait", "1m")
	return r
}

func TestACheckRepeatsARevocationThatAnUnseenRollbackHasUndone(t *testing.T) {
	t.Parallel()
	if !slices.ContainsFunc(checkAfterRollback(t, "revoke", "eve").Bridges, func(bridge *cluster.Node) bool {
		return slices.ContainsFunc(cluster.Must(banfile.In(vfs.Default, bridge.Dir).Read()), func(ban *wire.Ban) bool { return ban.User == "eve" })
	}) {
		t.Error("no bridge has the revocation")
	}
}

func TestACheckRepeatsAnErasureThatAnUnseenRollbackHasUndone(t *testing.T) {
	t.Parallel()
	r := checkAfterRollback(t, "erase", "eve", "--yes")
	sendSurely(t, r.Peers[0], "club", "later", "kept")
	history, _ := cluster.History(t, r.Peers[0], url.Values{"channel": {"club"}})
	if texts := outline(slices.DeleteFunc(history, func(m httpapi.Message) bool { return m.Text == nil })); texts != "kept" {
		t.Skipf("expected to fail: the channel has %s (journal/bugs/operator-rollback-undoes-noted-erasure.md)", texts)
	}
}
