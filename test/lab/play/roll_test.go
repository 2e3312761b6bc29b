//go:build linux

package play

import (
	"testing"
	"time"
)

func TestAMeetingWaitsOnlyBrieflyForThoseWhoMissedTheLast(t *testing.T) {
	for _, c := range []struct {
		before, now roll
		want        time.Duration
	}{
		{nil, roll{"0": true}, time.Minute},
		{roll{"0": true, "1": true}, roll{"0": true, "2": true}, time.Minute},
		{roll{"0": true, "1": true}, roll{"0": true, "1": true}, absenteeTime},
	} {
		if got := c.now.patience(c.before, time.Minute); got != c.want {
			t.Errorf("with %v here, and %v before, it waits %v", c.now, c.before, got)
		}
	}
}
