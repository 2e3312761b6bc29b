package group

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
)

func TestABadBlockWithTheLogsLastEntryIsSetAsideAtAStart(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	victim, ids := c.nodes[1], []chain.ID{c.save("club", "a", []byte("the last entry"))}
	c.wantHistory("club", ids, victim)
	c.stop(c.nodes...)
	c.start(victim) // Opening turns the write-ahead log into tables.
	c.stop(victim)
	// The log has the text too, and no IDs.
	for _, name := range must(filepath.Glob(victim.dir + "/db/*.sst")) {
		data := must(os.ReadFile(name))
		if at := bytes.Index(data, []byte("the last entry")); at >= 0 && !bytes.Contains(data, ids[0][:]) {
			data[at] ^= 1
			must(0, os.WriteFile(name, data, 0o600))
		}
	}
	c.start(c.nodes...)
	must(os.Stat(victim.dir + "/damaged-1"))
	c.wantHistory("club", ids, victim)
}
