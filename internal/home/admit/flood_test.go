package admit

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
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

func TestAFloodOfAttemptsThatAreNotSavedGoesBehindAnOrdinaryPoster(t *testing.T) {
	const flood = 4000
	for name, spoil := range map[string]func(*wire.Send){
		"malformed":       func(s *wire.Send) { s.Content.Salt = nil },
		"expired":         func(s *wire.Send) { s.Content.ExpiresMs = math.MinInt64 },
		"of a past epoch": func(s *wire.Send) { s.Epoch = 1 },
		"out of order":    func(s *wire.Send) { s.Content.Behind = &wire.Behind{Key: "unsaved"} },
		"in doubt":        func(s *wire.Send) { s.InDoubt, s.Epoch = true, 1 },
	} {
		r := newRig(nil)
		for range 50 {
			r.post("friend", "chat", 100, false)
		}
		for key := range flood {
			send := &wire.Send{Content: &wire.Content{
				User: "mallory", Channel: "club", Key: fmt.Sprint(key), Salt: zeros[:chain.SaltBytes], Sender: zeros[:32], ExpiresMs: 1,
			}}
			spoil(send)
			r.Offer(r.clock, Request{Send: send, Done: func(*wire.Ack) {}})
		}
		r.offer("friend", "chat", 100, false)
		entries := len(r.entries)
		for more := true; more && len(r.entries) == entries; {
			more, _ = r.Serve(r.clock)
		}
		if judged := len(r.Replies()); len(r.entries) == entries || judged == 0 || judged > flood/20 {
			t.Errorf("%s: %d were judged before the post was in the log", name, judged)
		}
	}
}
