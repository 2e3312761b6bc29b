package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAScrubNoticesAMissingTable(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	ok(p.files.Remove(p.table(kindRecord, "club")))
	if err := p.store.Scrub(t.Context()); !errors.Is(err, ErrDamaged) || len(p.store.Damage()) == 0 {
		t.Errorf("it gave %v, and %d reports of damage", err, len(p.store.Damage()))
	}
}

func TestAScrubPassesOverATableThatHasBeenReplaced(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	path := p.table(kindRecord, "ants", "cats")
	p.table(kindRecord, "bees")
	before := must(p.store.listTables())
	p.store.events.compactions.allow()
	lower, upper := p.bounds(kindRecord)
	ok(p.store.rewrite(t.Context(), lower, upper))
	await(t, "the table to go", func() bool { return readFile(p.files, path) == nil })
	for _, table := range before {
		if err := p.store.scrubTable(table, unpaced); err != nil {
			t.Error(err)
		}
	}
}

func TestAScrubGoesOnPastTablesThatDoNotOpen(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	refusals := map[string]error{p.table(kindRecord, "ants"): syscall.EACCES, p.table(kindRecord, "bees"): syscall.EIO}
	// Only the scrub meets the faults.
	faulty := &Store{folder: p.store.folder, db: p.store.db, events: p.store.events, tables: p.store.tables}
	faulty.disk = &sharedDisk{events: p.store.events, FS: errorfs.Wrap(p.files, errorfs.InjectorFunc(func(op errorfs.Op) error { return refusals[op.Path] }))}
	if err := faulty.Scrub(t.Context()); !errors.Is(err, syscall.EACCES) || len(must(p.Rots())) != 1 {
		t.Errorf("it gave %v, and found %d damaged tables", err, len(must(p.Rots())))
	}
}

func TestAMendingBringsBackNoRecordThatHasBeenSwept(t *testing.T) {
	t.Parallel()
	c, helper := newOnlyCopy(t), newOnlyCopy(t)
	old := c.posts(2)[0]
	helper.posts(2)
	for _, s := range []*onlyCopy{c, helper} {
		s.commit(slowEntry(3, "club", old.Stamp()+1))
	}
	must(c.Sweep(""))
	lower, upper := c.bounds(kindRecord)
	ok(c.Mend(t.Context(), Rot{c.number, lower, upper}, (&pair{helper: helper.seat}).fetch))
	if must(c.store.get(c.store.db, c.keyOf("club", old))) != nil || must(c.Page("club", 1, 3)).Len() != 2 {
		t.Error("the expired record is back, or a later one has gone")
	}
}
