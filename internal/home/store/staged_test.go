package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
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
