package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// expectedToFail skips a test whose bug has shown, and fails one whose bug has not, so that its entry gets closed.
func expectedToFail(t *testing.T, entry string, bug error) {
	t.Helper()
	if bug == nil {
		t.Fatalf("the bug of journal/bugs/%s has not shown", entry)
	}
	t.Skipf("expected to fail, see journal/bugs/%s: %v", entry, bug)
}

func TestTwoCopiesOfTheFolderDoNotForkTheMapWhileTheBridgesAreDown(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	colleague := copyOfFolder(t, c)
	eachNode(c.Bridges, (*cluster.Node).Kill)
	for i, dir := range []string{c.Dir, colleague} {
		hosts := filepath.Join(t.TempDir(), "hosts")
		cluster.WriteFile(hosts, fmt.Sprint("new-", i, " ", cluster.FreeAddress(t), " ", cluster.Run(t, "key", hosts+".pem")))
		networkIn(t, dir, "add", hosts)
	}
	var bug error
	if ours, theirs := c.Map(), cluster.Must(operate.Open(colleague)).Map; !ours.Includes(theirs) && !theirs.Includes(ours) {
		bug = fmt.Errorf("maps %s and %s have forked", ours.ID(), theirs.ID())
	}
	expectedToFail(t, "K14.md", bug)
}
