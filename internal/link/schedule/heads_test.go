package schedule

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestWatchedHeadsAreDueOneHeartbeatAfterTheLast(t *testing.T) {
	const lastBeatAt = time.Minute
	for gap, wait := range map[time.Duration]time.Duration{
		wire.BeatEvery / 4: pushPatience, wire.BeatEvery * 3 / 4: wire.BeatEvery / 4, wire.BeatEvery: 0,
	} {
		f, beat := NewFlow(0), wire.Wrap(&wire.Beat{SlackMs: 1200})
		f.Queued(beat, 10)
		f.Plan(lastBeatAt, false, 0)
		f.Wrote(lastBeatAt, false)
		f.Queued(wire.Wrap(&wire.Watched{}), 10)
		f.Queued(beat, 10)
		if job, _ := f.Plan(lastBeatAt+gap, true, 0); job.dueAt != lastBeatAt+gap+wait {
			t.Errorf("%v after a heartbeat they wait %v, not %v", gap, job.dueAt-lastBeatAt-gap, wait)
		}
	}
}
