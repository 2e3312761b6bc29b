package e2e

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

const heldAfterForce = "the force has lost messages that this backup has"

// forcedFromADatedBackup returns a network that has lost "only here" and mallory's post, and a running follower that had both.
func forcedFromADatedBackup(t *testing.T, dated, mallorys string) (c *cluster.Cluster, follower *cluster.Node, datedID shardline.ID) {
	c = cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	datedID = sendSurely(t, c.Peers[0], "club", "a", dated).ID
	monday := mustBackUp(t, c, c.Bridges[0])
	sendSurely(t, c.Peers[0], "club", "b", "only here")
	cluster.Must(c.Open(c.Options("mallory")).Send(patient(t), "aside", []byte(mallorys)))
	follower = newFollower(t, c, "--tail")
	follower.Start()
	restoreOnNewHosts(c, monday)
	return c, follower, datedID
}

func TestAFollowingBackupKeepsWhatAForceLostButNoDeletedText(t *testing.T) {
	t.Parallel()
	const regret, abuse = "Qx7-regretted-Zk9w", "Tn5-erased-Lp3c"
	c, follower, regretted := forcedFromADatedBackup(t, regret, abuse)
	awaitLogged(t, follower, heldAfterForce)
	follower.Kill()
	follower.Launch()
	must(c.Peers[0].Client.Delete(patient(t), "club", regretted))
	c.Operate("erase", "mallory", "--yes")
	cluster.Eventually(t, func() error { return errors.Join(absentFrom(follower.Dir, regret), absentFrom(follower.Dir, abuse)) })
	awaitProbe(t, follower, "/readyz", "shard 0: the copy has not caught up")
	follower.Terminate()

	restoreOnNewHosts(c, follower.Dir)
	sendSurely(t, c.Peers[0], "club", "c", "new")
	history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"club"}})
	wantText(t, outline(history), "deleted, only here, ", " deletes 1, new")
	// The shard has it all again, so the backup goes on by itself.
	follower.Start()
}

func TestAFollowingBackupGivesUpWhatAForceLostOnceItsSpareIsDeleted(t *testing.T) {
	t.Parallel()
	c, follower, _ := forcedFromADatedBackup(t, "dated", "lost")
	sendSurely(t, c.Peers[0], "club", "c", "new")
	spare := filepath.Join(follower.Dir, "db", "spare-0")
	awaitLogged(t, follower, spare)
	follower.Terminate()
	must(os.RemoveAll(spare))
	follower.Start()
	follower.Terminate()
	want := exportOf(c)
	restoreOnNewHosts(c, follower.Dir)
	if got := exportOf(c); got != want {
		t.Errorf("the restored network exports %s, and had %s", got, want)
	}
}

func TestDeletedAndExpiredTextLeavesAFollowingBackupThatARollbackHolds(t *testing.T) {
	t.Parallel()
	const regret, abuse, old = "Qx7-regretted-Zk9w", "Tn5-erased-Lp3c", "Jm4-expired-Wd2r"
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	r := &rollback{Cluster: c, t: t, seats: c.Bridges, snapshots: t.TempDir()}
	regretted := sendSurely(t, c.Peers[0], "club", "a", regret).ID
	r.snapshot(len(r.seats))
	sendSurely(t, c.Peers[0], "club", "b", old)
	cluster.Must(c.Open(c.Options("mallory")).Send(patient(t), "club", []byte(abuse)))
	follower := newFollower(t, c, "--tail")
	follower.Start()
	r.restore(len(r.seats))
	awaitLogged(t, follower, "may have been rolled back")

	sendSurely(t, c.Peers[0], "aside", "c", "the peer is back")
	must(c.Peers[0].Client.Delete(patient(t), "club", regretted))
	c.Operate("erase", "mallory", "--yes")
	cluster.Eventually(t, func() error { return errors.Join(absentFrom(follower.Dir, regret), absentFrom(follower.Dir, abuse)) })
	follower.Terminate()
	beforeExpiry := t.TempDir()
	must(os.CopyFS(beforeExpiry, os.DirFS(follower.Dir)))
	follower.Launch()
	c.Operate("network", "set", "--retention", "2s", "--yes")
	cluster.Eventually(t, func() error { return absentFrom(follower.Dir, old) })

	c.Operate("network", "set", "--retention", "24h", "--yes")
	restoreOnNewHosts(c, beforeExpiry)
	sendSurely(t, c.Peers[0], "club", "d", "new")
	history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"club"}})
	wantText(t, outline(history), "deleted, "+old+", deleted, ", " deletes 1, ", " deletes 3, ")
	// The backup also had a post from after the rollback.
	recoverIn(c, "--yes")
	wantText(t, c.Operate("export"), "the peer is back")
}

func TestFollowingBackupsOfSomeShardsEachRestoreTheNetworkTogether(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1})
	for _, channel := range c.Channels("room") {
		sendSurely(t, c.Peers[0], channel, "a", "kept")
	}
	var folders []string
	for _, shards := range [][2]string{{"0", "1"}, {"1", "0"}} {
		follower := newFollower(t, c, "--tail")
		follower.Argv = append(follower.Argv, "--shard", shards[0])
		follower.Start()
		follower.Terminate()
		// No deletion would reach the shard that it has copied so far.
		follower.Argv[len(follower.Argv)-1] = shards[1]
		wantFailure(t, cluster.TryProgram(t, "", follower.Argv...), "has a copy of shard "+shards[0])
		folders = append(folders, follower.Dir)
	}
	want := exportOf(c)
	restoreOnNewHosts(c, folders...)
	if got := exportOf(c); got != want {
		t.Errorf("the restored network exports %s, and had %s", got, want)
	}
}

func TestARevokedBackupIsToldOfNoMoreDeletions(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	argv, m := newFollower(t, c, "--tail").Argv, c.Map()
	flag := func(name string) string { return argv[slices.Index(argv, name)+1] }
	endpoint, source := cluster.Must(link.NewEndpoint(cluster.Must(keyfile.Read(flag("--key"))), nil)), m.Named(c.Leader(0).Name)
	l := cluster.Must(endpoint.Dial(patient(t), source.Address, source.Key))
	defer l.Close()
	grant := cluster.Must(keyfile.ReadToken(flag("--grant"), 1<<20))
	l.Send(&wire.Hello{Version: wire.Role_ROLE_BACKUP.Version(), Network: m.Network[:], Role: wire.Role_ROLE_BACKUP, Grants: []string{grant}})
	answered := func(packets ...*savepb.Packet) bool {
		for _, packet := range packets {
			l.Send(wire.Group(savepb.Encode(packet)))
		}
		for {
			if frame, err := l.Read(); err != nil || frame.GetGroup() != nil {
				return err == nil
			}
		}
	}
	inquiry := &savepb.Packet{Kind: &savepb.Packet_Inquiry{Inquiry: true}, ReleaseLevel: feature.Level}
	if !answered(inquiry, &savepb.Packet{Kind: &savepb.Packet_End{End: new(savepb.Progress)}}) {
		t.Fatal("it is not served even before its revocation")
	}
	c.Operate("revoke", "backup")
	must(c.Peers[0].Client.Delete(patient(t), "club", sendSurely(t, c.Peers[0], "club", "a", "later").ID))
	if answered(&savepb.Packet{Kind: &savepb.Packet_Merge{Merge: new(savepb.Merge)}}) {
		t.Error("it was told who has posted where since its revocation")
	}
}
