package e2e

import (
	"net/url"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// rollBackPast has eve post, and takes all hosts back to before something that is done about her posts.
func rollBackPast(t *testing.T, act func(r *rollback, eve *shardline.Peer, first shardline.ID)) *rollback {
	r := &rollback{Cluster: cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), t: t, snapshots: t.TempDir()}
	r.seats = r.Bridges
	eve := r.Open(r.Options("eve"))
	first := cluster.Must(eve.Send(patient(t), "club", []byte("regretted")))
	cluster.Must(eve.Send(patient(t), "club", []byte("secret")))
	r.snapshot(len(r.seats))
	act(r, eve, first.ID)
	must(eve.Close())
	for _, bridge := range r.seats {
		bridge.Kill()
		must(os.RemoveAll(banfile.Beside(r.hostFiles(bridge)[0]).Path))
	}
	r.putBack(len(r.seats))
	eachNode(r.seats, (*cluster.Node).Launch)
	r.AwaitHealthy()
	return r
}

func TestACheckRepeatsARevocationThatAnUnseenRollbackHasUndone(t *testing.T) {
	t.Parallel()
	r := rollBackPast(t, func(r *rollback, _ *shardline.Peer, _ shardline.ID) { r.Operate("revoke", "eve") })
	r.Operate("network", "check", "--wait", "1m")
	if !slices.ContainsFunc(r.Bridges, func(bridge *cluster.Node) bool {
		return slices.ContainsFunc(cluster.Must(banfile.In(vfs.Default, bridge.Dir).Read()), func(ban *wire.Ban) bool { return ban.User == "eve" })
	}) {
		t.Error("no bridge has the revocation")
	}
}

func TestACheckRepeatsAnErasureThatAnUnseenRollbackHasUndone(t *testing.T) {
	t.Parallel()
	r := rollBackPast(t, func(r *rollback, eve *shardline.Peer, first shardline.ID) {
		// The erasure finds this one deleted already, and the rollback brings it back too.
		cluster.Eventually(t, func() error { _, err := eve.Delete(patient(t), "club", first); return err })
		r.Operate("erase", "eve", "--yes")
	})
	cluster.Must(r.Open(r.Options("eve")).Send(patient(t), "club", []byte("later")))
	sendSurely(t, r.Peers[0], "club", "other", "kept")
	for range 2 {
		r.Operate("network", "check", "--wait", "1m")
		history, _ := cluster.History(t, r.Peers[0], url.Values{"channel": {"club"}})
		const postsAndDeletions = 6
		records := len(history)
		if texts := outline(slices.DeleteFunc(history, func(m httpapi.Message) bool { return m.Text == nil })); texts != "later, kept" || records != postsAndDeletions {
			t.Fatalf("the channel has %d records, with the texts %s", records, texts)
		}
	}
}
