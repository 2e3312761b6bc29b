package outbox

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// silentRig has many lanes held for their home. The channel "elsewhere" has another.
func silentRig() *rig {
	r := busyRig()
	r.SetHomes(0, func(channel string) Home {
		if channel == "elsewhere" {
			return Home{Shard: 1}
		}
		return Home{}
	})
	r.pass(hedgeAfter + time.Millisecond)
	return r
}

func (r *rig) attemptsIn(channel string) (count int) {
	for _, a := range r.sent {
		if a.Channel == channel {
			count++
		}
	}
	return count
}

func TestANewSendWaitsForASilentHomeAndNoOther(t *testing.T) {
	r := silentRig()
	r.post("new")
	r.post("elsewhere")
	if r.pass(2 * time.Second); r.attemptsIn("new") > 0 || r.attemptsIn("elsewhere") == 0 {
		t.Fatalf("%d attempts at the silent home, and %d at the other", r.attemptsIn("new"), r.attemptsIn("elsewhere"))
	}
	for _, a := range r.sent {
		r.Ack(r.now, &wire.Ack{Attempt: a.Attempt, Term: 1})
	}
	if r.pass(time.Millisecond); r.attemptsIn("new") != 1 {
		t.Errorf("once the home had answered, the new send had %d attempts", r.attemptsIn("new"))
	}
}

func TestASendThatOnlyWaitedForASilentHomeIsRefused(t *testing.T) {
	r := silentRig()
	outcome := r.post("new")
	r.pass(Patience + time.Millisecond)
	if problem := (*outcome).GetProblem(); problem.GetCode() != wire.Code_CODE_UNAVAILABLE || problem.RetryMs == 0 {
		t.Errorf("it came to %v", problem)
	}
}

func TestASilenceEndsWithTheLanesThatWereHeld(t *testing.T) {
	r := silentRig()
	r.post("new")
	for _, a := range r.sent {
		r.Ack(r.now, &wire.Ack{Attempt: a.Attempt, Problem: &wire.Problem{Code: wire.Code_CODE_INVALID}})
	}
	if r.pass(hedgeAfter + silenceTime + time.Millisecond); r.attemptsIn("new") == 0 {
		t.Error("the new send still waits, though no leader will ever answer")
	}
}

func TestTheStandbyIsSilentUntilItBringsALeadersAnswer(t *testing.T) {
	r := silentRig()
	scout := r.last()
	if until := r.StandbySilentUntil(); until <= r.now || scout.link != standby {
		t.Fatalf("at %v it is silent until %v, and the last attempt went over link %d", r.now, until, scout.link)
	}
	if r.Ack(r.now, &wire.Ack{Attempt: scout.Attempt, Term: 1}); r.StandbySilentUntil() > r.now {
		t.Error("it has answered, and is still silent")
	}
}
