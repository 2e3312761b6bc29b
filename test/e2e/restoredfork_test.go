package e2e

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAForceBackToWhatARollbackLostResetsReadersToTheFork(t *testing.T) {
	t.Parallel()
	for _, holders := range []int{1, 3} {
		t.Run(fmt.Sprint(holders, " restored"), func(t *testing.T) {
			t.Parallel()
			restoreWhatARollbackLost(t, holders)
		})
	}
}

// The reader may have had any history, since nothing is left of the network but a backup.
func TestARestoreThatNoBridgeRemembersResetsAReaderWhoIsAheadToTheStart(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	kept, survivor, backup := ledger.Post(c.Peers[0], "talk").Ack, c.Bridges[0], filepath.Join(t.TempDir(), "backup")
	ledger.Check(c.Peers...)
	cluster.Run(t, "backup", "--admin", survivor.Admin, "--key", filepath.Join(c.Dir, "config", survivor.Name+".pem"), backup)
	lost := cluster.Must(c.Peers[0].Client.Send(patient(t), "talk", "lost", nil))
	eachNode(c.Bridges, (*cluster.Node).Kill)
	eachNode(c.Bridges, (*cluster.Node).Wipe)
	for _, note := range cluster.Must(filepath.Glob(filepath.Join(c.Dir, "config", "*.map.*"))) {
		must(os.Remove(note))
	}
	must(os.CopyFS(survivor.Dir, os.DirFS(backup)))
	eachNode(c.Bridges, (*cluster.Node).Launch)
	eachNode(c.Bridges, (*cluster.Node).AwaitAnswer)
	c.Operate("network", "force", "0", "--survivor", survivor.Name, "--yes")
	c.AwaitHealthy()
	ledger.Post(c.Peers[0], "talk")

	for after, want := range map[shardline.ID]struct{ resets, first uint64 }{kept.ID: {0, 2}, lost.ID: {1, 1}} {
		reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"talk"}, "after": {after.String()}})
		awaitDeliveries(t, reader, 1)
		if resets := reader.Notices(httpapi.EventReset); uint64(len(resets)) != want.resets || reader.Deliveries()[0].Seq != want.first {
			t.Errorf("after #%d: want %+v, got %+v and %+v", after.Seq(), want, resets, reader.Deliveries())
		}
	}
}

func restoreWhatARollbackLost(t *testing.T, holders int) {
	r := newRollback(t)
	r.channels = r.channels[:1]
	restored := r.seats[:holders]
	channel, survivor, first := r.channels[0], r.seats[0], t.TempDir()
	r.post("kept", func(string) int { return keptPosts })
	r.snapshot(len(r.seats))
	r.post("lost", func(string) int { return lostPosts })
	awaitMarks(t, r.Cluster, 0)
	eachNode(r.seats, (*cluster.Node).Kill)
	eachNode(restored, func(n *cluster.Node) { must(os.CopyFS(filepath.Join(first, n.Name), os.DirFS(n.Dir))) })
	eachNode(r.seats, (*cluster.Node).Launch)
	r.restore(len(r.seats))
	r.post("new", func(string) int { return lostPosts + 1 })
	reader := newCopy("reader")
	r.subscribe(reader, r.open(1, nil))
	r.await([]*localCopy{reader})

	awaitMarks(t, r.Cluster, 0)
	eachNode(restored, (*cluster.Node).Kill)
	eachNode(restored, (*cluster.Node).Wipe)
	eachNode(restored, func(n *cluster.Node) { must(os.CopyFS(n.Dir, os.DirFS(filepath.Join(first, n.Name)))) })
	eachNode(restored, (*cluster.Node).Launch)
	eachNode(restored, (*cluster.Node).AwaitAnswer)
	force := []string{"network", "force", "0", "--survivor", survivor.Name, "--empty", "--yes", "--dir", r.Dir}
	// Two seats that still run can log an election after the command's count. It then stops the shard, and asks to be repeated.
	if holders == len(r.seats) {
		cluster.Run(t, force...)
	} else if first := cluster.Try(t, "", force...); first.Err != nil {
		wantFailure(t, first, "are stopped until you force them again")
		cluster.Run(t, force...)
	}
	var resets []uint64
	cluster.Eventually(t, func() error {
		reader.mu.Lock()
		defer reader.mu.Unlock()
		if resets = slices.Clone(reader.resets[channel]); len(resets) == 0 {
			return fmt.Errorf("%s has had no reset", channel)
		}
		return nil
	})
	if resets[0] != keptPosts {
		t.Errorf("the reader was reset to %v, though the histories part after #%d", resets, keptPosts)
	}
}
