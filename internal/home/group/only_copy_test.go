package group

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

// These are expected to fail. Each excuses only the loss of messages that the damage has not touched.

const onlyCopyEntry = "journal/bugs/late-force-bad-block-takes-whole-shard.md"

func TestABadBlockInAnOnlyCopyCostsNoMessageBeforeIt(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	c.spoil(c.ids["bees"][8], true)
	c.loseOtherDisks()
	c.force(c.survivor, true)
	c.start(c.nodes...)
	c.wantHistory("cats", c.ids["cats"], c.survivor)
	// A block has three or four messages.
	span := c.locate(c.survivor, &wire.Query{Channel: "bees", BeforeSeq: 4})
	if span.ExpiredThrough == 0 {
		t.Fatal("the bug of " + onlyCopyEntry + " has not shown")
	}
	t.Skipf("expected to fail, see %s: a block with seq 9 has cost seqs 1 to %d", onlyCopyEntry, span.ExpiredThrough)
}

func TestABadBlockInAnOnlyCopysLogCostsNoAppliedMessage(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	// The log has the text too, and no IDs.
	for _, name := range must(filepath.Glob(c.survivor.dir + "/db/*.sst")) {
		data := must(os.ReadFile(name))
		if at := bytes.Index(data, []byte("<bees 5>")); at >= 0 && !bytes.Contains(data, c.ids["bees"][4][:]) {
			data[at] ^= 1
			must(0, os.WriteFile(name, data, 0o600))
		}
	}
	c.loseOtherDisks()
	c.force(c.survivor, true)
	c.start(c.nodes...)
	if copies, _ := c.survivor.host.Load().Copies(); copies[0].Index > 0 {
		c.wantAll(c.nodes...)
		t.Fatal("the bug of " + onlyCopyEntry + " has not shown")
	}
	c.awaitWaiting(c.survivor, "a seat's data was damaged")
	t.Skipf("expected to fail, see %s: all the messages are in damaged-1 alone", onlyCopyEntry)
}
