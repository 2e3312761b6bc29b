package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
)

func clearingOf(entry int, epoch uint32, seq uint64) apply.Tombstone {
	return apply.NewClearing(clubLog, keyed.Slot{Owner: fmt.Sprint(entry)}, chain.NewID(stampOf(seq), 7, epoch, seq))
}

func TestABatchKeepsOnlyAnEntrysLatestClearing(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	for batch := range uint64(3) {
		var all []apply.Tombstone
		for i := range uint64(100) {
			all = append(all, clearingOf(0, 0, 100*batch+i+1))
		}
		ok(Deletions{s.Shard}.Add(all...))
		kept := must(s.Tombstones(all[0].Name()))
		if len(kept) != 1 || kept[0].Stamp() != all[99].Stamp() || s.count(kindByPlace) != int(batch)+1 {
			t.Fatalf("after batch %d it keeps %d in %d places", batch, len(kept), s.count(kindByPlace))
		}
	}
}

func TestClearingsThatDoNotReachEachOtherBothStayAndRepeatsChangeNothing(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	set, lost, forced := Deletions{s.Shard}, clearingOf(0, 0, 9), clearingOf(0, 1, 5)
	for range 2 {
		ok(set.Add(lost, forced, clearingOf(0, 0, 8), clearingOf(0, 1, 4)))
	}
	if s.count(kindTombstone) != 2 || s.count(kindByPlace) != 2 {
		t.Errorf("it keeps %d in %d places", s.count(kindTombstone), s.count(kindByPlace))
	}
	if ok(set.Add(clearingOf(0, 1, 10))); s.count(kindTombstone) != 1 {
		t.Errorf("it keeps %d after one that reaches both", s.count(kindTombstone))
	}
}

func TestPlacesGrowWithTheEntriesAndAnOldCursorMissesNothing(t *testing.T) {
	const entries, rounds, untouched = 1000, 20, 3 * milestoneEvery
	s := open(t, vfs.NewMem(), "/data")
	set, seq := Deletions{s.Shard}, uint64(0)
	clearEach := func(from, to int) {
		var all []apply.Tombstone
		for entry := from; entry < to; entry++ {
			seq++
			all = append(all, clearingOf(entry, 0, seq))
		}
		ok(set.Add(all...))
	}
	clearEach(entries, entries+untouched)
	clearEach(0, entries)
	_, cursor := s.deletedAfter(Place{})
	for range rounds {
		clearEach(0, entries)
	}
	if places := s.count(kindByPlace); places > (entries+untouched)*3/2 {
		t.Errorf("%d entries have %d places", entries+untouched, places)
	}
	if must(s.store.get(s.store.db, s.setKey(kindByPlace, cursor[:]))) != nil {
		t.Fatal("the cursor's place is still there")
	}
	latest, others := 0, 0
	ok(set.eachAfter(&cursor, func(t apply.Tombstone) {
		if t.Message.ID().Seq() > seq-entries {
			latest++
		} else {
			others++
		}
	}))
	if latest != entries || others > 0 {
		t.Errorf("the cursor meets %d of the latest, and %d from before its milestone", latest, others)
	}
}
