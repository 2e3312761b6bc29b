//go:build linux

package play

import (
	"context"
	"sync/atomic"
	"time"
)

// stillnessProbe is how often the machine is asked to wake. One that wakes over that much later has stood still.
const stillnessProbe = 25 * time.Millisecond

// watchStillness adds up the time for which this process was not run. That shows a quota too, which /proc/stat does not.
func watchStillness(ctx context.Context, still *atomic.Int64) {
	for ctx.Err() == nil {
		due := time.Now().Add(stillnessProbe)
		time.Sleep(stillnessProbe)
		if late := time.Since(due); late > stillnessProbe {
			still.Add(late.Milliseconds())
		}
	}
}
