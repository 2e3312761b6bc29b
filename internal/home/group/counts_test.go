package group

import (
	"crypto/rand"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// forgetCounts leaves a stopped node's channel "club" without its tally, in a folder of some format, and damages its tables of some kinds.
func (n *node) forgetCounts(format byte, damagedKinds string) {
	const marksBytes = 96
	db := must(pebble.Open(n.dir+"/db", &pebble.Options{DisableAutomaticCompactions: true}))
	for key, change := range map[string]func([]byte) []byte{
		"!shardline":    func(label []byte) []byte { return append([]byte{format}, label[1:]...) },
		"c\x00\x00club": func(state []byte) []byte { return state[:marksBytes] },
	} {
		value, closer, err := db.Get([]byte(key))
		must(0, err)
		must(0, db.Set([]byte(key), change(value), pebble.Sync))
		must(0, closer.Close())
	}
	tables := slices.Concat(must(db.SSTables())...)
	must(0, db.Close())
	for _, table := range tables {
		if strings.Contains(damagedKinds, string(table.Smallest.UserKey[:1])) {
			path := n.dir + "/db/" + table.BackingSSTNum.String() + ".sst"
			data := must(os.ReadFile(path))
			data[0] ^= 1
			must(0, os.WriteFile(path, data, 0o600))
		}
	}
}

// twoPostsAndADeletion returns the ID of the post that is left, and leaves the nodes stopped with all of it in tables.
func (c *cluster) twoPostsAndADeletion() chain.ID {
	ids := []chain.ID{c.save("club", "a", nil), c.save("club", "b", nil)}
	ids = append(ids, c.delete(ids[0]))
	c.wantHistory("club", ids, c.nodes...)
	c.stop(c.nodes...)
	c.start(c.nodes...)
	c.wantHistory("club", ids, c.nodes...)
	c.stop(c.nodes...)
	return ids[1]
}

func TestSeatsCountAlikeThoughTheUpgradeMetDamage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		format byte
		kinds  string
		seats  int
	}{
		"records and tombstones": {6, "mj", 1},
		"the same on two seats":  {6, "mj", 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startOnDisk(t, 3)
			left := c.twoPostsAndADeletion()
			for _, n := range c.nodes[:test.seats] {
				n.forgetCounts(test.format, test.kinds)
			}
			c.start(c.nodes...)
			for _, n := range c.nodes {
				c.awaitCleared(n)
				if got, problem := n.host.Load().Summary("club", 0, false); got.Posts != 2 {
					t.Fatalf("%s counts %d posts: %v", n.name, got.Posts, problem)
				}
			}
			for _, n := range c.nodes {
				c.await("the preview", func() bool {
					got, _ := n.host.Load().Summary("club", 0, true)
					return chain.IDFromBytes(got.Preview.GetId()) == left
				})
				c.wantNothingSetAside(n)
			}
		})
	}
}

func TestACountThatAnEarlierUpgradeGotWrongIsMended(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	c.twoPostsAndADeletion()
	c.nodes[0].forgetCounts(7, "")
	c.start(c.nodes...)
	c.save("club", "c", nil)
	for _, n := range c.nodes {
		c.await(n.name+" to count three posts", func() bool {
			signal(n.host.Load().seat(0).asked)
			got, _ := n.host.Load().Summary("club", 0, false)
			return got.ID.Seq() == 4 && got.Posts == 3
		})
	}
}

func TestACountIsMendedWhileTheCutoffMoves(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 3600 })
	c.twoPostsAndADeletion()
	wrong := c.nodes[0]
	wrong.forgetCounts(7, "")
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	s := wrong.host.Load().seat(0)
	question := &savepb.Mend{HeadsAt: s.committed.Load()}
	var theirs toldHeads
	c.await("the shard to be upgraded", func() bool {
		theirs = must(s.askForHeads(s.others()[0], question))
		return theirs.asOf.Level > 0
	})
	c.await("the cutoff to move", func() bool {
		c.save("other", rand.Text(), nil)
		return s.disk.Cutoff() > theirs.asOf.Cutoff
	})
	_, err := s.comparePage(new(apply.Difference), question, theirs)
	if got, _ := wrong.host.Load().Summary("club", 0, false); err != nil || got.Posts != 2 {
		t.Errorf("the seat counts %d posts: %v", got.Posts, err)
	}
}
