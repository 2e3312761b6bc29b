package group

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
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
	c.spoilBees(9)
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
	// The command that forces would give up on that.
	c.await("the epoch to begin", func() bool {
		status := c.survivor.host.Load().Status()[0]
		if status.Epoch == 2 && strings.HasPrefix(status.Waiting, replica.WaitingForOperator) {
			t.Fatalf("during the recovery the seat waits for %s", status.Waiting)
		}
		return status.Cleared
	})
	c.wantAll(c.nodes...)
	if id := c.save("bees", "5", textOf("bees", 5)); id != c.ids["bees"][4] {
		t.Errorf("a repeat got seq %d", id.Seq())
	}
}

func TestATableThatNobodyMendsIsCutOutAndMendedLater(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	// These make a second table around the first, and so a compaction of both.
	c.start(c.nodes...)
	for _, channel := range []string{"ants", "cats"} {
		c.ids[channel] = append(c.ids[channel], c.save(channel, "13", nil))
	}
	c.wantAll(c.nodes...)
	c.stop(c.nodes...)
	c.flip(c.ids["bees"][4], true)
	c.start(c.survivor)
	disk := c.survivor.host.Load().seat(0).store
	c.await("a compaction to fail", disk.HoldsUpCompactions)
	c.await("the table to be cut out", func() bool { return !disk.HoldsUpCompactions() })
	must(os.Stat(c.survivor.dir + "/damaged-1"))
	c.start(c.nodes[1:]...)
	c.await("the mending", func() bool { return len(must(disk.Rots())) == 0 })
	c.wantAll(c.nodes...)
	c.served.Store(true)
	c.await("the table's copy to go", func() bool { return !c.survivor.host.Load().folder.HoldsDamaged() })
}

func TestATableIsNotCutOutWhileTheSurvivorSalvagesIt(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	c.spoilBees(5)
	c.force(c.survivor, false)
	slow, hurry := context.WithCancel(t.Context())
	defer hurry()
	c.survivor.beforeEachDial(func(string) error { <-slow.Done(); return nil })
	c.start(c.nodes...)
	disk := c.survivor.host.Load().seat(0).store
	c.await("the damage to be found", func() bool { return len(must(disk.Rots())) > 0 })
	time.Sleep(cutAfter + mendRest)
	c.wantNothingSetAside(c.survivor)
	hurry()
	c.wantAll(c.nodes...)
}
