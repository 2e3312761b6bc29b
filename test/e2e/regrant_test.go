package e2e

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/test/e2e/cluster"
)

// keepGranting makes a peer's grant file a pipe, so that each read finds a new grant, by a clock that is so far ahead.
func keepGranting(t *testing.T, c *cluster.Cluster, peer *cluster.Node, ahead time.Duration) {
	device, file := statusOf(t, peer).Identity.String(), filepath.Join(c.Dir, "config", peer.Name+".grant")
	newPipe := func() {
		must(syscall.Mkfifo(file+".new", 0o600))
		must(os.Rename(file+".new", file))
	}
	newPipe()
	var backend sync.WaitGroup
	t.Cleanup(backend.Wait)
	backend.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			// This fails while nobody reads.
			if pipe, err := os.OpenFile(file, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
				newPipe()
				_, _ = pipe.WriteString(cluster.Must(withOneGrant(c, peer.Name, ahead).Grant(t.Context(), device)))
				_ = pipe.Close()
			}
		}
	})
}

func TestAnHTTPPeerLosesNothingToRevokeIfItsBackendGoesOnGranting(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 3})
	right, slow, fast := c.Peers[0], c.Peers[1], c.Peers[2]
	keepGranting(t, c, right, 0)
	// The slow clock could give the date of the first grant again, and that would rightly count as a no.
	keepGranting(t, c, slow, -2*time.Second)
	slow.Kill()
	slow.Start()
	// This peer reads its file only once it is revoked, so no bridge has seen the fast clock by then.
	keepGranting(t, c, fast, 4*time.Minute)
	ledger := cluster.NewLedger(t)
	subscribeAll(ledger, c.Peers, "club")
	for _, peer := range c.Peers {
		c.Operate("revoke", peer.Name)
		ledger.Post(peer, "club")
	}
	ledger.Check(c.Peers...)
}
