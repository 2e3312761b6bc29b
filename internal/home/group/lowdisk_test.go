package group

import (
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestLowDisksRefusePostsAndTakeDeletions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	flood := c.save("club", "flood", []byte("spam"))
	for _, n := range c.nodes {
		n.memory().TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 600 << 20})
	}
	c.await("posts to be refused", func() bool {
		return c.send(newSend("club", rand.Text(), nil)).Problem.GetCode() == wire.Code_CODE_DISK_FULL
	})
	c.delete(flood)
	c.erase("ada")
}
