package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge/banfile"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// makeNotesReadOnly holds from the bridges' next start. Under root they give up the right to write there anyway.
func makeNotesReadOnly(t *testing.T, c *cluster.Cluster) {
	folder := filepath.Join(c.Dir, "config")
	must(os.Chmod(folder, 0o500))
	t.Cleanup(func() { must(os.Chmod(folder, 0o700)) })
	if os.Geteuid() != 0 {
		return
	}
	setpriv, err := exec.LookPath("setpriv")
	if err != nil {
		t.Skip("root can write in any folder:", err)
	}
	for _, bridge := range c.Bridges {
		bridge.Argv = append([]string{setpriv, "--bounding-set=-dac_override"}, bridge.Argv...)
	}
}

func TestNotesThatHaveBecomeReadOnlyStillShowARollbackAndKeepARevocation(t *testing.T) {
	t.Parallel()
	for kept, removed := range map[string]string{"the witness": "marks.1", "the marks": "witness"} {
		t.Run(kept, func(t *testing.T) {
			t.Parallel()
			c, copies := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), t.TempDir()
			c.Peers[0].Kill()
			eve := c.Options("eve")
			eachNode(c.Bridges, (*cluster.Node).Pause)
			eachNode(c.Bridges, (*cluster.Node).Kill)
			for _, bridge := range c.Bridges {
				must(os.CopyFS(filepath.Join(copies, bridge.Name), os.DirFS(bridge.Dir)))
			}
			eachNode(c.Bridges, (*cluster.Node).Launch)
			postOnce(t, c, "lost")
			c.AwaitHealthy()
			c.Operate("revoke", "eve")
			must(os.Remove(banfile.Beside(filepath.Join(c.Dir, operate.MapFile)).Path))
			cluster.Eventually(t, func() error {
				before, _ := os.ReadFile(filepath.Join(copies, "bridge-0", "marks.1"))
				now, _ := os.ReadFile(filepath.Join(c.Dir, "config", "bridge-0.map.marks.1"))
				return holds(string(now) > string(before), "no later mark has been stored")
			})
			eachNode(c.Bridges, (*cluster.Node).Interrupt)
			for _, bridge := range c.Bridges {
				bridge.Wipe()
				must(os.CopyFS(bridge.Dir, os.DirFS(filepath.Join(copies, bridge.Name))))
				must(os.RemoveAll(filepath.Join(c.Dir, "config", bridge.Name+".map."+removed)))
			}
			makeNotesReadOnly(t, c)
			eachNode(c.Bridges, (*cluster.Node).Launch)
			awaitStall(t, c, "gone back to")
			wantText(t, c.Operate("network", "force", "0", "--survivor", "bridge-0,bridge-1,bridge-2", "--yes"), "entries are lost")
			c.AwaitHealthy()
			peer, err := shardline.Open(patient(t), eve)
			if err == nil {
				defer peer.Close()
				_, err = peer.Send(patient(t), "talk", nil)
			}
			wantText(t, fmt.Sprint(err), "the grant has been revoked")
		})
	}
}

func TestAChangeDoesNotRestOnABridgeWhoseReadOnlyNotesKeepAnOlderMap(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.AwaitHealthy()
	eachNode(c.Bridges, (*cluster.Node).Interrupt)
	makeNotesReadOnly(t, c)
	eachNode(c.Bridges, (*cluster.Node).Launch)
	c.AwaitHealthy()
	own := "--issuer=" + c.Map().Issuers[0].String()
	c.Operate("network", "set", own, "--issuer="+identity.Of(identity.Generate()).String())

	c.Bridges[2].Kill()
	wantFailure(t, networkIn(t, c.Dir, "set", own), "read-only notes")
	if issuers := c.Map().Issuers; len(issuers) != 1 {
		t.Errorf("the drop is not in effect where it has reached: %v", issuers)
	}
	c.Bridges[2].Launch()
	c.AwaitHealthy()
	c.Operate("network", "publish")
}
