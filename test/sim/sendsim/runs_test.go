package sendsim

import (
	"slices"
	"testing"
	"time"
)

// playRuns has one user's jobs, near and far, start a client, post once and end, again and again.
func playRuns(seed uint64) *world {
	const jobs, farthest, pause = 12, 290 * ms, 50 * ms
	w := newWorld(calm, seed)
	span := func(most time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(most))) }
	var run func(roundTrip time.Duration)
	run = func(roundTrip time.Duration) {
		s := w.newSender("bot")
		s.Boot, s.roundTrip = w.random.Uint64(), roundTrip
		s.post("club", kib, true)
		post := w.posts[len(w.posts)-1]
		var await func()
		await = func() {
			if post.ack == nil {
				w.at(w.now+step, await)
				return
			}
			w.senders = slices.DeleteFunc(w.senders, func(other *sender) bool { return other == s })
			if w.now < floodUntil {
				w.at(w.now+span(pause), func() { run(roundTrip) })
			}
		}
		await()
	}
	for range jobs {
		roundTrip := 2*step + span(farthest)
		w.at(span(second), func() { run(roundTrip) })
	}
	w.run(floodUntil + 15*second)
	return w
}

func TestADozenJobsOfOneUserAllPostInTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := playRuns(seed)
		var slowest time.Duration
		for _, p := range w.posts {
			if slowest = max(slowest, p.ended-p.at); p.ack == nil || p.ack.Problem != nil {
				t.Fatalf("seed %d: %+v got %v", seed, p, p.ack)
			}
		}
		if slowest > 3*second {
			t.Errorf("seed %d: of %d posts, one took %v", seed, len(w.posts), slowest)
		}
	}
}
