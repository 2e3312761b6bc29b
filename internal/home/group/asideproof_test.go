package group

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// crowdedDisk has no room while the tables of damaged-1 take as much as they did at first.
type crowdedDisk struct {
	vfs.FS
	tableBytes int64
}

func tableBytesIn(dir string) (bytes int64) {
	for _, path := range must(filepath.Glob(dir + "/*.sst")) {
		if info, err := os.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func (d *crowdedDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if tableBytesIn(dir+"/damaged-1") >= d.tableBytes {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 400 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

// crowd wrecks a stopped node, whose disk then has no room beside the damaged data.
func (c *cluster) crowd(n *node) (tableBytes int64) {
	// Opening turns the write-ahead log into tables.
	c.start(n)
	c.stop(n)
	n.wreck()
	tableBytes = tableBytesIn(n.dir + "/db")
	n.fs = &crowdedDisk{FS: n.fs, tableBytes: tableBytes}
	return tableBytes
}

func TestDamagedDataMakesRoomForTheRefillOnceBothOtherHoldersVouch(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	victim, ids := c.nodes[2], c.settle("club")["club"]
	before := c.crowd(victim)
	c.start(victim, c.nodes[0])
	if time.Sleep(asideInterval); tableBytesIn(victim.dir+"/damaged-1") != before {
		t.Fatal("tables were deleted although a holder is away")
	}
	c.start(c.nodes[1])
	c.await("the room to be freed", func() bool { return !victim.host.Load().DiskLow() })
	c.awaitCleared(c.nodes...)
	c.wantHistory("club", ids, c.nodes...)
}

func TestDamagedDataStaysWholeIfARollbackHasLostSomeOfIt(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"ample", "short"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := startOnDisk(t, 3)
			victim, others, snapshots := c.nodes[2], c.nodes[:2], map[*node]fs.FS{}
			c.settle("club")
			for _, n := range others {
				dir := t.TempDir()
				must(0, os.CopyFS(dir, os.DirFS(n.dir)))
				snapshots[n] = os.DirFS(dir)
			}
			c.start(c.nodes...)
			c.settle("lost")
			for _, n := range others {
				must(0, os.RemoveAll(n.dir))
				must(0, os.CopyFS(n.dir, snapshots[n]))
			}
			before := c.crowd(victim)
			if disk == "ample" {
				victim.fs = vfs.Default
			}
			c.served.Store(true)
			c.start(c.nodes...)
			c.await("the folder to be noted as unique", func() bool {
				note, _ := os.ReadFile(victim.dir + "/damaged-1/epochs.1")
				if tableBytesIn(victim.dir+"/damaged-1") != before {
					t.Fatal("the only copy of a saved message was deleted")
				}
				return strings.Contains(string(note), "unique")
			})
		})
	}
}
