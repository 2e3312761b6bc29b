package apply

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
)

func TestGapsAreBoundedAndKeepTheNewAndTheLong(t *testing.T) {
	var gaps Gaps
	var now chain.Stamp
	elect := func(lasts chain.Stamp) (inside chain.Stamp) {
		inside = now + 1
		gaps = gaps.With([]Step{{From: now, To: now, BeginsTerm: true}, {From: now, To: now, BeginsTerm: true}, {From: now, To: now + lasts}})
		now += lasts + 1
		return inside
	}
	long, oldShort := elect(1000), elect(2)
	for range 10 * maxGaps {
		elect(10)
	}
	newShort := elect(2)
	for range maxGaps/2 - 1 {
		elect(10)
	}
	if len(gaps) != maxGaps || !gaps.Cover(long, long) || !gaps.Cover(newShort, newShort) || gaps.Cover(oldShort, oldShort) || gaps.Cover(now, now) {
		t.Errorf("%d gaps: %v", len(gaps), gaps)
	}
}
