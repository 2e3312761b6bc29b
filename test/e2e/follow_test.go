package e2e

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// newFollower returns a following backup that has not been launched, and is probed as a bridge is. Its grant has the given rights.
func newFollower(t *testing.T, c *cluster.Cluster, rights ...string) *cluster.Node {
	dir, address := t.TempDir(), cluster.FreeAddress(t)
	in := func(name string) string { return filepath.Join(dir, name) }
	key := strings.TrimSpace(cluster.Run(t, "key", in("key.pem")))
	cluster.WriteFile(in("grant.jwt"), c.Operate(append([]string{"grant", "backup", "--identity", key}, rights...)...))
	copyFile(in("network.map"), filepath.Join(c.Dir, "network.map"))
	return c.Outsider(localnet.Node{Name: "backup", Role: "bridge", Dir: in("copy"), Log: in("log"), Admin: "http://" + address, Argv: []string{
		cluster.Binary(t), "backup", "--follow", "--key", in("key.pem"), "--grant", in("grant.jwt"), "--map", in("network.map"), "--metrics", address, in("copy"),
	}})
}

// awaitFollowed waits until a following backup says that it has all that was acknowledged before the call.
func awaitFollowed(t *testing.T, follower *cluster.Node) {
	t.Helper()
	began := time.Now()
	cluster.Eventually(t, func() error {
		metrics, err := follower.Get("/metrics")
		for _, lag := range regexp.MustCompile(`(?m)^shardline_backup_lag_seconds\S* (\S+)`).FindAllStringSubmatch(metrics, -1) {
			if cluster.Must(strconv.ParseFloat(lag[1], 64)) > time.Since(began).Seconds()-0.5 {
				return fmt.Errorf("%s\n%s", lag[0], cluster.Must(os.ReadFile(follower.Log)))
			}
		}
		return err
	})
}

// exportOf sorts the lines, since an export does not order the shards among themselves.
func exportOf(c *cluster.Cluster) string {
	return strings.Join(slices.Sorted(strings.Lines(c.Operate("export"))), "")
}

// restoreOnNewHosts loses all that the bridges have, and forces every shard from copies of the backups, which go to them in turn.
func restoreOnNewHosts(c *cluster.Cluster, backups ...string) {
	force := []string{"network", "force", "all", "--yes"}
	for i, bridge := range c.Bridges {
		if bridge.Running() {
			bridge.Kill()
		}
		bridge.Wipe()
		must(os.CopyFS(bridge.Dir, os.DirFS(backups[i%len(backups)])))
		force = append(force, "--survivor", bridge.Name)
	}
	loseNotes(c, c.Bridges...)
	startWithTheMap(c)
	c.Operate(force...)
	c.AwaitHealthy()
}

func TestAFollowingBackupOutlastsCrashesMovesAndAForceAndRestoresEverything(t *testing.T) {
	t.Parallel()
	c, ledger, stop := busyCluster(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 2})
	follower, founders := newFollower(t, c, "--tail"), slices.Clone(c.Bridges)
	for crash := range 5 {
		follower.Launch()
		time.Sleep(time.Duration(20<<crash) * time.Millisecond)
		follower.Kill()
	}
	follower.Start()
	for _, bridge := range founders {
		bridge.Kill()
		c.AddBridge("heir-of-" + bridge.Name)
		c.Operate("network", "replace", bridge.Name, "heir-of-"+bridge.Name)
		awaitFollowed(t, follower)
	}
	c.Bridges = c.Bridges[len(founders):]
	stop()
	ledger.Check(c.Peers[0])
	c.Operate("network", "force", "1", "--survivor", c.Leader(1).Name, "--yes")
	for _, channel := range c.Channels("room") {
		sendSurely(t, c.Peers[0], channel, "last", "after the force")
	}
	awaitFollowed(t, follower)
	want := exportOf(c)
	follower.Kill()

	restoreOnNewHosts(c, follower.Dir)
	if got := exportOf(c); got != want || len(want) < 100_000 {
		t.Errorf("the restored network exports %d lines, and had %d", strings.Count(got, "\n"), strings.Count(want, "\n"))
	}
	// It follows the restored network too.
	follower.Start()
	follower.Argv[len(follower.Argv)-1] = founders[0].Dir
	follower.Terminate()
	wantFailure(t, cluster.TryProgram(t, "", follower.Argv...), "is no following backup")
}

func TestAFollowingBackupHasDeletionsAndRevocations(t *testing.T) {
	t.Parallel()
	const regret = "Qx7-regretted-Zk9w"
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	follower := newFollower(t, c, "--tail")
	regretted := sendSurely(t, c.Peers[0], "club", "a", regret).ID
	sendSurely(t, c.Peers[0], "club", "b", "kept")
	follower.Start()
	if absentFrom(follower.Dir, regret) == nil {
		t.Fatal("the text cannot be seen in the backup even before its deletion")
	}
	must(c.Peers[0].Client.Delete(patient(t), "club", regretted))
	c.Operate("revoke", "mallory")
	awaitFollowed(t, follower)
	cluster.Eventually(t, func() error { return absentFrom(follower.Dir, regret) })
	follower.Terminate()
	bans := cluster.Must(banfile.In(vfs.Default, follower.Dir).Read())
	if !slices.ContainsFunc(bans, func(ban *wire.Ban) bool { return ban.User == "mallory" }) {
		t.Errorf("the backup has the revocations %v", bans)
	}
	restoreOnNewHosts(c, follower.Dir)
	sendSurely(t, c.Peers[0], "club", "c", "new")
	history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"club"}})
	wantText(t, outline(history), "deleted, kept, ", " deletes 1, new")
}

func TestOnlyAGrantThatMayTailIsFollowedAndOnlyUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	const secret = "Vb3-secret-Hq8n"
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	reader, revoked := newFollower(t, c, "--read", "*", "--operator"), newFollower(t, c, "--tail")
	reader.Launch()
	awaitLogged(t, reader, "no current grant allows tailing")
	revoked.Start()
	c.Operate("revoke", "backup")
	sendSurely(t, c.Peers[0], "club", "a", secret)
	awaitLogged(t, revoked, "no current grant allows tailing")
	for _, follower := range []*cluster.Node{reader, revoked} {
		must(absentFrom(follower.Dir, secret))
	}
	awaitProbe(t, reader, "/readyz", "shard 0: the copy has not caught up")
}

// The copy may then be the only one of the messages that were lost.
func TestAFollowingBackupKeepsWhatAnUndetectedRollbackLost(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	r := &rollback{Cluster: c, t: t, seats: c.Bridges, channels: c.Channels("talk"), snapshots: t.TempDir(), saved: map[string][]shardline.ID{}}
	r.writer = r.Open(r.Options("writer"))
	r.post("kept", func(string) int { return keptPosts })
	r.snapshot(len(r.seats))
	r.post("lost", func(string) int { return lostPosts })
	follower, want := newFollower(t, c, "--tail"), exportOf(c)
	follower.Start()
	r.restore(len(r.seats))
	awaitLogged(t, follower, "may have been rolled back")
	r.post("new", func(string) int { return lostPosts + 1 })
	awaitLogged(t, follower, "differs from")
	follower.Terminate()
	restoreOnNewHosts(c, follower.Dir)
	if got := exportOf(c); got != want {
		t.Errorf("the restored network exports %s, and had %s", got, want)
	}
}

func TestAFollowingBackupThatIsCutOffAfterAForceRestoresItsCopyFromBefore(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	sendSurely(t, c.Peers[0], "club", "a", "kept")
	follower, want := newFollower(t, c, "--tail"), exportOf(c)
	follower.Start()
	follower.Terminate()
	c.Operate("network", "force", "0", "--survivor", c.Leader(0).Name, "--yes")
	// What then stands in for a seat names the new epoch, and sends nothing of it.
	source := c.Bridges[0]
	eachNode(c.Nodes(), (*cluster.Node).Kill)
	listener := cluster.Must(net.Listen("tcp", source.Address))
	endpoint := cluster.Must(link.NewEndpoint(cluster.Must(keyfile.Read(filepath.Join(c.Dir, "config", source.Name+".pem"))), nil))
	follower.Launch()
	l := cluster.Must(endpoint.Accept(patient(t), cluster.Must(listener.Accept())))
	l.Send(wire.SignedMap(c.Map().Signed))
	recollection := &savepb.Recollection{SeatRecord: replica.FirstRecord(replica.LayoutOf(c.Map(), 0)).Encode()}
	l.Send(wire.Group(savepb.Encode(&savepb.Packet{Kind: &savepb.Packet_Recollection{Recollection: recollection}})))
	for range []string{"hello", "inquiry", "marks"} {
		cluster.Must(l.Read())
	}
	follower.Kill()
	l.Close()
	must(listener.Close())
	restoreOnNewHosts(c, follower.Dir)
	if got := exportOf(c); got != want {
		t.Errorf("the restored network exports %s, and had %s", got, want)
	}
}

func TestExpiredTextLeavesAFollowingBackup(t *testing.T) {
	t.Parallel()
	const old = "Jm4-expired-Wd2r"
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	sendSurely(t, c.Peers[0], "club", "a", old)
	follower := newFollower(t, c, "--tail")
	follower.Start()
	if absentFrom(follower.Dir, old) == nil {
		t.Fatal("the text cannot be seen in the backup even before it expires")
	}
	c.Operate("network", "set", "--retention", "2s", "--yes")
	cluster.Eventually(t, func() error { return absentFrom(follower.Dir, old) })
}

func TestAFollowingBackupFindsAShardThatHasHealedAwayFromAllItsSignedSeats(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	founders := slices.Clone(c.Bridges)
	// With fewer, three dead bridges would be so large a share that healing pauses.
	for i := range 9 {
		c.AddBridge(fmt.Sprint("spare-", i))
	}
	c.Operate("network", "set", "--heal-after", "10s")
	for _, dead := range founders {
		dead.Kill()
		cluster.Eventually(t, func() error {
			sound := slices.DeleteFunc(slices.Clone(c.Bridges), func(n *cluster.Node) bool { _, err := n.Get("/readyz?shard=0"); return err != nil })
			status, _ := c.Bridges[len(founders)].Get("/status")
			return holds(len(sound) == len(founders), "the shard has not healed after the death of "+dead.Name+": "+status)
		})
	}
	newFollower(t, c, "--tail").Start()
}
