package group

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func (c stalled) on(n *node) stalled { return stalled{c.cluster, n, c.ids} }

// spoilBees damages the blocks of some messages at their start, since each read that fails has Pebble search from there for the bit.
func (c stalled) spoilBees(seqs ...int) {
	const perBlock = 3
	c.dropLog()
	for _, seq := range seqs {
		c.flip(c.ids["bees"][(seq-1)/perBlock*perBlock], true)
	}
}

func (c stalled) setAside() { must(0, os.Rename(c.survivor.dir+"/db", c.survivor.dir+"/damaged-1")) }

// setAsideWithoutLog deletes the files that still have dropped entries, from which a recovery could make the records again.
func (c stalled) setAsideWithoutLog() {
	c.setAside()
	for _, name := range must(filepath.Glob(c.survivor.dir + "/damaged-1/0*")) {
		data := must(os.ReadFile(name))
		ofRecords := filepath.Ext(name) == ".sst" && bytes.Contains(data, c.ids["bees"][4][:])
		if bytes.Contains(data, []byte("<bees 5>")) && !ofRecords {
			must(0, os.Remove(name))
		}
	}
}

func TestAForceGivesUpNothingThatADamagedSeatCanRead(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(survivor, lender stalled){
		"beside its bad block":      func(_, lender stalled) { lender.spoilBees(8) },
		"between its bad blocks":    func(_, lender stalled) { lender.spoilBees(2, 8) },
		"in its damaged data":       func(_, lender stalled) { lender.setAside() },
		"when both have gone aside": func(survivor, lender stalled) { survivor.setAsideWithoutLog(); lender.spoilBees(8); lender.setAside() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStalled(t)
			c.spoilBees(5)
			damage(c, c.on(c.nodes[1]))
			c.nodes[2].dir += "-new"
			c.force(c.survivor, true)
			c.start(c.nodes...)
			for _, record := range c.history(c.survivor, "bees") {
				if record.Lost() {
					t.Fatalf("seq %d was given up", record.ID().Seq())
				}
			}
			c.wantAll(c.survivor)
		})
	}
}

// No hash that the survivor has leads to these messages.
func TestAForceKeepsWhatASeatHasBetweenTwoPartsThatAllHaveLost(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	c.spoilBees(2, 5, 8)
	c.on(c.nodes[1]).spoilBees(2, 8)
	c.nodes[2].dir += "-new"
	c.force(c.survivor, true)
	c.start(c.nodes...)
	for _, n := range c.nodes {
		if got := c.history(n, "bees"); !got[1].Lost() || got[4].Lost() || got[4].ID() != c.ids["bees"][4] || !got[7].Lost() {
			t.Errorf("at %s, seqs 2, 5 and 8 are lost: %v, %v, %v", n.name, got[1].Lost(), got[4].Lost(), got[7].Lost())
		}
	}
}

func TestAForceGivesUpNothingThatAnotherSeatsLogHas(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	c.spoilBees(5)
	c.on(c.nodes[1]).flip(c.ids["bees"][3], true)
	c.nodes[2].dir += "-new"
	c.force(c.survivor, false)
	c.start(c.nodes...)
	c.wantAll(c.nodes...)
}
