package feed

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestFeedsLeaveASlowSeatForBothOthersAndReturnOnceItHasRested(t *testing.T) {
	n := newNetwork(24, 1, 70*time.Millisecond)
	seats := n.netmap.Shards[0].Seats
	for _, b := range n.nodes {
		b.join("club", 1)
	}
	fed := func(after time.Duration) (bySeat map[string]int) {
		n.run(after)
		bySeat = map[string]int{}
		for _, b := range n.nodes {
			bySeat[b.Source(0)]++
		}
		return bySeat
	}
	before := fed(10 * time.Second)
	n.verdict = &wire.Verdict{Bridge: seats[0], Finding: wire.Finding_FINDING_SLOW_DISK}
	relieved := fed(2 * time.Second)
	if relieved[seats[0]] > 0 || relieved[seats[1]] <= before[seats[1]] || relieved[seats[2]] <= before[seats[2]] {
		t.Fatalf("the feeds came from %v, and now from %v", before, relieved)
	}
	n.verdict = &wire.Verdict{Bridge: seats[0], Finding: wire.Finding_FINDING_RESTING}
	if resting := fed(time.Minute); resting[seats[0]] > 0 {
		t.Fatalf("while it rests, they come from %v", resting)
	}
	n.verdict = nil
	if after := fed(5 * time.Second); after[seats[0]] != before[seats[0]] {
		t.Errorf("the feeds came from %v, and in the end from %v", before, after)
	}
}

func TestASlowSeatStillFeedsWhereNoOtherAnswers(t *testing.T) {
	n := newNetwork(3, 1, 70*time.Millisecond)
	b := n.nodes["b0"]
	b.join("club", 1)
	n.verdict = &wire.Verdict{Bridge: b.name, Finding: wire.Finding_FINDING_SLOW}
	n.run(2 * time.Second)
	n.cut = func(from, to string) bool { return from != to }
	if n.run(3 * time.Second); b.Source(0) != b.name || len(b.Stale(b.time())) > 0 {
		t.Errorf("it is fed by %q, and %v are stale", b.Source(0), b.Stale(b.time()))
	}
}
