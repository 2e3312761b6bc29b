package e2e

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAForceBackToWhatARollbackLostResetsReadersToTheFork(t *testing.T) {
	t.Parallel()
	restoreWhatARollbackLost(t, 1, func(*rollback, shardline.ID) {})
}

func TestTheOtherBridgesShowTheForkOnceAllHoldersAreRestored(t *testing.T) {
	t.Parallel()
	restoreWhatARollbackLost(t, 3, func(*rollback, shardline.ID) {})
}

func TestTheNotesShowTheForkThoughNoBridgeHasKeptRunning(t *testing.T) {
	t.Parallel()
	restoreWhatARollbackLost(t, 3, func(r *rollback, lost shardline.ID) {
		for _, bridge := range r.Bridges {
			awaitNotedGap(t, filepath.Join(r.Dir, "config", bridge.Name+".map.gaps.1"), lost)
		}
		saved := r.saved[r.channels[0]]
		awaitHeard(t, r.Cluster, saved[len(saved)-1], r.outsiders...)
		eachNode(r.seats, (*cluster.Node).Pause)
		eachNode(r.outsiders, (*cluster.Node).Kill)
		eachNode(r.outsiders, (*cluster.Node).Launch)
		eachNode(r.outsiders, (*cluster.Node).AwaitAnswer)
	})
}

// awaitNotedGap waits for a note to have a gap of shard 0 that holds a post's time.
func awaitNotedGap(t *testing.T, note string, lost shardline.ID) {
	cluster.Eventually(t, func() error {
		text, _ := os.ReadFile(note)
		for line := range strings.Lines(string(text)) {
			var after, until chain.Stamp
			if _, err := fmt.Sscanf(line, "0 0 %d %d", &after, &until); err == nil && after.Time().Before(lost.Time()) && until.Time().After(lost.Time()) {
				return nil
			}
		}
		return fmt.Errorf("%s has only:\n%s", note, text)
	})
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

func restoreWhatARollbackLost(t *testing.T, holders int, beforeRestore func(r *rollback, lost shardline.ID)) {
	r := newRollback(t)
	r.channels = r.channels[:1]
	restored := r.seats[:holders]
	channel, survivor, first := r.channels[0], r.seats[0], t.TempDir()
	r.post("kept", func(string) int { return keptPosts })
	r.snapshot(len(r.seats))
	r.post("lost", func(string) int { return lostPosts })
	lost := r.saved[channel][keptPosts+lostPosts-1]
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
	beforeRestore(r, lost)
	eachNode(restored, (*cluster.Node).Kill)
	eachNode(restored, (*cluster.Node).Wipe)
	eachNode(restored, func(n *cluster.Node) { must(os.CopyFS(n.Dir, os.DirFS(filepath.Join(first, n.Name)))) })
	eachNode(restored, (*cluster.Node).Launch)
	eachNode(restored, (*cluster.Node).AwaitAnswer)
	r.Operate("network", "force", "0", "--survivor", survivor.Name, "--empty", "--yes")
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
		t.Errorf("the reader was reset to %v, though the histories share only %d posts", resets, keptPosts)
	}
}
