package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestALineOfChatPassesACrowdWithOnePictureEach(t *testing.T) {
	r := newRig(nil)
	r.post("friend", "chat", 100, false)
	for user := range 400 {
		r.offer(fmt.Sprint(user), fmt.Sprint("album", user), 100_000, false)
		r.serve()
	}
	r.offer("friend", "chat", 100, false)
	r.serve()
	if last := r.entries[len(r.entries)-1]; last[0].Channel != "chat" {
		t.Error("the line waits behind the pictures")
	}
}

func TestLateSendsPressTheChannelsOnlyInAFloodThatMakesTheLogLateToo(t *testing.T) {
	for _, test := range []struct {
		commit  time.Duration
		growth  int
		pressed bool
	}{{step, 30, false}, {time.Second, 30, true}, {time.Second, 3, false}} {
		r := newRig(unlimited)
		for ; r.clock < 20*time.Second; r.clock += step {
			r.post("ada", "club", 100, false)
		}
		for ; r.clock < 21*time.Second; r.clock += step {
			for range test.growth {
				r.post("ada", "club", 100, false)
			}
			const groupMs = 1_000_000
			r.lateness.Judge(r.clock, groupMs, 0, &wire.Send{Content: &wire.Content{User: r.clock.String()}, DueMs: groupMs})
		}
		r.budget.applied(r.clock, test.commit, 1024, 1024)
		if r.SetPressure(r.clock, 0); r.rates.weather.Pressure > 0 != test.pressed {
			t.Errorf("%+v: the pressure is %v", test, r.rates.weather.Pressure)
		}
	}
}
