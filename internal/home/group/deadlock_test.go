package group

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The snapshot must read a deletion's target, and its table cannot be mended before the snapshot has brought the cutoff.
func TestASnapshotAndAMendingThatNeedEachOtherEndInARefill(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	sick, text := c.nodes[2], []byte("the target")
	c.save("other", "expires", nil)
	target := c.save("club", "target", text)
	c.locate(sick, &wire.Query{Channel: "club"})
	c.stop(sick)
	c.start(sick) // Opening turns the write-ahead log into tables.
	c.awaitCleared(sick)
	c.stop(sick)
	// A flush writes its tables in the order of their keys, so the record's is the last with the text.
	var table string
	for _, name := range must(filepath.Glob(sick.dir + "/db/*.sst")) {
		if bytes.Contains(must(os.ReadFile(name)), text) {
			table = name
		}
	}
	data := must(os.ReadFile(table))
	data[bytes.Index(data, text)] ^= 1
	must(0, os.WriteFile(table, data, 0o600))

	// Retention is on just long enough to take the first two messages, and not the deletion.
	const retention = 3
	c.await("the messages to age", func() bool { return time.Since(target.Time()) > (retention+1)*time.Second })
	deletion := newSend("club", "deletion", target[:])
	if deletion.Content.Kind = wire.Kind_KIND_DELETION; c.send(deletion).Problem != nil {
		t.Fatal("the deletion failed")
	}
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = retention })
	c.await("a cutoff", func() bool {
		c.save("busy", rand.Text(), nil)
		return uint64(c.nodes[0].host.Load().seat(0).disk.Cutoff().All) > uint64(target.Stamp())
	})
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 0 })
	for _, n := range c.nodes[:2] {
		c.await("the sweep", func() bool { return c.locate(n, &wire.Query{Channel: "other"}).ExpiredThrough > 0 })
		seat := n.host.Load().seat(0)
		seat.forgetLog(seat.status().Applied)
	}
	c.start(sick)
	c.wantHistory("later", []chain.ID{c.save("later", "a", nil)}, sick)
	c.awaitCleared(sick)
}
