package schedule

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestWhatATreeWaitsForIsNotHeldToMerge(t *testing.T) {
	for name, c := range map[string]struct {
		standing *wire.Standing
		frame    *wire.Frame
		held     bool
	}{
		"a push to a full relay":       {&wire.Standing{Eager: true, Serves: true}, pushFrame, false},
		"one to a relay with no child": {&wire.Standing{Eager: true}, pushFrame, true},
	} {
		var flow Flow
		flow.Wrote(time.Minute, true)
		flow.Heard(wire.Wrap(c.standing))
		flow.Queued(c.frame, 500)
		if job, _ := flow.Plan(time.Minute, true, 0); (job.dueAt > time.Minute) != c.held {
			t.Errorf("%s is due after %v", name, job.dueAt-time.Minute)
		}
	}
}
