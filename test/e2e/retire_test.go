package e2e

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

// Once its key is retired it can never run again, so no deletion or retention would reach the text.
func TestARunningBridgeThatIsReplacedHasDeletedItsCopy(t *testing.T) {
	t.Parallel()
	c, text := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), []byte("for members only")
	cluster.Must(c.Peers[0].Client.Send(patient(t), "talk", "one", text))
	old, spare := c.Leader(0), c.AddBridge("spare")
	c.Operate("network", "replace", old.Name, spare.Name)
	if c.Map().Named(old.Name) != nil {
		t.Error("the old key is still trusted")
	}
	must(filepath.WalkDir(old.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); bytes.Contains(content, text) {
			t.Errorf("%s has the text", path)
		}
		return nil
	}))
}
