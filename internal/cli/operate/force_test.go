package operate

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/home/replica"
)

func TestAForceThatIsCutShortVouchesOnlyForASurvivorThatWaitsForAnOperator(t *testing.T) {
	h := newHistory(t, 1)
	m := h.after(h.first, Force([]uint32{0}, []string{"b0"}))
	refusing := running(m, 0, "b0", "b1", "b2")
	refusing.Of("b0").Seat(0).Waiting = replica.WaitingForOperator + "its copy is damaged"
	for want, seats := range map[string]Survey{"have lost nothing": refusing, "may have begun": running(m, 0, "b1", "b2")} {
		reason, _ := seats.whyUnbegun(m, 0)
		f := forcing{Network: &Network{Map: m}, shards: []uint32{0}, waits: map[uint32]wait{0: {reason: reason}}, inDoubt: true}
		if err := f.review(seats); err == nil || !strings.Contains(f.describeUnfinished(), want) {
			t.Errorf("after %v: want %q, got %q", err, want, f.describeUnfinished())
		}
	}
}
