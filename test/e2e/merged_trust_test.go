package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// dropTheIssuer replaces the issuer's key. It returns a copy of the folder from before the old key was
// dropped, and a user who has a grant from that.
func dropTheIssuer(t *testing.T, c *cluster.Cluster) (stale string, eve shardline.Options) {
	issuer, next := filepath.Join(c.Dir, operate.IssuerKeyFile), filepath.Join(c.Dir, "next.pem")
	oldKey, newKey := strings.TrimSpace(cluster.Run(t, "key", issuer)), strings.TrimSpace(cluster.Run(t, "key", next))
	eve = c.Options("eve")
	c.Operate("network", "set", "--issuer", oldKey, "--issuer", newKey)
	must(os.Rename(next, issuer))
	stale = copyOfFolder(t, c)
	c.Operate("network", "set", "--issuer", newKey)
	return stale, eve
}

func wantShutOut(t *testing.T, user shardline.Options) {
	t.Helper()
	peer, err := shardline.Open(patient(t), user)
	if err == nil {
		must(peer.Close())
	}
	if err == nil || !strings.Contains(err.Error(), "grant") {
		t.Errorf("a grant from the dropped issuer: got %v", err)
	}
}

func TestARestoreFromAnOldFolderTrustsNoDroppedIssuer(t *testing.T) {
	t.Parallel()
	for _, remembers := range []string{"the hosts", "the backup"} {
		t.Run(remembers, func(t *testing.T) {
			t.Parallel()
			c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
			c.AwaitHealthy()
			c.Peers[0].Kill()
			survivor, backup := c.Bridges[0], mustBackUp(t, c, c.Bridges[0])
			stale, eve := dropTheIssuer(t, c)
			if remembers == "the backup" {
				backup = mustBackUp(t, c, survivor)
			}
			if putBack(c, map[*cluster.Node]string{survivor: backup}); remembers == "the backup" {
				loseNotes(c, c.Bridges...)
			}
			copyFolder(stale, c.Dir)
			startWithTheMap(c)
			c.Operate("network", "force", "all", "--survivor", survivor.Name, "--yes")
			c.AwaitHealthy()
			wantShutOut(t, eve)
		})
	}
}

// loseNotes is part of the loss of whole hosts.
func loseNotes(c *cluster.Cluster, bridges ...*cluster.Node) {
	for _, bridge := range bridges {
		for _, note := range cluster.Must(filepath.Glob(filepath.Join(c.Dir, "config", bridge.Name+".map.*"))) {
			must(os.Remove(note))
		}
	}
}

func TestBridgesThatAreGivenAnOlderMapGoByTheOneThatTheyHad(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.AwaitHealthy()
	c.Peers[0].Kill()
	stale, eve := dropTheIssuer(t, c)
	eachNode(c.Bridges, (*cluster.Node).Kill)
	copyFolder(stale, c.Dir)
	startWithTheMap(c)
	c.AwaitHealthy()
	wantShutOut(t, eve)
}

func TestAFolderWhoseIssuerAnotherHasDroppedCannotBringItBack(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.AwaitHealthy()
	c.Peers[0].Kill()
	oldest := copyOfFolder(t, c)
	_, eve := dropTheIssuer(t, c)
	crossing := signAlone(oldest, operate.Add([]netmap.Bridge{{Name: "late", Key: identity.Of(identity.Generate()), Address: cluster.FreeAddress(t)}}), operate.Remove("late"))
	restartWith(c, map[*cluster.Node]*netmap.Map{c.Bridges[0]: crossing, c.Bridges[1]: crossing, c.Bridges[2]: crossing})
	eachNode(c.Bridges, (*cluster.Node).AwaitReady)
	wantShutOut(t, eve)
	must(networkIn(t, oldest, "publish").Err)
	wantFailure(t, cluster.Try(t, "", "revoke", "ada", "--dir", oldest), "not the key of an issuer")
	c.AwaitHealthy()
	wantShutOut(t, eve)
}

func TestALaterChangeDoesNotUndoAnAddressThatItsFolderMissed(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.AwaitHealthy()
	right := *c.Map().Named(c.Bridges[2].Name)
	wrong := right
	wrong.Address = cluster.FreeAddress(t)
	signAlone(c.Dir, operate.Add([]netmap.Bridge{wrong}))
	mended := signAlone(copyOfFolder(t, c), operate.Add([]netmap.Bridge{right}))
	later := signAlone(c.Dir, operate.Add(nil))
	c.Peers[0].Kill()
	restartWith(c, map[*cluster.Node]*netmap.Map{c.Bridges[0]: later, c.Bridges[1]: later, c.Bridges[2]: mended})
	if c.AwaitHealthy(); !slices.Contains(c.Map().Bridges, right) {
		t.Errorf("the bridges are %+v", c.Map().Bridges)
	}
}
