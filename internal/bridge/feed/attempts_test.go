package feed

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAnAttemptIsAnsweredAsUnknownOnceItsShardHasALeaderElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		then, now string
		silence   time.Duration
		answers   int
	}{
		"the silent leader is replaced":          {"silent", "next", time.Second, 1},
		"it can still answer for itself":         {"silent", "next", deposedSilence, 0},
		"it still leads":                         {"silent", "silent", time.Second, 0},
		"nobody leads yet":                       {"silent", "", time.Second, 0},
		"a seat passed it on to a slow one":      {"slow", "slow", time.Second, 0},
		"the seat that took it has come to lead": {"gone", "silent", time.Second, 0},
	} {
		attempts := Attempts{To: "silent"}
		attempts.Pass(0, Destination{Leader: c.then}, &wire.Send{Attempt: 1})
		var acks []*wire.Ack
		for range 2 {
			acks = append(acks, attempts.Deposed(c.silence, func(uint32) string { return c.now })...)
		}
		if len(acks) != c.answers || c.answers > 0 && acks[0].Problem.GetCode() != wire.Code_CODE_UNKNOWN {
			t.Errorf("%s: got %v, want %d answers of unknown", name, acks, c.answers)
		}
		if lost := attempts.Lost(); len(acks)+len(lost) != 1 {
			t.Errorf("%s: the link's end then gave %v", name, lost)
		}
	}
}
