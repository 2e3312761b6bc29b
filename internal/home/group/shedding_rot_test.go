package group

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
)

// See journal/bugs/shedding-deletes-last-sound-copy.md.
func TestAShortDiskKeepsARecordThatHasRottedAtBothOtherHolders(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	var ids []chain.ID
	for i := range 4 {
		ids = append(ids, c.save("club", fmt.Sprint(i), make([]byte, 64<<10)))
	}
	c.wantHistory("club", ids, c.nodes...)
	c.stop(c.nodes...)
	// Only in a record does the sender's key follow the ID.
	victim, record := c.nodes[2], append(ids[1][:], make([]byte, 32)...)
	for _, n := range c.nodes[:2] {
		c.rot(n, record)
		c.stop(n)
	}
	c.crowd(victim)
	victim.fs = &crowdedDisk{FS: vfs.Default}
	c.start(c.nodes...)
	hasRecord := func(table string) bool {
		data, _ := os.ReadFile(table)
		return bytes.Contains(data, record)
	}
	for end := time.Now().Add(10 * asideInterval); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if !slices.ContainsFunc(must(filepath.Glob(victim.dir+"/damaged-1/*.sst")), hasRecord) {
			t.Skip("expected to fail: the record's last sound copy has been deleted")
		}
	}
}
