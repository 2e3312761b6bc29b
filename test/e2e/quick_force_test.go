package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

// See journal/bugs/quick-force-discards-second-history.md.
func TestAForceJustAfterASecondHistoryReturnsLosesNoPostOfEither(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	keep := func(dir string) (bringBack func()) {
		kept := t.TempDir()
		must(os.CopyFS(kept, os.DirFS(dir)))
		return func() {
			must(os.RemoveAll(dir))
			must(os.CopyFS(dir, os.DirFS(kept)))
		}
	}
	startAndPost := func(count int) {
		eachNode(c.Bridges, (*cluster.Node).Launch)
		eachNode(c.Bridges, (*cluster.Node).AwaitReady)
		peer := openTailer(c)
		defer peer.Close()
		for range count {
			postSurely(t, peer, "club")
		}
	}
	returning, force := c.Bridges[0], []string{"network", "force", "0", "--yes", "--dir", c.Dir}
	eachNode(c.Bridges, (*cluster.Node).Kill)
	snapshots := []func(){keep(filepath.Join(c.Dir, "config"))}
	for _, bridge := range c.Bridges {
		snapshots, force = append(snapshots, keep(bridge.Dir)), append(force, "--survivor", bridge.Name)
	}
	startAndPost(5)
	eachNode(c.Bridges, (*cluster.Node).Kill)
	bringBackLost := keep(returning.Dir)
	for _, rollBack := range snapshots {
		rollBack()
	}
	startAndPost(20)
	returning.Kill()
	bringBackLost()
	returning.Launch()
	returning.AwaitAnswer()
	// The force refuses to choose only if the seats have noticed the two histories, before or after it has raised the epoch.
	if result := cluster.Try(t, "", force...); result.Err != nil {
		t.Log(result.Stderr)
		c.Operate("network", "force", "0", "--survivor", c.Bridges[1].Name, "--empty", "--yes")
	}
	recoverIn(c, "--yes")
	if posts := strings.Count(c.Operate("export"), `"channel":"club"`); posts != 25 {
		t.Errorf("the channel has %d of the 25 acknowledged posts", posts)
	}
}
