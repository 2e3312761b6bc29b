package outbox

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestANewEpochsVerdictDoesNotCoverAnAttemptThatTheOldOneMayHaveSaved(t *testing.T) {
	for name, c := range map[string]struct {
		kind    wire.Kind
		verdict *wire.Problem
		ifLost  wire.Code
	}{
		"the force lost the message to delete": {wire.Kind_KIND_DELETION, &wire.Problem{Code: wire.Code_CODE_INVALID}, wire.Code_CODE_UNKNOWN},
		"a rival has taken the key":            {0, &wire.Problem{Code: wire.Code_CODE_KEY_REUSED}, wire.Code_CODE_UNKNOWN},
		"a tombstone holds the key":            {0, &wire.Problem{Code: wire.Code_CODE_KEY_REUSED, Deleted: []byte{1}}, wire.Code_CODE_KEY_REUSED},
	} {
		for lost, want := range map[bool]wire.Code{true: c.ifLost, false: c.verdict.Code} {
			r := newRig(0, true)
			var outcome *wire.Ack
			r.Add(0, &Send{Content: &wire.Content{Channel: "c", Kind: c.kind}, Done: func(ack *wire.Ack) { outcome = ack }})
			if r.force(); !lost {
				r.Ack(0, &wire.Ack{Attempt: r.sent[0].Attempt, Problem: &wire.Problem{Code: wire.Code_CODE_UNAVAILABLE}})
			}
			if r.Ack(0, &wire.Ack{Attempt: r.last().Attempt, Problem: c.verdict, Term: 1}); outcome.GetProblem().GetCode() != want {
				t.Errorf("%s, old attempt lost %v: the send ended %v, want %v", name, lost, outcome, want)
			}
		}
	}
}
