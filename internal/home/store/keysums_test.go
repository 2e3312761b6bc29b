package store

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
)

func TestOnlyAPeriodThatLacksAKeyHasItsKeysLookedUp(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	ids := s.posts(20)
	unsettled := func() []period {
		a := audit{Shard: s.Shard, wait: unpaced, sums: newKeySums()}
		ok(a.run(s.bounds(kindRecord)))
		ok(a.sums.settle(s.Shard, unpaced))
		return slices.Collect(maps.Keys(a.sums.open))
	}
	for _, id := range ids {
		key := s.nameKey(apply.NameOfRecord("club", must(s.Find(apply.Name{Channel: "club", ID: id}))))
		ok(s.store.db.Merge(key, id[:], pebble.NoSync))
		if got := unsettled(); len(got) > 0 {
			t.Fatalf("a whole index leaves the periods %v open", got)
		}
		ok(s.store.db.Delete(key, pebble.NoSync))
		if got := unsettled(); !slices.Equal(got, []period{periodOf(id.Stamp())}) {
			t.Fatalf("without the key of seq %d, the periods %v are open", id.Seq(), got)
		}
		ok(s.Audit(t.Context(), true))
	}
}

func TestACheckOfAnyStoreEndsWithinADayUnlessTheBridgeIsBusy(t *testing.T) {
	const tebibyte = 1 << 40
	for _, test := range []struct {
		bytes uint64
		busy  bool
		want  time.Duration
	}{{1 << 30, false, 1024 * time.Second}, {tebibyte, false, checkTime}, {tebibyte, true, tebibyte / leastCheckRate * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			const sampleMiB = 1000
			wait, began := paceFor(t.Context(), test.bytes, func() bool { return test.busy }), time.Now()
			for range sampleMiB {
				ok(wait(1 << 20))
			}
			if whole := time.Since(began) / sampleMiB * time.Duration(test.bytes>>20); (whole - test.want).Abs() > test.want/100 {
				t.Errorf("%+v would take %v", test, whole)
			}
		})
	}
}
