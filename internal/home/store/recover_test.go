package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

func TestAForceRecoversAnOnlyCopyThatWasSetAside(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]struct {
		spoil func(*onlyCopy)
		costs int
	}{
		"the log":           {spoil: func(c *onlyCopy) { c.spoil(c.tableOf(kindLog), 100) }},
		"the heads":         {spoil: func(c *onlyCopy) { c.spoil(c.tableOf(kindChannel), 60) }},
		"the heads' footer": {spoil: func(c *onlyCopy) { c.spoil(c.tableOf(kindChannel), -20) }},
		"the progress":      {spoil: func(c *onlyCopy) { c.spoil(c.tableOf(kindProgress), 60) }},
		"the manifest":      {spoil: func(c *onlyCopy) { c.spoil("/data/db/MANIFEST-000001", 200) }},
		"its last record":   {spoil: func(c *onlyCopy) { c.spoil("/data/db/MANIFEST-000001", -10) }},
		"the write-ahead log": {costs: perBlock, spoil: func(c *onlyCopy) {
			c.spoil(c.newestFile(".log"), 40<<10)
		}},
	} {
		for _, flushed := range []bool{false, true} {
			if flushed && damage.costs > 0 {
				continue
			}
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				c := newOnlyCopy(t)
				for range 3 {
					c.post(3, "ants", "bees", "ants")
					ok(errors.Join(c.store.wipeLogs(), syncDir(c.files, "/data/db")))
				}
				if !flushed {
					c.post(4, "ants", "bees")
				}
				ok(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{c.logged("cats")}}}))
				c.crash()
				damage.spoil(c)
				if !c.restart() {
					t.Fatal("the damage went unnoticed")
				}
				c.force()
				if lost := c.lostOf(); len(lost) > damage.costs || must(c.Head("cats")).ID.Seq() != 1 {
					t.Errorf("it has cost %v, and the post that was only in the log has seq %d", lost, must(c.Head("cats")).ID.Seq())
				}
			})
		}
	}
}

func TestARecoveryServesNoTextThatAPurgeHasBlanked(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "club")
	logged := c.logged("club")
	ok(errors.Join(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{logged}}}), c.store.db.Flush()))
	c.crash()
	must(c.Apply(replica.Apply{Entries: []*raftpb.Entry{logged}}))
	before := must(c.Page("club", 0, 4))
	c.spoil(c.tableOf(kindProgress), -20)
	c.restart()
	ok(Deletions{c.Shard}.Add(apply.NewTombstone("club", before.Record(2), nil), apply.NewTombstone("club", before.Record(4), nil)))
	ok(c.store.AsidePurge().Run(t.Context(), network, func(uint32) expiry.Cutoff { return expiry.Cutoff{} }))
	c.force()
	after := must(c.Page("club", 0, must(c.Head("club")).ID.Seq()))
	if after.Len() != 6 || !after.Record(2).Erased() || !bytes.Equal(after.Record(3), before.Record(3)) || !after.Record(4).Erased() ||
		!slices.Equal(after.Deleted(), []chain.ID{before.Record(2).ID(), after.Record(4).ID()}) {
		t.Errorf("the channel has %d records, which delete %v, and the second is %.80q", after.Len(), after.Deleted(), after.Record(2))
	}
}

func TestNothingIsRecoveredIntoItsOwnEpoch(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(2, "club")
	ok(c.store.db.Flush())
	c.crash()
	c.spoil(c.tableOf(kindLog), 100)
	c.restart()
	if _, err := c.Recover(t.Context(), network); !errors.Is(err, ErrNoRemains) {
		t.Errorf("a recovery without a force gave %v", err)
	}
}

// A table that the database has taken in whole has no numbers in it.
func TestARecoveryFindsASpareThatHasJustBeenTakenBack(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "ants", "bees")
	must(c.WriteSpare(t.Context()))
	must(c.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 1}, Rebuild: &replica.Rebuild{}}))
	must(c.store.SettleSpare(c.number, 1))
	c.crash()
	c.spoil(c.tableOf(kindProgress), -20)
	if !c.restart() {
		t.Fatal("the damage went unnoticed")
	}
	if c.force(); must(c.Head("ants")).ID.Seq() != 3 || len(c.lostOf()) > 0 {
		t.Errorf("the channel ends at %d", must(c.Head("ants")).ID.Seq())
	}
}

// A follower's last entries are bound to be committed, and a leader's are not.
func TestARecoveryRemembersWhomTheSeatVotedFor(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(1, "club")
	ok(errors.Join(c.Write([]*replica.Write{{Hard: &savepb.Hard{Version: 1, Term: 1, Vote: 2}}}), c.store.db.Flush()))
	c.crash()
	c.spoil(c.tableOf(kindProgress), -20)
	c.restart()
	if c.force(); c.saved.Hard.Vote != 2 {
		t.Errorf("the recovered copy has %v", c.saved.Hard)
	}
}
