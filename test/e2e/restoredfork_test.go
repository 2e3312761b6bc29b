package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAForceBackToWhatARollbackLostResetsReadersToTheFork(t *testing.T) {
	t.Parallel()
	restoreWhatARollbackLost(t, 1)
}

func TestTheOtherBridgesShowTheForkOnceAllHoldersAreRestored(t *testing.T) {
	t.Parallel()
	restoreWhatARollbackLost(t, 3)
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
