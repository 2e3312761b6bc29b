package outbox

import (
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const manyLanes = 300

// busyRig has heard the leader of term 1, and then posted once in each of many channels.
func busyRig() *rig {
	r := newRig(1, true)
	r.Ack(0, &wire.Ack{Attempt: r.last().Attempt, Term: 1})
	r.sent = nil
	for lane := range manyLanes {
		r.post(strconv.Itoa(lane))
	}
	return r
}

func TestFewOfManyLanesTryASilentHome(t *testing.T) {
	r := busyRig()
	if r.pass(1500 * time.Millisecond); len(r.sent) == manyLanes || len(r.sent) > manyLanes+50 {
		t.Errorf("%d sends had %d attempts", manyLanes, len(r.sent))
	}
}

func TestFewOfManyLanesTryAHomeWithoutALeader(t *testing.T) {
	const election = time.Second
	r := busyRig()
	r.play(time.Millisecond, func(a sentAttempt) (*wire.Problem, bool) {
		if a.at < election {
			return &wire.Problem{Code: wire.Code_CODE_UNAVAILABLE}, true
		}
		return nil, true
	})
	if len(r.sent) > 3*manyLanes || r.now > election+2*setbackWait {
		t.Errorf("%d sends took %d attempts and %v, with no leader for %v", manyLanes, len(r.sent), r.now, election)
	}
}

func TestAllLanesFollowAScoutThatGetsThrough(t *testing.T) {
	r := busyRig()
	r.play(time.Millisecond, func(a sentAttempt) (*wire.Problem, bool) { return nil, a.link == standby })
	if r.now > hedgeAfter+10*time.Millisecond || len(r.sent) > 2*manyLanes+20 {
		t.Errorf("with a frozen primary, %d sends took %d attempts and %v", manyLanes, len(r.sent), r.now)
	}
}

func TestAnElectionRepeatsTheAttemptsBeforeItOnce(t *testing.T) {
	r := busyRig()
	r.congestedUntil = time.Minute
	r.pass(500 * time.Millisecond)
	r.post("tells")
	tells := r.last().Attempt
	r.post("queued")
	r.sent = nil
	r.Ack(r.now, &wire.Ack{Attempt: tells, Term: 2})
	r.pass(time.Millisecond)
	repeated := map[string]bool{}
	for _, a := range r.sent {
		if repeated[a.Channel] = true; !a.InDoubt || a.ExpiresMs == 0 {
			t.Fatalf("a send that cannot be refused went as %v", a.Send)
		}
	}
	if len(repeated) != manyLanes || repeated["queued"] || len(r.sent) > manyLanes+maxScouts {
		t.Errorf("%d attempts repeated %d lanes, the later one: %v", len(r.sent), len(repeated), repeated["queued"])
	}
}

func TestOnlyASendWithAnAttemptOpenClaimsDoubt(t *testing.T) {
	for code, want := range map[wire.Code]bool{wire.Code_CODE_UNKNOWN: true, wire.Code_CODE_UNAVAILABLE: false} {
		r := newRig(1, true)
		r.Ack(0, &wire.Ack{Attempt: r.last().Attempt, Problem: &wire.Problem{Code: code}})
		if r.pass(2 * setbackWait); len(r.sent) < 2 || r.sent[0].InDoubt || r.last().InDoubt != want {
			t.Errorf("after %v the attempts were %v", code, r.sent)
		}
	}
}

func TestAReusedKeySettlesAtOnceWhateverAttemptsAreOpen(t *testing.T) {
	for _, term := range []uint64{1, 2} {
		r := newRig(1, true)
		r.Ack(0, &wire.Ack{Attempt: r.last().Attempt, Term: 1})
		outcome := r.post("rival")
		r.pass(hedgeAfter + time.Millisecond)
		r.Ack(r.now, &wire.Ack{Attempt: r.last().Attempt, Term: term, Problem: &wire.Problem{Code: wire.Code_CODE_KEY_REUSED}})
		if got := (*outcome).GetProblem().GetCode(); got != wire.Code_CODE_KEY_REUSED {
			t.Errorf("in term %d, with an attempt of term 1 open: %v", term, got)
		}
		if r.post("rival"); r.last().Behind != nil {
			t.Errorf("in term %d, the next send waits behind %v", term, r.last().Behind)
		}
	}
}

func TestSendsThatABridgeCallsLostDoNotWaitForTheNextLeadersQueue(t *testing.T) {
	r := busyRig()
	lost := r.sent
	r.sent = nil
	for _, a := range lost {
		r.Ack(0, &wire.Ack{Attempt: a.Attempt, Problem: &wire.Problem{Code: wire.Code_CODE_UNKNOWN}})
	}
	r.pass(hedgeAfter + 2*setbackWait)
	for _, a := range lost {
		if attempts := r.attemptsIn(a.Channel); attempts == 0 || len(r.sent) > manyLanes+50 {
			t.Fatalf("channel %s was repeated %d times, in %d attempts", a.Channel, attempts, len(r.sent))
		}
	}
}

func TestNoSendInDoubtWaitsForRoom(t *testing.T) {
	r := newRig(0, true)
	for range 10 {
		r.post("c")
	}
	for _, a := range r.sent {
		r.Ack(0, &wire.Ack{Attempt: a.Attempt, Problem: &wire.Problem{Code: wire.Code_CODE_UNKNOWN}})
	}
	r.limit, r.sent = 1, nil
	if r.pass(2 * setbackWait); len(r.sent) != 20 {
		t.Errorf("ten sends in doubt had %d attempts over two links", len(r.sent))
	}
}
