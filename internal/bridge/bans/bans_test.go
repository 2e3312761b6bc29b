package bans

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardline/shardline/internal/proto/wire"
)

func size(s *Set) int { return len(s.Lacking(new(Set).Buckets())) }

func fetch(to, from *Set) (queries int) {
	for answer := (*wire.BanAnswer)(nil); !answer.GetWhole(); queries++ {
		answer = from.Answer(to.Query(answer))
		to.Add(answer.Bans, 0)
	}
	return queries
}

func TestTwoSetsAgreeOnceEachHasFetchedFromTheOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sets [2]Set
		total := 0
		for i := range sets {
			first, count := rapid.IntRange(0, 2000).Draw(t, "first"), rapid.IntRange(0, 3000).Draw(t, "count")
			for user := first; user < first+count; user++ {
				sets[i].Add([]*wire.Ban{{User: fmt.Sprint(user), ThroughMs: 5, TakenMs: int64(i)}}, 0)
			}
		}
		for user := range 5000 {
			total += min(len(sets[0].Of(fmt.Sprint(user)))+len(sets[1].Of(fmt.Sprint(user))), 1)
		}
		fetch(&sets[0], &sets[1])
		if fetch(&sets[1], &sets[0]); size(&sets[0]) != total || size(&sets[1]) != total || fetch(&sets[0], &sets[1]) != 1 {
			t.Fatalf("they hold %d and %d of %d", size(&sets[0]), size(&sets[1]), total)
		}
	})
}

func TestEachBanEndsAtTheFirstSweepFromItsEnd(t *testing.T) {
	const count = 4 * buckets
	var set Set
	for i := range int64(count) {
		set.Add([]*wire.Ban{{User: fmt.Sprint(i), UntilMs: 1 + i}}, 0)
	}
	for i := range int64(count) {
		if set.Sweep(1 + i); set.Of(fmt.Sprint(i)) != nil || len(set.Lacking(make([]uint64, buckets))) != int(count-1-i) {
			t.Fatalf("at %d ms, %d bans hold", 1+i, len(set.Lacking(make([]uint64, buckets))))
		}
	}
}

func TestABanEndsWithItsGrantsAndDoesNotComeBack(t *testing.T) {
	var set, lasting Set
	bans := []*wire.Ban{{User: "ada", ThroughMs: 1}, {User: "ada", Channel: "club", UntilMs: 2000}, {User: "bob", UntilMs: 2000}}
	set.Add(bans, 0)
	lasting.Add(bans[:1], 0)
	for second := range int64(buckets + 2) {
		set.Sweep(second * 1000)
	}
	if len(set.Add(bans, 2000)) != 0 || len(set.Of("ada")) != 1 || set.Of("bob") != nil || set.Digest() != lasting.Digest() {
		t.Errorf("it holds %d", size(&set))
	}
}
