package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func postAside(t *testing.T, peer *shardline.Peer, text string) (ack shardline.Ack) {
	t.Helper()
	cluster.Eventually(t, func() (err error) {
		ack, err = peer.Send(patient(t), "aside", []byte(text), shardline.WithKey(text))
		return err
	})
	return ack
}

func deleteAside(t *testing.T, peer *shardline.Peer, id shardline.ID) {
	t.Helper()
	cluster.Eventually(t, func() error {
		_, err := peer.Delete(patient(t), "aside", id)
		return err
	})
}

func TestARestoreBringsNoDeletedPostBackThroughItsSender(t *testing.T) {
	t.Parallel()
	c, backup := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), filepath.Join(t.TempDir(), "backup")
	c.Peers[0].Kill()
	survivor, prompt, idle := c.Bridges[0], c.Open(c.Options("ada")), c.Open(c.Options("ada"))
	postAside(t, prompt, "backed up")
	cluster.Run(t, "backup", "--admin", survivor.Admin, "--key", filepath.Join(c.Dir, "config", survivor.Name+".pem"), backup)
	deleteAside(t, idle, postAside(t, prompt, "regretted by one").ID)
	deleteAside(t, prompt, postAside(t, idle, "regretted by the other").ID)
	eachNode(c.Bridges, (*cluster.Node).Kill)
	eachNode(c.Bridges, (*cluster.Node).Wipe)
	must(os.CopyFS(survivor.Dir, os.DirFS(backup)))
	eachNode(c.Bridges[:2], (*cluster.Node).Launch)
	eachNode(c.Bridges[:2], (*cluster.Node).AwaitAnswer)
	c.AddBridge("one")
	c.Operate("network", "force", "0", "--survivor", "bridge-0", "--replace", "bridge-2=one", "--yes")
	postAside(t, prompt, "after the restore")
	// A plain force names the earlier one's epochs with its own.
	c.AddBridge("other")
	c.Bridges[1].Kill()
	c.Operate("network", "force", "0", "--survivor", "bridge-0,one", "--replace", "bridge-1=other", "--yes")
	postAside(t, idle, "after the force")
	if kept := c.Operate("export"); strings.Contains(kept, "regretted") {
		t.Errorf("a deleted post is back:\n%s", kept)
	}
}

func TestASenderDoesNotRepeatAPostThatAnotherDeviceHasDeleted(t *testing.T) {
	t.Parallel()
	var author *shardline.Peer
	c, _, _ := forceWithout(t, func(c *cluster.Cluster) {
		author = c.Open(c.Options("ada"))
		ack, other := postAside(t, author, "regretted"), c.Open(c.Options("ada"))
		cluster.Eventually(t, func() error {
			_, err := other.Delete(patient(t), "aside", ack.ID)
			return err
		})
	})
	postAside(t, author, "next")
	if strings.Contains(c.Operate("export"), "regretted") {
		t.Error("its sender has saved the deleted post again")
	}
}
