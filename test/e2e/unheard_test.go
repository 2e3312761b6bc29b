package e2e

import (
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge/markbook"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// snapshotHosts kills all bridges, and returns what puts their data and notes back as they are now.
func snapshotHosts(t *testing.T, c *cluster.Cluster) (putBack func()) {
	eachNode(c.Bridges, (*cluster.Node).Kill)
	saved, notes := t.TempDir(), filepath.Join(c.Dir, "config", "*.map.*")
	eachNode(c.Bridges, func(n *cluster.Node) { must(os.CopyFS(filepath.Join(saved, n.Name), os.DirFS(n.Dir))) })
	for _, note := range cluster.Must(filepath.Glob(notes)) {
		copyFile(filepath.Join(saved, filepath.Base(note)), note)
	}
	return func() {
		eachNode(c.Bridges, (*cluster.Node).Wipe)
		eachNode(c.Bridges, func(n *cluster.Node) { must(os.CopyFS(n.Dir, os.DirFS(filepath.Join(saved, n.Name)))) })
		for _, note := range cluster.Must(filepath.Glob(notes)) {
			must(os.Remove(note))
		}
		for _, note := range cluster.Must(filepath.Glob(filepath.Join(saved, "*.map.*"))) {
			copyFile(filepath.Join(c.Dir, "config", filepath.Base(note)), note)
		}
	}
}

func TestAForceResetsAReaderToTheStartIfNoBridgeHasHeardItsHistory(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	post := func(name string, posts int) (last shardline.ID) {
		c.AwaitHealthy()
		for i := range posts {
			last = cluster.Must(c.Peers[0].Client.Send(patient(t), "talk", fmt.Sprint(name, i), nil)).ID
		}
		return last
	}
	shared := post("shared", 1)
	// Later entries store that the first is committed, so the force keeps its ID.
	post("also shared", 1)
	backToShared := snapshotHosts(t, c)
	eachNode(c.Bridges, (*cluster.Node).Launch)
	first := post("first", 3)
	post("also first", 1)
	backToFirst := snapshotHosts(t, c)
	backToShared()
	eachNode(c.Bridges, (*cluster.Node).Launch)
	second := post("second", 5)
	eachNode(c.Bridges, (*cluster.Node).Kill)
	backToFirst()
	eachNode(c.Bridges, (*cluster.Node).StartHeld)
	c.Operate("network", "force", "0", "--survivor", c.Bridges[0].Name, "--survivor", c.Bridges[1].Name, "--survivor", c.Bridges[2].Name, "--yes")
	post("after", 1)

	for after, want := range map[shardline.ID]struct{ resets, first uint64 }{shared: {0, 2}, first: {0, 6}, second: {1, 1}} {
		reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"talk"}, "after": {after.String()}})
		awaitDeliveries(t, reader, 1)
		if resets := reader.Notices(httpapi.EventReset); uint64(len(resets)) != want.resets || reader.Deliveries()[0].Seq != want.first {
			t.Errorf("after #%d: want %+v, got %+v and %+v", after.Seq(), want, resets, reader.Deliveries())
		}
	}
}

// awaitHeard waits until the note of every one of some bridges has the time of a post, and so vouches for its readers.
func awaitHeard(t *testing.T, c *cluster.Cluster, post shardline.ID, bridges ...*cluster.Node) {
	t.Helper()
	m := c.Map()
	for _, bridge := range bridges {
		note := markbook.Place{FS: vfs.Default, Path: filepath.Join(c.Dir, "config", bridge.Name+".map."+marksFile), ReadOnly: true}
		cluster.Eventually(t, func() error {
			book := markbook.Open(markbook.Place{FS: vfs.NewMem(), Path: marksFile}, note, m.Network, len(m.Shards), slog.New(slog.DiscardHandler))
			if heard := book.TimeOf(post.Shard()).Stamp; heard.UnixMilli() < post.Time().UnixMilli() {
				return fmt.Errorf("%s has noted only %v", bridge.Name, heard.Time())
			}
			return nil
		})
	}
}
