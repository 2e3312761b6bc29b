package store

import (
	"errors"
	"testing"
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
