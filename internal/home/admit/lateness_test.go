package admit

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
		for range 500 {
			now += test.gap
			last = lateness.Judge(now, now.Milliseconds(), &wire.Send{DueMs: (now - test.age + wire.DueTime).Milliseconds()})
		}
		if last.GetProblem().Overdue() != test.refused {
			t.Errorf("%s: the last send got %v", name, last)
		}
		if ack := lateness.Judge(now, now.Milliseconds(), &wire.Send{}); ack != nil {
			t.Errorf("%s: a send that is never due got %v", name, ack)
		}
	}
}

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

func TestLateSendsPressTheChannelsOnlyIfTheLogIsLateToo(t *testing.T) {
	for commit, pressed := range map[time.Duration]bool{step: false, time.Second: true} {
		r := newRig(nil)
		for ; r.clock < time.Second; r.clock += step {
			r.lateness.Judge(r.clock, 0, &wire.Send{DueMs: 1})
		}
		r.budget.applied(r.clock, commit, 1024, 1024)
		if r.SetPressure(r.clock, 0); r.rates.weather.Pressure > 0 != pressed {
			t.Errorf("after a commit of %v the pressure is %v", commit, r.rates.weather.Pressure)
		}
	}
}
