package group

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
)

func TestOnlySendsThatOverlapAreGathered(t *testing.T) {
	var c cadence
	for i, step := range []struct {
		sends           int
		behind, gathers bool
	}{{1, false, false}, {1, false, false}, {0, true, false}, {1, true, true}, {2, false, true}, {1, false, true}, {1, false, false}} {
		now := time.Duration(i) * time.Second
		c.took(now, time.UnixMilli(int64(i)), step.sends, step.behind)
		if c.gathers(now) != step.gathers || c.gathers(now+gatherTime) {
			t.Errorf("step %d: the next sends wait for %v", i, c.dueAt-now)
		}
	}
}

func TestWordOfACommitRidesOnTheNextEntryOrLeavesWhenThatWasDue(t *testing.T) {
	message := func(to byte, appends replica.Appends) replica.Message {
		return replica.Message{To: identity.Key{to}, Appends: appends}
	}
	first, second, heartbeat, entry := message(1, replica.OnlyCommit), message(2, replica.OnlyCommit), message(1, replica.NoAppend), message(1, replica.SomeEntries)
	c := cadence{dueAt: gatherTime}
	for i, step := range []struct {
		now     time.Duration
		in, out []replica.Message
	}{
		{0, []replica.Message{first, second, second, heartbeat}, []replica.Message{heartbeat}},
		{gatherTime, []replica.Message{entry}, []replica.Message{entry, second}},
		{gatherTime, []replica.Message{first}, []replica.Message{first}},
	} {
		if got := c.sift(step.now, step.in); !slices.Equal(got, step.out) {
			t.Errorf("step %d: %v", i, got)
		}
	}
}

// Raft probes a follower with an empty append, and sends it no entry before the answer.
func TestAnEmptyAppendLeavesThoughTheShardIsNeverIdle(t *testing.T) {
	var c cadence
	probe := replica.Message{To: identity.Key{1}, Appends: replica.OnlyCommit}
	c.took(0, time.UnixMilli(0), 2, true)
	left := c.sift(time.Millisecond, []replica.Message{probe})
	c.took(gatherTime, time.UnixMilli(0).Add(gatherTime), 2, true)
	if left = append(left, c.sift(gatherTime, nil)...); !slices.Equal(left, []replica.Message{probe}) {
		t.Errorf("by the next entry, %d messages have left", len(left))
	}
}
