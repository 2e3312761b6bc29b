package bans

import (
	"testing"
	"time"
)

func TestANotedLeadEndsWhenItsBridgeWouldForgetIt(t *testing.T) {
	const seenMs = 1_800_000_000_000
	var clocks Clocks
	var set Set
	if clocks.Note(seenMs+999, seenMs); clocks.Notes(seenMs) != nil {
		t.Error("a clock that is right has been noted")
	}
	clocks.Note(seenMs+59_500, seenMs)
	set.Add(clocks.Notes(seenMs), seenMs)
	for after, want := range map[time.Duration]int64{-time.Hour: 0, 0: 60_000, 10*time.Minute - time.Second: 60_000, 10 * time.Minute: 0} {
		if got := set.NotedAheadMs(seenMs + after.Milliseconds()); got != want {
			t.Errorf("after %v the lead is %d ms, want %d", after, got, want)
		}
	}
}

func TestALeadThatWasSeenInAPeriodsLastMomentIsNoted(t *testing.T) {
	const turnMs = 1_800_000_000_000
	var clocks Clocks
	var set Set
	clocks.Note(turnMs+59_000, turnMs-1000)
	if set.Add(clocks.Notes(turnMs), turnMs); set.NotedAheadMs(turnMs) != 60_000 {
		t.Errorf("the lead is %d ms", set.NotedAheadMs(turnMs))
	}
}
