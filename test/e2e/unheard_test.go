package e2e

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline"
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

func TestEveryKindOfReaderStartsAgainIfHostsGoOnFromWhatARollbackHadLost(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer, state := c.Open(c.Options("reader")), shardline.StateQuery{Channel: "talk"}
	post := func(name string, posts int) (last shardline.ID) {
		c.AwaitHealthy()
		cluster.Eventually(t, func() error {
			return peer.SetState(patient(t), "talk", shardline.StateKey{Name: name}, []byte("set"), shardline.WithKey(name))
		})
		for i := range posts {
			last = sendSurely(t, c.Peers[0], "talk", fmt.Sprint(name, i), name).ID
		}
		return last
	}
	shared := post("shared", 2)
	backToShared := snapshotHosts(t, c)
	eachNode(c.Bridges, (*cluster.Node).Launch)
	post("first", 3)
	backToFirst := snapshotHosts(t, c)
	backToShared()
	eachNode(c.Bridges, (*cluster.Node).Launch)
	second := post("second", 4)
	head := cluster.Must(peer.Heads(patient(t), []string{"talk"}))[0]
	stateCursor := cluster.Must(peer.State(patient(t), state)).Cursor
	eachNode(c.Bridges, (*cluster.Node).Kill)
	backToFirst()
	eachNode(c.Bridges, (*cluster.Node).Launch)
	post("after", 2)

	peer = c.Open(c.Options("reader"))
	for name, from := range map[string]shardline.Position{"an ID": shardline.AfterID(second), "a cursor": shardline.At(shardline.CursorAt(second))} {
		if event := firstChange(t, peer, from); event.Kind != shardline.EventReset || event.Cursor.Seq != 0 {
			t.Errorf("%s of the second history gets %s at #%d", name, event.Kind, event.Cursor.Seq)
		}
	}
	if event := firstChange(t, peer, shardline.AfterID(shared)); event.Kind != shardline.EventMessage || event.Cursor.Seq != 3 {
		t.Errorf("an ID that the shard has gets %s at #%d", event.Kind, event.Cursor.Seq)
	}
	watch := cluster.Must(peer.Watch([]string{"talk"}, shardline.WatchOptions{}))
	must(watch.Mark(head))
	for event, err := range watch.Events(patient(t)) {
		if must(err); event.Kind == shardline.EventReset {
			if event.Head.Posts != 0 {
				t.Errorf("a marker keeps %d posts", event.Head.Posts)
			}
			break
		}
	}
	for _, err := range peer.FollowState(patient(t), state, stateCursor) {
		if !errors.Is(err, shardline.ErrStateReset) {
			t.Errorf("a follower of the state gets %v", err)
		}
		break
	}
}

func firstChange(t *testing.T, peer *shardline.Peer, from shardline.Position) shardline.Event {
	subscription := cluster.Must(peer.Subscribe(patient(t), map[string]shardline.Position{"talk": from}))
	defer subscription.Close()
	for event, err := range subscription.Events(patient(t)) {
		if must(err); event.Kind == shardline.EventReset || event.Kind == shardline.EventMessage {
			return event
		}
	}
	return shardline.Event{}
}
