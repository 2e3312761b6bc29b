package hub

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/uptime"
	"github.com/shardline/shardline/internal/proto/wire"
)

type idle struct{}

func (idle) Tick(time.Duration)                         {}
func (idle) Deadline() time.Duration                    { return wire.Never }
func (idle) LinkDown(time.Duration, wire.LinkID, error) {}

type sleeper struct{ slept time.Duration }

func (s *sleeper) Now() (awake, wall time.Duration) { return 0, s.slept }
func (s *sleeper) SinceBoot() time.Duration         { return s.slept }

// Network time is carried on by this clock, also while no home is within reach.
func TestTheCoresTimeGoesOnWhileTheHostSleeps(t *testing.T) {
	h, host := New(idle{}), new(sleeper)
	h.watch = uptime.Start(host)
	host.slept = 8 * time.Hour
	defer h.Unlock()
	if now := h.Lock(); now != host.slept {
		t.Errorf("after a sleep of %v, the time is %v", host.slept, now)
	}
}
