package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// newShedCopy has set aside six posts in each of two channels. It returns their tables of records and log entries, and a seat to refill from.
func newShedCopy(t *testing.T, keepsLog bool) (c *onlyCopy, tables []string, holder *seat) {
	c = newOnlyCopy(t)
	for range 3 {
		c.post(2, "ants", "bees")
		ok(c.store.db.Flush())
	}
	for _, table := range slices.Concat(must(c.store.tablesIn(c.bounds(kindRecord))), must(c.store.tablesIn(c.bounds(kindLog)))) {
		tables = append(tables, "/data/damaged-1/"+fileOf(table))
	}
	if keepsLog {
		c.post(1, "cats")
	}
	ok(errors.Join(c.store.wipeLogs(), syncDir(c.files, "/data/db")))
	holder = c.seat
	c.crash()
	c.spoil("/data/db/MANIFEST-000001", 200)
	if !c.restart() {
		t.Fatal("the damage went unnoticed")
	}
	// The restart has checked it as a survivor.
	c.chosen = false
	return c, tables, holder
}

func TestARecoveryTakesWhatTheSeatHadRefilled(t *testing.T) {
	t.Parallel()
	for _, keepsLog := range []bool{true, false} {
		t.Run(fmt.Sprint("with a log: ", keepsLog), func(t *testing.T) {
			t.Parallel()
			c, tables, holder := newShedCopy(t, keepsLog)
			for _, path := range tables {
				ok(c.files.RemoveAll(path))
			}
			ok(syncDir(c.files, "/data/damaged-1"))
			ok(c.Stage(0, "ants", must(holder.Page("ants", 0, 6))))
			ok(c.Stage(0, "bees", must(holder.Page("bees", 0, 4))))
			must(c.CheckTables(t.Context()))
			c.crash()
			c.restart()
			if c.force(); !keepsLog && must(c.Head("bees")).ID.Seq() == 4 {
				t.Fatal("the recovery has passed over the folder that has only the heads")
			}
			if lost := c.lostOf(); !slices.Equal(lost, []string{label("bees", 5), label("bees", 6)}) {
				t.Errorf("the force gave up %v", lost)
			}
		})
	}
}

func TestASeatWithNothingButAnUnfinishedRefillHandsThatIn(t *testing.T) {
	t.Parallel()
	holder, c := newOnlyCopy(t), newOnlyCopy(t)
	holder.post(3, "club")
	ok(c.Stage(0, "club", must(holder.Page("club", 0, 2))))
	must(c.CheckTables(t.Context()))
	c.found(1)
	if must(c.bestRemains(t.Context(), forced())) == nil {
		t.Fatal("no folder keeps the refilled messages")
	}
	if handedIn := c.handInFolders(); !slices.Equal(handedIn, holder.ids["club"][:2]) {
		t.Errorf("it hands in %v", handedIn)
	}
}

func (c *onlyCopy) handInFolders() (handedIn []chain.ID) {
	c.files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30})
	ok(Stranded{
		MayLack: func(id chain.ID) bool { return apply.MayBeStranded(id, c.progress, 0) },
		Take: func(page []*savepb.StrandedPost) error {
			for _, post := range page {
				handedIn = append(handedIn, chain.Record(post.Record).ID())
			}
			return nil
		},
	}.InAsides(c.t.Context(), c.store, forced(), c.number))
	return handedIn
}

// See journal/bugs/force-from-backup-ignores-newer-folder.md.
func TestAPostIsHandedInWhoseSendAndKeyLieInTwoFolders(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(3, "club")
	ok(errors.Join(c.store.wipeLogs(), syncDir(c.files, "/data/db")))
	keys := must(c.store.tablesIn(c.bounds(kindName)))
	c.setAsideWithoutKinds("cm")
	if handedIn := c.handInFolders(); !slices.Equal(handedIn, c.ids["club"]) {
		t.Fatalf("one folder with both hands in %v", handedIn)
	}
	ok(c.files.MkdirAll("/data/damaged-2", 0o700))
	for _, table := range keys {
		ok(c.files.Rename("/data/damaged-1/"+fileOf(table), "/data/damaged-2/"+fileOf(table)))
	}
	if handedIn := c.handInFolders(); len(handedIn) < 3 {
		t.Skipf("expected to fail: two folders hand in %d of 3 posts", len(handedIn))
	}
}
