package group

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// garble overwrites a few bytes in each of the database's files that has part in its name.
func (n *node) garble(part string, at func(size int64) int64) {
	for _, name := range must(n.fs.List(n.dir + "/db")) {
		if strings.Contains(name, part) && !strings.HasPrefix(name, "marker") {
			file := must(n.fs.OpenReadWrite(n.dir+"/db/"+name, ""))
			must(file.WriteAt([]byte("garbage!"), at(must(file.Stat()).Size())))
			file.Close()
		}
	}
}

func TestADamagedSurvivorDoesNotBeginAnEmptyEpoch(t *testing.T) {
	t.Parallel()
	for part, at := range map[string]func(size int64) int64{
		".sst":     func(size int64) int64 { return size / 2 },
		"MANIFEST": func(int64) int64 { return 10 },
	} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			c := startOnDisk(t, 3)
			survivor, root := c.nodes[0], filepath.Dir(c.nodes[0].dir)
			ids := c.fill("club")
			c.wantHistory("club", ids, c.nodes...)
			// Opening turns the write-ahead log into tables.
			c.stop(survivor)
			c.start(survivor)
			c.awaitCleared(survivor)
			for _, n := range c.nodes[:2] {
				must(0, n.host.Load().Backup(t.Context(), filepath.Join(root, "restored-"+n.name)))
			}
			c.stop(c.nodes...)
			sound := filepath.Join(root, "restored-"+c.nodes[1].name)
			survivor.dir = filepath.Join(root, "restored-"+survivor.name)
			c.nodes[1].dir, c.nodes[2].dir = filepath.Join(root, "empty-1"), filepath.Join(root, "empty-2")
			survivor.garble(part, at)
			c.publish(func(m *netmap.Map) { m.Shards[0].Epoch, m.Shards[0].Survivor = 1, survivor.name })
			c.start(c.nodes...)
			c.await("the survivor to ask for a sound copy", func() bool {
				if slices.ContainsFunc(c.nodes[1:], func(n *node) bool { return n.host.Load().Status()[0].Cleared }) {
					t.Fatalf("the shard went on with %d of its %d messages", len(c.history(c.nodes[1], "club")), len(ids))
				}
				return strings.Contains(survivor.host.Load().Status()[0].Waiting, "damaged")
			})

			c.stop(survivor)
			survivor.dir = sound
			c.start(survivor)
			c.awaitCleared(c.nodes...)
			c.wantHistory("club", ids, c.nodes...)
		})
	}
}

func TestASeatThatHasYetToRefillIsNotBackedUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	ids, emptied := []chain.ID{c.save("club", "a", nil)}, c.nodes[2]
	c.stop(emptied)
	emptied.dir = "/new-disk"
	emptied.cut.Store(true)
	c.start(emptied)
	if err := emptied.host.Load().Backup(t.Context(), "/backup"); err == nil || !strings.Contains(err.Error(), "shard 0") {
		t.Fatalf("a backup that holds nothing: %v", err)
	}
	emptied.cut.Store(false)
	c.wantHistory("club", ids, emptied)
	if err := emptied.host.Load().Backup(t.Context(), "/backup"); err != nil {
		t.Error(err)
	}
}
