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
