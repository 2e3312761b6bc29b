package group

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// wantLostAround checks that a channel lacks only the block with a seq, and takes the lost records' IDs for its own.
func (c stalled) wantLostAround(channel string, seq uint64) {
	c.t.Helper()
	var lost []uint64
	for i, record := range c.history(c.survivor, channel) {
		if record.Lost() {
			lost, c.ids[channel][i] = append(lost, record.ID().Seq()), record.ID()
		}
	}
	if !slices.Contains(lost, seq) || len(lost) > 3 {
		c.t.Fatalf("a block of three messages with seq %d has cost %v", seq, lost)
	}
}

func TestABadBlockInAnOnlyCopyCostsNoMessageBeforeIt(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	c.spoil(c.ids["bees"][8], true)
	c.loseOtherDisks()
	c.force(c.survivor, true)
	c.start(c.nodes...)
	c.wantLostAround("bees", 9)
	c.wantAll(c.nodes...)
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
	c.force(c.survivor, false)
	c.start(c.nodes...)
	c.awaitWaiting(c.survivor, "a seat's data was damaged")
	c.force(c.survivor, true)
	c.wantAll(c.nodes...)
	if id := c.save("bees", "5", textOf("bees", 5)); id != c.ids["bees"][4] {
		t.Errorf("a repeat got seq %d", id.Seq())
	}
}
