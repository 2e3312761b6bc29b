package outbox

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func (r *rig) force() { r.SetHomes(r.now, func(string) Home { return Home{Epoch: 1} }) }

func (r *rig) last() sentAttempt { return r.sent[len(r.sent)-1] }

func TestANewEpochStartsTheLaneAgainWithoutWhatWasSettled(t *testing.T) {
	r := newRig(3, true)
	r.Ack(0, &wire.Ack{Attempt: r.sent[0].Attempt})
	r.sent = nil
	r.force()
	if len(r.sent) != 2 || r.sent[0].Content.Key != "1" || r.sent[0].Content.Behind != nil || r.sent[1].Content.Behind.GetKey() != "1" ||
		r.sent[0].Epoch != 1 || r.sent[1].Epoch != 1 {
		t.Errorf("the new epoch began with %v", r.sent)
	}
}

func TestALateAnswerFromAnOldEpochSettlesNothing(t *testing.T) {
	for _, problem := range []*wire.Problem{nil, {Code: wire.Code_CODE_KEY_REUSED}, {Code: wire.Code_CODE_OVERLOADED}} {
		r := newRig(1, true)
		r.force()
		r.Ack(0, &wire.Ack{Attempt: r.sent[0].Attempt, Problem: problem, TimeMs: time.Hour.Milliseconds()})
		r.Add(0, &Send{Content: &wire.Content{Channel: "c", Key: "later"}})
		if len(r.outcomes) > 0 || r.last().Content.Behind.GetKey() != "0" {
			t.Errorf("after %v the outcomes are %v, and a later send went behind %v", problem, r.outcomes, r.last().Content.Behind)
		}
		if r.Ack(0, &wire.Ack{Attempt: r.sent[1].Attempt}); len(r.outcomes) != 1 || r.outcomes[0].Problem != nil {
			t.Errorf("after %v the new epoch's ack gave %v", problem, r.outcomes)
		}
	}
}

// Subscribers may have had the message in the old epoch, of which the new one knows nothing.
func TestANewEpochRefusesOnlyWhatTheOldOneCannotHaveSaved(t *testing.T) {
	for name, c := range map[string]struct {
		answers []*wire.Problem
		want    wire.Code
	}{
		"lost":        {nil, wire.Code_CODE_UNKNOWN},
		"saved":       {[]*wire.Problem{nil}, wire.Code_CODE_UNKNOWN},
		"turned away": {[]*wire.Problem{{Code: wire.Code_CODE_UNAVAILABLE}}, wire.Code_CODE_OVERLOADED},
	} {
		r := newRig(1, true)
		r.force()
		for _, problem := range c.answers {
			r.Ack(0, &wire.Ack{Attempt: r.sent[0].Attempt, Problem: problem})
		}
		for next := 1; r.sends > 0; r.now += time.Millisecond {
			for ; next < len(r.sent); next++ {
				r.Ack(r.now, &wire.Ack{Attempt: r.sent[next].Attempt, Problem: &wire.Problem{Code: wire.Code_CODE_OVERLOADED}, TimeMs: r.now.Milliseconds()})
			}
			r.Tick(r.now)
		}
		if got := r.outcomes[0].Problem.Code; got != c.want {
			t.Errorf("%s in the old epoch: %v, want %v", name, got, c.want)
		}
	}
}

func TestASendDoesNotWaitBehindAnUnknownOneOfAnOldEpoch(t *testing.T) {
	r := newRig(1, true)
	r.play(0, func(sentAttempt) (*wire.Problem, bool) { return nil, false })
	r.force()
	r.Add(r.now, &Send{Content: &wire.Content{Channel: "c", Key: "later"}})
	if last := r.last(); last.Content.Behind != nil || last.Epoch != 1 {
		t.Errorf("it went as %v", last.Send)
	}
}

func TestAForceMakesASenderRepeatNoAcknowledgedPost(t *testing.T) {
	r := newRig(1, true)
	r.Ack(r.now, &wire.Ack{Attempt: r.sent[0].Attempt, Id: []byte("ID")})
	r.sent = nil
	r.force()
	r.post("c")
	if len(r.sent) != 1 || r.sent[0].Content.Behind != nil || r.sent[0].FormerId != nil {
		t.Errorf("the first post after a force made the attempts %v", r.sent)
	}
}
