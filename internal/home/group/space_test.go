package group

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// smallDisk is low once the database's tables take more than room.
type smallDisk struct {
	vfs.FS
	room int64
}

func (d *smallDisk) tableBytes(dir string) (bytes int64) {
	names, _ := d.List(dir + "/db")
	for _, name := range names {
		if info, err := d.Stat(dir + "/db/" + name); err == nil && strings.HasSuffix(name, ".sst") {
			bytes += info.Size()
		}
	}
	return bytes
}

func (d *smallDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: uint64(1<<30 + d.room - d.tableBytes(dir))}, nil
}

// While sends are refused, nothing else makes Pebble carry deletions out.
func TestRetentionFreesDisksThatAreTooFullForSends(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	c.wantHistory("club", c.fill("club"), c.nodes...)
	// Opening turns the write-ahead log into tables.
	c.stop(c.nodes...)
	c.start(c.nodes...)
	c.stop(c.nodes...)
	for _, n := range c.nodes {
		disk := &smallDisk{FS: n.fs}
		disk.room = disk.tableBytes(n.dir) - replica.MostKeepBytes
		n.fs = disk
	}
	c.start(c.nodes...)
	if ack := c.send(newSend("club", "refused", nil)); ack.Problem.GetCode() != wire.Code_CODE_DISK_FULL {
		t.Fatalf("with every disk low: %v", ack)
	}
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
	c.await("a send to be saved again", func() bool {
		return c.send(newSend("club", fmt.Sprint(time.Now().UnixNano()), nil)).Problem == nil
	})
}
