package group

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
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

// loseABridgeBesideAFullDisk leaves a sound seat, and one with 200 MiB free that is behind the log and has been offered a refill.
func loseABridgeBesideAFullDisk(t *testing.T) (c *cluster, sound, full *node, ids []chain.ID) {
	c = startCluster(t, 1)
	sound, full = c.nodes[1], c.nodes[2]
	full.cut.Store(true)
	ids = []chain.ID{c.save("club", "missed", nil)}
	full.setFree(200 << 20)
	c.await("the disk to be full", func() bool { return full.host.Load().Status()[0].DiskLow })
	c.wantHistory("club", ids, sound)
	seat := sound.host.Load().seat(0)
	applied := seat.status().Applied
	c.await("the log to be dropped", func() bool { return seat.forgetLog(applied) })
	c.stop(c.nodes[0])
	full.cut.Store(false)

	c.await("a refill to be tried", func() bool { return counted(sound.host.Load().metrics.snapshotBytes) > 0 })
	return c, sound, full, ids
}

func TestReadsOutliveABridgeBesideADiskThatIsTooFullToRefill(t *testing.T) {
	t.Parallel()
	c, sound, full, ids := loseABridgeBesideAFullDisk(t)
	c.await("a read", func() bool {
		spans, problem := sound.host.Load().Locate(t.Context(), 0, []*wire.Query{{Channel: "club"}})
		if problem == nil && spans[0].Through != ids[0].Seq() {
			t.Fatalf("the read found %v", spans[0])
		}
		return problem == nil
	})
	if full.rebuilt.Load() > 0 {
		t.Fatal("it was refilled from the last of its reserve")
	}
}

func TestAFullDiskBehindTheLogIsRefilledFromItsReserveOnceReadsNeedIt(t *testing.T) {
	t.Parallel()
	c, sound, full, ids := loseABridgeBesideAFullDisk(t)
	if time.Sleep(time.Second); full.rebuilt.Load() > 0 {
		t.Fatal("it was refilled from the last of its reserve")
	}
	full.setFree(400 << 20)
	c.wantHistory("club", ids, sound, full)
	if ack := c.send(newSend("club", "refused", nil)); ack.Problem.GetCode() != wire.Code_CODE_DISK_FULL {
		t.Fatalf("with one disk full and one bridge down: %v", ack)
	}
}
