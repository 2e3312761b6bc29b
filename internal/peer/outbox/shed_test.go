package outbox

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func (r *rig) post(channel string) (outcome **wire.Ack) {
	outcome = new(*wire.Ack)
	r.Add(r.now, &Send{Frame: &wire.Send{Channel: channel, Payload: make([]byte, 1024)}, Done: func(ack *wire.Ack) { *outcome = ack }})
	return outcome
}

func (r *rig) pass(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += time.Millisecond {
		r.Tick(r.now)
	}
}

// strainedRig has homes by the first letter of a channel's name. That of "a" has just asked for a pause of 1 s.
func strainedRig(first func(*rig)) *rig {
	r := newRig(0, true)
	r.SetHomes(0, func(channel string) Home { return Home{Shard: uint32(channel[0])} })
	first(r)
	r.post("a-refused")
	r.Ack(r.now, &wire.Ack{Attempt: r.last().Attempt, Problem: tooSlow(2 * time.Second).WithPause()})
	return r
}

func TestAPauseHoldsBackOnlyItsOwnHome(t *testing.T) {
	r := strainedRig(func(*rig) {})
	r.sent = nil
	if paused := *r.post("a-other"); paused.GetProblem().Retry() < 2*time.Second || len(r.sent) > 0 {
		t.Errorf("in the pause a send came to %v, with %d attempts", paused, len(r.sent))
	}
	if r.post("b"); len(r.sent) != 1 {
		t.Errorf("another home's send had %d attempts", len(r.sent))
	}
	r.pass(time.Second)
	if r.post("a-later"); r.last().Channel != "a-later" {
		t.Error("the pause did not end")
	}
}

func TestHintsSpreadABacklogOut(t *testing.T) {
	r := strainedRig(func(*rig) {})
	const backlog = 10_000
	returning := map[time.Duration]int{}
	for range backlog {
		returning[(*r.post("a")).Problem.Retry().Truncate(time.Second)]++
	}
	for second, sends := range returning {
		if second > maxHint || sends > backlog/4 {
			t.Errorf("%d of %d sends come back after %v", sends, backlog, second)
		}
	}
}

func TestALateSendInDoubtIsAskedAboutAndNotSaved(t *testing.T) {
	for name, c := range map[string]struct {
		answer func(nowMs int64) *wire.Ack
		want   func(outcome *wire.Ack, next sentAttempt) bool
	}{
		"it was not saved": {
			func(nowMs int64) *wire.Ack {
				return &wire.Ack{Problem: tooSlow(time.Second), TimeMs: nowMs + lifetime.Milliseconds()}
			},
			func(outcome *wire.Ack, _ sentAttempt) bool {
				return outcome.GetProblem().GetCode() == wire.Code_CODE_OVERLOADED
			},
		},
		"it was saved": {
			func(int64) *wire.Ack { return &wire.Ack{} },
			func(outcome *wire.Ack, _ sentAttempt) bool { return outcome != nil && outcome.Problem == nil },
		},
		"the home cannot tell": {
			func(nowMs int64) *wire.Ack {
				return &wire.Ack{Problem: &wire.Problem{Code: wire.Code_CODE_EXPIRED}, TimeMs: nowMs}
			},
			func(outcome *wire.Ack, next sentAttempt) bool { return outcome == nil && next.ExpiresMs != 0 },
		},
	} {
		var outcome **wire.Ack
		r := strainedRig(func(r *rig) { outcome = r.post("a") })
		r.pass(lateAge + time.Second)
		if r.last().ExpiresMs != 0 {
			t.Fatalf("after %v it made an attempt that can be saved", r.last().at)
		}
		ack := c.answer(r.now.Milliseconds())
		ack.Attempt = r.last().Attempt
		r.Ack(r.now, ack)
		if r.pass(2 * setbackWait); !c.want(*outcome, r.last()) {
			t.Errorf("%s: the outcome is %v, and the last attempt %v", name, *outcome, r.last().Send)
		}
	}
}

// An earlier leader's log may live on in a backup, and a restore would save what it holds.
func TestALeaderVouchesOnlyForAttemptsThatNamedItsTerm(t *testing.T) {
	for refusedIn, want := range map[uint64]wire.Code{7: wire.Code_CODE_OVERLOADED, 8: wire.Code_CODE_UNKNOWN} {
		r := newRig(1, true)
		r.Ack(0, &wire.Ack{Attempt: r.last().Attempt, Term: 7})
		outcome := r.post("c")
		if lost := r.last(); lost.Term != 7 {
			t.Fatalf("after an ack of term 7, an attempt named term %d", lost.Term)
		}
		for next := len(r.sent); r.sends > 0; r.pass(time.Millisecond) {
			for ; next < len(r.sent); next++ {
				r.Ack(r.now, &wire.Ack{Attempt: r.sent[next].Attempt, Problem: tooSlow(time.Second), TimeMs: r.now.Milliseconds(), Term: refusedIn})
			}
		}
		if got := (*outcome).Problem.Code; got != want {
			t.Errorf("lost in term 7 and refused in term %d: %v, want %v", refusedIn, got, want)
		}
	}
}

func TestStarvedLanesTakeTurns(t *testing.T) {
	r := newRig(0, true)
	for len(r.sent) == r.sends {
		r.post("busy-" + strconv.Itoa(r.sends%2))
	}
	r.post("quiet")
	for range 100 {
		r.post("busy-0")
		r.post("busy-1")
	}
	for i := 0; r.last().Channel != "quiet"; i++ {
		if i > 101 {
			t.Fatal("the busy lanes keep all the room that they free")
		}
		r.Ack(0, &wire.Ack{Attempt: r.sent[i].Attempt})
	}
}

func TestSendsInDoubtGoBeforeNewOnes(t *testing.T) {
	r := strainedRig(func(r *rig) {
		for range 10 {
			r.post("a")
		}
	})
	r.pass(holdTime)
	if refusal := (*r.post("a-new")).GetProblem(); refusal.Retry() == 0 || *r.post("b") != nil {
		t.Errorf("with ten in doubt a new send came to %v, or another home's was refused", refusal)
	}
	for _, a := range r.sent[:10] {
		r.Ack(r.now, &wire.Ack{Attempt: a.Attempt})
	}
	if outcome := *r.post("a-later"); outcome != nil {
		t.Errorf("with none in doubt a send came to %v", outcome)
	}
}

func TestUnsettledSendsPastTheirNumberAreRefusedWithAHint(t *testing.T) {
	r := newRig(32_768, true)
	if refusal := (*r.post("another")).GetProblem(); len(r.outcomes) > 0 || refusal.GetCode() != wire.Code_CODE_OVERLOADED || refusal.RetryMs == 0 {
		t.Fatalf("%d sends within the limit have ended, and one more came to %v", len(r.outcomes), refusal)
	}
	r.Ack(0, &wire.Ack{Attempt: r.sent[0].Attempt})
	if outcome := *r.post("another"); outcome != nil {
		t.Errorf("with room for one again, a send came to %v", outcome)
	}
}

// A second attempt that could be saved would turn the first one's refusal into a late ack.
func TestASendThatMayBeQueuedAtAStrainedHomeOnlyAsks(t *testing.T) {
	r := strainedRig(func(r *rig) { r.post("a") })
	r.sent = nil
	r.pass(time.Second)
	if len(r.sent) == 0 || slices.ContainsFunc(r.sent, func(a sentAttempt) bool { return a.ExpiresMs != 0 }) {
		t.Errorf("its attempts were %v", r.sent)
	}
}

func TestALateSendDoesNotAskALeaderThatIsGone(t *testing.T) {
	r := strainedRig(func(r *rig) { r.post("a") })
	r.pass(lateAge + time.Second)
	r.Ack(r.now, &wire.Ack{Attempt: r.last().Attempt, Problem: &wire.Problem{Code: wire.Code_CODE_UNAVAILABLE}})
	if r.pass(2 * setbackWait); r.last().ExpiresMs == 0 {
		t.Error("it asks, though no later leader can tell")
	}
}

func TestAPeerStakesLittleOnHomesThatAreSlowAndRefuseNothing(t *testing.T) {
	const ackTime = 2 * time.Second
	r := newRig(0, true)
	for next := 0; r.limit == flightBytes && r.now < Patience; r.pass(5 * time.Millisecond) {
		r.post("c")
		for ; next < len(r.sent) && r.sent[next].at+ackTime <= r.now; next++ {
			r.Ack(r.now, &wire.Ack{Attempt: r.sent[next].Attempt})
		}
	}
	if refusal := (*r.post("new")).GetProblem(); refusal.Retry() == 0 {
		t.Errorf("at %v, with a narrowed window and %d unsettled, a send came to %v", r.now, r.sends, refusal)
	}
}
