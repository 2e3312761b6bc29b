package schedule

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/timing"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAPushWaitsOnlyForWhatIsLeftOfItsTime(t *testing.T) {
	slow := Path{Least: ms, Mean: time.Second}
	for name, c := range map[string]struct {
		age, sinceWrite time.Duration
		path            Path
		holding         bool
		want            time.Duration
	}{
		"a fresh one at a full bridge":   {0, 100 * ms, Path{}, true, pushPatience},
		"an older one":                   {700 * ms, timing.Holds, Path{}, true, 300 * ms},
		"a late one":                     {timing.Holds, timing.Holds, Path{}, true, 0},
		"a late one just after a write":  {timing.Holds, 400 * ms, Path{}, true, 600 * ms},
		"a fresh one on a slow link":     {0, 400 * ms, slow, false, quietTime - 400*ms},
		"a late one on a slow link":      {timing.Holds, 400 * ms, slow, false, 600 * ms},
		"a late one on a slow, full way": {timing.Holds, 400 * ms, slow, true, 600 * ms},
	} {
		var flow Flow
		now := time.Minute
		flow.Queued(wire.Wrap(&wire.Beat{SlackMs: uint32(timing.Slack.Milliseconds())}), 10)
		flow.Wrote(now-c.sinceWrite, c.holding)
		flow.SetPath(now, c.path)
		flow.Queued(wire.Wrap(&wire.Run{WaitedMs: uint32(c.age.Milliseconds())}), 1000)
		if job, _ := flow.Plan(now, c.holding, 0); job == nil || job.dueAt-now != c.want {
			t.Errorf("%s has the job %+v, and should wait %v", name, job, c.want)
		}
	}
}
