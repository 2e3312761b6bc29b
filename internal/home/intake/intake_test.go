package intake

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestALinkIsRefusedOnlyPastAllItsWindows(t *testing.T) {
	var in Queue
	arrival, taken := Arrival{Send: &wire.Send{}, FrameBytes: 1 << 20}, 0
	for wasIdle, refusal := in.Put(arrival); refusal == nil; wasIdle, refusal = in.Put(arrival) {
		if taken++; wasIdle != (taken == 1) || taken > 100 {
			t.Fatalf("before send %d it was idle: %v", taken, wasIdle)
		}
	}
	turns := 1
	for in.Done(in.Turn()) {
		turns++
	}
	if taken<<20 < 2*wire.MaxWindow || turns != taken {
		t.Errorf("it took %d MiB, and passed them on in %d turns", taken, turns)
	}
}
