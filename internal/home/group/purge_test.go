package group

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// filesWith lists the files in the node's folder that hold some text.
func (n *node) filesWith(text string) (names []string) {
	_ = filepath.WalkDir(n.dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			names = append(names, path)
		}
		return nil
	})
	return names
}

func (c *cluster) awaitGone(text string, nodes ...*node) {
	c.t.Helper()
	c.await(fmt.Sprintf("%q to be off the disks", text), func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return len(n.filesWith(text)) > 0 })
	})
}

func TestExpiredTextLeavesTablesAndLogs(t *testing.T) {
	t.Parallel()
	const secret = "an expired secret"
	c, away := startOnDisk(t, 3), 2
	post := func(prefix string) (ids []chain.ID) {
		for i := range 40 {
			ids = append(ids, c.save("club", fmt.Sprint(prefix, i), bytes.Repeat([]byte(secret), 2000)))
		}
		return ids
	}
	ids := post("in tables")
	// Opening turns the write-ahead log into tables.
	c.stop(c.nodes...)
	c.start(c.nodes...)
	c.wantHistory("club", append(ids, post("in logs")...), c.nodes...)
	c.stop(c.nodes[away])
	post("missed")
	if len(c.nodes[0].filesWith(secret)) < 2 {
		t.Fatal("the search does not find the text")
	}
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
	c.awaitGone(secret, c.nodes[:away]...)
	c.start(c.nodes[away])
	c.awaitCleared(c.nodes...)
	c.awaitGone(secret, c.nodes...)
	if id := c.save("club", "next", nil); id.Seq() != 121 {
		t.Errorf("the channel went on at seq %d", id.Seq())
	}
}

func TestAMapWithAnotherNumberOfShardsIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	ids, original := []chain.ID{c.save("club", "a", nil)}, c.netmap
	c.stop(c.nodes...)
	// No change can do that, so this is another first map under the same key.
	c.publish(func(m *netmap.Map) {
		m.Signed, m.Shards, m.Limits.ShardPeers = "", slices.Repeat(m.Shards, 4), 100
	})
	if h, err := Open(c.config(c.nodes[0])); err == nil {
		t.Fatal("the bridge started", h.Close())
	} else if !strings.Contains(err.Error(), "1 shards, and the map has 4") {
		t.Error(err)
	}
	c.netmap = original
	c.start(c.nodes...)
	c.wantHistory("club", ids, c.nodes...)
}
