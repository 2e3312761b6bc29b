package replica

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestAGuessGoesBackOnlyPastTheStallsThatItMayLieIn(t *testing.T) {
	at := func(seconds time.Duration) chain.Stamp { return span(time.Hour + seconds*time.Second) }
	for name, history := range map[string]struct {
		late         [][2]time.Duration
		guess, start time.Duration
	}{
		"in the second":        {[][2]time.Duration{{100, 120}, {200, 220}, {201, 221}}, 210, 185},
		"in the first":         {[][2]time.Duration{{100, 120}, {200, 220}}, 110, 85},
		"after both":           {[][2]time.Duration{{100, 120}, {200, 220}}, 230, 230},
		"close together":       {[][2]time.Duration{{100, 120}, {130, 150}}, 140, 85},
		"one held through all": {[][2]time.Duration{{100, 120}, {200, 220}, {110, 221}}, 210, 85},
		"in the first of many": {[][2]time.Duration{{100, 120}, {200, 220}, {300, 320}}, 110, 85},
	} {
		var leader, follower Stalls
		for _, late := range history.late {
			leader.noteLate(apply.Gap{After: at(late[0]), Until: at(late[1])})
		}
		var e savepb.Envelope
		leader.tell(&e, at(400))
		follower.told(e.Stalls)
		for _, stalls := range []Stalls{leader, follower} {
			if got := stalls.SurelyCommitted(at(history.guess)); got != at(history.start) {
				t.Errorf("%s: the start is off by %v", name, got.Time().Sub(at(history.start).Time()))
			}
		}
	}
}
