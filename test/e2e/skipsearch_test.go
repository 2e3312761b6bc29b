package e2e

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// addOldTraces gives a stopped bridge what 0.8.3 kept of deleted posts of a history that its copy lacks. Each costs a search 1,400 hashes of every post.
func addOldTraces(c *cluster.Cluster, bridge *cluster.Node, count int) {
	folder := cluster.Must(store.Lock(vfs.Default, bridge.Dir))
	defer folder.Close()
	disk := cluster.Must(folder.Open(c.Map(), slog.New(slog.DiscardHandler)))
	for i := range count {
		post := chain.Fields{ID: chain.NewID(chain.StampAt(time.Now().Add(time.Duration(i)*time.Hour)), 0, 9, 1), User: "ada", Key: fmt.Sprint(i)}
		trace := apply.NewTombstone("talk", chain.AppendRecord(nil, post), nil).Under(post.ID.Stamp() + 1).Message
		clueless := chain.Fields{ID: trace.ID(), User: string(trace.User()), Key: string(trace.Key())}
		must(disk.Deletions(0).Add(apply.NewTombstone("", chain.AppendRecord(nil, clueless), nil)))
	}
	must(errors.Join(disk.Sync(), disk.Close()))
}

func TestAForceThatSkipsTheSearchSavesPostsAndWithholdsOnlyOlderHistory(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer := c.Open(c.Options("ada"))
	// The search would hash over a terabyte.
	for i := range 400 {
		cluster.Eventually(t, func() error {
			_, err := peer.Send(patient(t), "talk", make([]byte, 20_000), shardline.WithKey(fmt.Sprint(i)))
			return err
		})
	}
	survivor := c.Leader(0)
	eachNode(c.Bridges, (*cluster.Node).Kill)
	addOldTraces(c, survivor, 100)
	eachNode(c.Bridges, (*cluster.Node).StartHeld)
	c.Operate("network", "force", "0", "--survivor", survivor.Name, "--empty", "--skip-search", "--yes")

	read := func(query shardline.Query) (messages int, err error) {
		for _, err = range peer.History(patient(t), query).Messages() {
			if err == nil {
				messages++
			}
		}
		return messages, err
	}
	postSurely(t, peer, "talk")
	if got, err := read(shardline.Query{Channel: "talk", Descending: true, Limit: 1}); got != 1 || err != nil {
		t.Errorf("a read of the new post gets %d messages and %v", got, err)
	}
	if got, err := read(shardline.Query{Channel: "talk", Limit: 1}); got != 0 || !errors.Is(err, shardline.ErrUnavailable) {
		t.Errorf("a read of the oldest post gets %d messages and %v", got, err)
	}
}
