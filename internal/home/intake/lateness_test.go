package intake

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestLateSendsAreRefusedOnlyWhileAQueueStands(t *testing.T) {
	for name, test := range map[string]struct {
		gap, age time.Duration
		refused  bool
	}{
		"a queue":               {10 * time.Millisecond, 3 * time.Second, true},
		"a short queue":         {10 * time.Millisecond, 2 * time.Second, false},
		"what a pause held up":  {time.Millisecond, 3 * time.Second, false},
		"phones out of tunnels": {200 * time.Millisecond, 3 * time.Second, false},
	} {
		var lateness Lateness
		var last *wire.Ack
		now := time.Hour
		for user := range 500 {
			now += test.gap
			last = lateness.Judge(now, agedAtMs, 0, aged(user, test.age))
		}
		if last.GetProblem().Overdue() != test.refused {
			t.Errorf("%s: the last send got %v", name, last)
		}
		if ack := lateness.Judge(now, agedAtMs, 0, &wire.Send{}); ack != nil {
			t.Errorf("%s: a send that is never due got %v", name, ack)
		}
	}
}

// aged returns a send that is so old at group time 1,000,000.
func aged(user any, age time.Duration) *wire.Send {
	return &wire.Send{Content: &wire.Content{User: fmt.Sprint(user)}, DueMs: agedAtMs + (wire.DueTime - age).Milliseconds()}
}

const (
	agedAtMs = 1_000_000
	step     = 10 * time.Millisecond
)

// A hundred users a second post promptly, beside as many other sends.
func TestNoQueueStandsOnAHealthyNetwork(t *testing.T) {
	for name, test := range map[string]struct {
		skew  time.Duration
		other func(i int) *wire.Send
	}{
		"one user says that its sends are old": {0, func(int) *wire.Send { return aged("mallory", 2*time.Second) }},
		"so do a few accounts":                 {0, func(i int) *wire.Send { return aged(-1-i%5, time.Hour) }},
		"one send in twenty is a slow upload or a woken phone's": {0, func(i int) *wire.Send {
			if i%10 == 0 {
				return aged(-i, 4*time.Second)
			}
			return aged(-i, 0)
		}},
		"the home is 1.1 s ahead": {1100 * time.Millisecond, func(i int) *wire.Send { return aged(-i, 0) }},
		"the home is 2.4 s ahead": {2400 * time.Millisecond, func(i int) *wire.Send { return aged(-i, -750*time.Millisecond) }},
		"the home is 9 s ahead":   {9 * time.Second, func(i int) *wire.Send { return aged(-i, 0) }},
	} {
		var lateness Lateness
		now, groupMs := time.Hour, agedAtMs+test.skew.Milliseconds()
		for i := range 6000 {
			now += step
			lateness.Judge(now, groupMs, test.skew, aged(i, 0))
			lateness.Judge(now, groupMs, test.skew, test.other(i))
		}
		if ack := lateness.Judge(now, groupMs, test.skew, aged("ada", 4*time.Second)); ack != nil || lateness.QueueStands(now) {
			t.Errorf("%s: a queue stands, and a slow upload got %v", name, ack)
		}
	}
}

func TestNeitherAUserNorASkewHidesAQueue(t *testing.T) {
	for _, skew := range []time.Duration{0, 1500 * time.Millisecond, time.Minute} {
		var lateness Lateness
		now := time.Hour
		for user := range 100 {
			now += step
			lateness.Judge(now, agedAtMs, skew, aged(user, 3*time.Second))
			for range 100 {
				lateness.Judge(now, agedAtMs, skew, aged("mallory", -time.Hour))
			}
		}
		if !lateness.QueueStands(now) {
			t.Errorf("no queue stands at a skew of %v", skew)
		}
	}
}
