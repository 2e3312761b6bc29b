package outbox

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

var outlived = &wire.Problem{Code: wire.Code_CODE_INVALID, Outlived: true}

func rigUnder(kept time.Duration) *rig {
	r := newRig(0, true)
	r.slept, r.Retention = time.Hour, func(string) time.Duration { return kept }
	return r
}

// timesSaved plays a home of which no answer arrives, and which gets the first attempt late.
func timesSaved(t *testing.T, kept, firstComes time.Duration) (times int) {
	r, keptUntil := rigUnder(kept), time.Duration(-1)
	judge := func(a sentAttempt) {
		nowMs := r.NetworkMs(r.now)
		isOutlived := a.DoubtedMs != 0 && nowMs-kept.Milliseconds() > a.DoubtedMs-wire.DoubtSlack.Milliseconds()
		if !isOutlived && r.now > keptUntil && nowMs <= a.Content.ExpiresMs {
			times, keptUntil = times+1, r.now+kept
		}
	}
	outcome := r.post("a")
	for next := 1; *outcome == nil; r.pass(time.Millisecond) {
		if r.now == firstComes {
			judge(r.sent[0])
		}
		for ; next < len(r.sent); next++ {
			judge(r.sent[next])
		}
	}
	if code := (*outcome).Problem.GetCode(); code != wire.Code_CODE_UNKNOWN {
		t.Errorf("the send has ended with %v", code)
	}
	return times
}

func TestAShortRetentionHasNoSendSavedTwice(t *testing.T) {
	for _, kept := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second, 10 * time.Second} {
		for _, firstComes := range []time.Duration{0, lifetime} {
			if times := timesSaved(t, kept, firstComes); times != 1 {
				t.Errorf("under %v, with a first attempt that takes %v, it is saved %d times", kept, firstComes, times)
			}
		}
	}
	if times := timesSaved(t, 5*time.Second, wire.Never); times != 1 {
		t.Errorf("with its first attempt lost, it is saved %d times", times)
	}
}

func TestASendThatMayHaveExpiredGoesByItsFirstAttempt(t *testing.T) {
	for name, c := range map[string]struct {
		first *wire.Ack
		want  wire.Code
	}{
		"saved":   {&wire.Ack{}, 0},
		"expired": {&wire.Ack{Problem: &wire.Problem{Code: wire.Code_CODE_EXPIRED}}, 0},
		"lost":    {nil, wire.Code_CODE_UNKNOWN},
	} {
		r := rigUnder(time.Second)
		outcome := r.post("a")
		for next := 1; *outcome == nil; r.pass(time.Millisecond) {
			if r.now == 2*time.Second && c.first != nil {
				c.first.Attempt, c.first.Term = 1, 1
				r.Ack(r.now, c.first)
			}
			for ; next < len(r.sent); next++ {
				ack := &wire.Ack{Attempt: r.sent[next].Attempt, Term: 1}
				if r.sent[next].DoubtedMs != 0 {
					ack.Problem = outlived
				}
				r.Ack(r.now, ack)
			}
		}
		if got := (*outcome).Problem.GetCode(); got != c.want || r.now < 2*time.Second || r.now > 2*lifetime {
			t.Errorf("%s: after %v it ends with %v", name, r.now, got)
		}
	}
}
