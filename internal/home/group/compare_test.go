package group

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// lose deletes keys from a stopped node's database, in a way that leaves no other trace.
func (n *node) lose(lost func(key []byte) bool) {
	db := must(pebble.Open(n.dir+"/db", &pebble.Options{}))
	keys := must(db.NewIter(nil))
	for more := keys.First(); more; more = keys.Next() {
		if lost(keys.Key()) {
			must(0, db.Delete(keys.Key(), pebble.NoSync))
		}
	}
	must(0, keys.Close())
	must(0, db.Close())
}

// spoil makes a stopped node's folder one of format 2 that has lost some channels.
func (n *node) spoil(channels ...string) {
	n.lose(func(key []byte) bool {
		named := slices.ContainsFunc(channels, func(name string) bool { return bytes.Contains(key, []byte(name)) })
		return key[0] == 'b' || named && strings.Contains("cim", string(key[:1]))
	})
	db := must(pebble.Open(n.dir+"/db", &pebble.Options{}))
	label, closer, err := db.Get([]byte("!shardline"))
	must(0, err)
	must(0, db.Set([]byte("!shardline"), append([]byte{2}, label[1:]...), pebble.Sync))
	must(0, closer.Close())
	must(0, db.Close())
}

// settle saves a message in each channel, and stops the nodes once all have applied them.
func (c *cluster) settle(channels ...string) map[string][]chain.ID {
	ids := map[string][]chain.ID{}
	for i, name := range channels {
		ids[name] = append(ids[name], c.save(name, fmt.Sprint(i), nil))
	}
	for name := range ids {
		c.wantHistory(name, ids[name], c.nodes...)
	}
	c.stop(c.nodes...)
	return ids
}

func (n *node) hasSetAside() bool { return len(must(filepath.Glob(n.dir+"/damaged-*"))) > 0 }

// awaitOperator fails if one of the nodes answers first.
func (c *cluster) awaitOperator(nodes ...*node) {
	c.t.Helper()
	c.await("the seats to ask for an operator", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool {
			status := n.host.Load().Status()[0]
			if status.Cleared {
				c.t.Fatalf("%s answers", n.name)
			}
			return !strings.Contains(status.Waiting, "that this seat lacks")
		})
	})
}

func TestThreeSoundSeatsThatAreUpgradedTogetherAgree(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	ids := c.settle("quiet", "club")
	for _, n := range c.nodes {
		n.spoil()
	}
	c.start(c.nodes...)
	c.wantHistory("quiet", append(ids["quiet"], c.save("quiet", "next", nil)), c.nodes...)
	for _, n := range c.nodes {
		c.wantNothingSetAside(n)
	}
}

func TestAnUpgradedSeatThatLacksAChannelRefillsBeforeItAnswers(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	ids := c.settle("quiet", "quiet", "club")
	c.nodes[0].spoil("quiet")
	c.start(c.nodes...)
	c.wantHistory("quiet", ids["quiet"], c.nodes...)
	if id := c.save("quiet", "next", nil); id.Seq() != 3 || !c.nodes[0].hasSetAside() {
		t.Errorf("the channel went on at seq %d, or the old data is gone", id.Seq())
	}
}

func TestTwoSpoiledSeatsDoNotOutvoteTheSoundOne(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	ids, sound := c.settle("quiet", "quiet", "club")["quiet"], c.nodes[2]
	c.nodes[0].spoil("quiet")
	c.nodes[1].spoil("quiet")
	sound.spoil()
	c.start(c.nodes...)
	c.awaitOperator(c.nodes[:2]...)
	ids = append(ids, c.save("quiet", "next", nil))
	c.wantHistory("quiet", ids, sound)

	c.stop(c.nodes[0])
	c.start(c.nodes[0])
	c.awaitOperator(c.nodes[:2]...)
	c.publish(func(m *netmap.Map) { m.Shards[0].Epoch, m.Shards[0].Survivor = 1, sound.name })
	c.awaitCleared(c.nodes...)
	c.wantHistory("quiet", ids, c.nodes...)
	for _, n := range c.nodes {
		c.wantNothingSetAside(n)
	}
}

func TestSeatsThatEachLackSomethingKeepEveryCopy(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	channels := []string{"ants", "bees", "cats"}
	ids := c.settle(channels...)
	for i, n := range c.nodes {
		n.spoil(channels[i])
	}
	c.start(c.nodes...)
	c.awaitOperator(c.nodes...)
	if ack := attempt(c.awaitLeader().host.Load(), newSend("ants", "next", nil)); ack.Problem.GetCode() != wire.Code_CODE_UNAVAILABLE {
		t.Errorf("a leader in doubt answered %v", ack)
	}
	for _, n := range c.nodes {
		c.wantNothingSetAside(n)
	}
	c.publish(func(m *netmap.Map) { m.Shards[0].Epoch, m.Shards[0].Survivor = 1, c.nodes[0].name })
	c.awaitCleared(c.nodes...)
	c.wantHistory("bees", ids["bees"], c.nodes...)
}

// No known fault does this to the present format, so the seat leads until it next compares.
func TestASoundSeatKeepsItsDataFromAWrongLeadersSnapshot(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	ids, wrong, away := c.settle("quiet", "quiet", "club")["quiet"], c.nodes[0], c.nodes[2]
	wrong.lose(func(key []byte) bool { return key[0] != 'l' && bytes.Contains(key, []byte("quiet")) })
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	c.stop(away)
	for i := range 5 {
		c.save("quiet", fmt.Sprint("later", i), nil)
	}
	c.fill("photos")
	c.start(away)
	c.await("the wrong seat to set its data aside", wrong.hasSetAside)
	c.awaitCleared(c.nodes...)
	for _, n := range c.nodes {
		if records := c.history(n, "quiet"); len(records) != 7 || records[0].ID() != ids[0] || records[1].ID() != ids[1] {
			t.Errorf("%s has %d messages, or not the first two", n.name, len(records))
		}
	}
	c.wantNothingSetAside(c.nodes[1])
	c.wantNothingSetAside(away)
}

func TestALeaderThatHasLostSendKeysSpoilsNoOtherSeat(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	ids, wrong := c.settle("club")["club"], c.nodes[0]
	wrong.lose(func(key []byte) bool { return key[0] == 'k' })
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	c.lead(wrong)
	c.save("club", "0", nil)
	// The sound seats may have compared just before, and would not again for an hour.
	c.await("the wrong seat to set its data aside", func() bool {
		signal(c.nodes[1].host.Load().seat(0).asked)
		return wrong.hasSetAside()
	})
	c.wantHistory("club", ids, c.nodes...)
	c.wantNothingSetAside(c.nodes[1])
	c.wantNothingSetAside(c.nodes[2])
}

// lead drains the other nodes for good.
func (c *cluster) lead(n *node) {
	for _, other := range c.followers(n) {
		h := other.host.Load()
		h.eachSeat(func(s *seat) { s.core.Drain() })
	}
	c.await(n.name+" to lead", func() bool { return c.leader(0) == n })
}

// The store's tests harm every file in more ways, and in pairs.
func TestASeatLeadsRightlyAfterHarmToAnyKindOfFile(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.log", "*.sst", "MANIFEST-*", "marker.manifest.*"} {
		for how, harm := range map[string]func(path string, data []byte) error{
			"deleted": func(path string, _ []byte) error { return os.Remove(path) },
			"cut":     func(path string, data []byte) error { return os.Truncate(path, int64(len(data)/2)) },
			"emptied": func(path string, _ []byte) error { return os.Truncate(path, 0) },
		} {
			t.Run(pattern+"/"+how, func(t *testing.T) {
				t.Parallel()
				c := startOnDisk(t, 3)
				victim, old := c.nodes[0], c.settle("old")["old"]
				c.start(c.nodes...)
				quiet := []chain.ID{c.save("quiet", "a", nil)}
				c.wantHistory("quiet", quiet, victim)
				for i := range 4 {
					c.save("photos", fmt.Sprint(i), make([]byte, chain.MaxPayloadBytes))
				}
				// The purge that a deletion brings would also drop the log, but it flushes.
				c.locate(victim, &wire.Query{Channel: "photos"})
				seat := victim.host.Load().seat(0)
				seat.forgetLog(seat.status().Applied)
				c.stop(victim)
				path := must(filepath.Glob(victim.dir + "/db/" + pattern))[0]
				must(0, harm(path, must(os.ReadFile(path))))
				c.start(victim)
				c.lead(victim)
				c.wantHistory("quiet", append(quiet, c.save("quiet", "b", nil)), c.nodes...)
				c.wantHistory("old", old, c.nodes...)
				if id := c.save("old", "0", nil); id != old[0] {
					t.Errorf("a repeat got %v", id)
				}
			})
		}
	}
}
