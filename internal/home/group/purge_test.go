package group

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// filesWith lists the files in the node's folder that hold some text. A flush or a compaction can move the text past
// a search, so only a search counts during which no file came or went.
func (n *node) filesWith(text string) []string {
	for {
		files := n.files()
		found := slices.DeleteFunc(slices.Clone(files), func(path string) bool {
			data, _ := os.ReadFile(path)
			return !bytes.Contains(data, []byte(text))
		})
		if slices.Equal(files, n.files()) {
			return found
		}
	}
}

func (n *node) files() (paths []string) {
	_ = filepath.WalkDir(n.dir, func(path string, _ fs.DirEntry, _ error) error {
		paths = append(paths, path)
		return nil
	})
	return paths
}

func (c *cluster) awaitGone(text string, nodes ...*node) {
	c.t.Helper()
	var left []string
	defer func() {
		if len(left) > 0 {
			c.t.Logf("%q is still in %s", text, left)
		}
	}()
	c.await(fmt.Sprintf("%q to be off the disks", text), func() bool {
		left = nil
		for _, n := range nodes {
			left = append(left, n.filesWith(text)...)
		}
		return len(left) == 0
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

func TestAPurgeThatWaitedForTheDiskDoesNotPutOffTheNext(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	var stalls atomic.Bool
	slow := c.nodes[2]
	slow.dir, slow.fs = t.TempDir(), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && stalls.CompareAndSwap(true, false) {
			time.Sleep(mostPurgeRest / purgeRests)
		}
		return nil
	}))
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	first, second := c.save("club", "a", []byte("first secret")), c.save("club", "b", []byte("another text"))
	c.wantHistory("club", []chain.ID{first, second}, slow)
	stalls.Store(true)
	c.delete(first)
	c.awaitGone("first secret", slow)
	if stalls.Load() || len(slow.filesWith("another text")) == 0 {
		t.Fatal("the disk has not stalled, or the search does not find the text")
	}
	c.delete(second)
	c.awaitGone("another text", slow)
}
