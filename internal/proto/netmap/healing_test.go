package netmap

import (
	"testing"
	"time"
)

func TestHealAfter(t *testing.T) {
	var l Limits
	if got := l.HealAfter(); got != 10*time.Minute {
		t.Errorf("a map that does not mention it heals after %v", got)
	}
	for _, wait := range []time.Duration{0, 10 * time.Second, time.Hour} {
		if err := l.SetHealAfter(wait); err != nil || l.HealAfter() != wait {
			t.Errorf("set to %v, it is %v: %v", wait, l.HealAfter(), err)
		}
	}
	for _, wait := range []time.Duration{-time.Minute, time.Millisecond, 9 * time.Second} {
		if err := l.SetHealAfter(wait); err == nil {
			t.Errorf("%v was accepted", wait)
		}
	}
}
