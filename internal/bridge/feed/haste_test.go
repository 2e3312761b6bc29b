package feed

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/timing"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestALateRunLeavesItsSourceAtOnceButOnlyOneInASecond(t *testing.T) {
	r := newRig(t, 4)
	all := r.Run
	r.Run = all.Slice(0, 1)
	s := NewSource(r)
	s.AssumedAudiences = map[string]int{"c": 100_000}
	s.Follow(r, 0, &wire.Want{Channel: "c", After: new(uint64(1))})
	s.Probe(0, r, &wire.Probe{TickMs: 400})
	for seq, c := range []struct {
		waited time.Duration
		want   string
	}{{timing.Holds / 2, ""}, {timing.Holds, "1-2 2-3 "}, {timing.Holds, ""}} {
		r.got = ""
		if s.Applied(time.Millisecond, "c", 0, all.Slice(uint64(seq+1), uint64(seq+2)), c.waited); r.got != c.want {
			t.Errorf("run %d: got %q, want %q", seq, r.got, c.want)
		}
	}
}
