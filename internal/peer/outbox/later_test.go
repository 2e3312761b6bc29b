package outbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestARepeatLeavesTheOneSavedWriteAmongManyDoubtfulOnes(t *testing.T) {
	const doubtful, none = 3 * keyed.MaxLater, -1
	for _, c := range []struct {
		saved int
		// late has it land only as its last attempt lapses.
		late bool
	}{{0, false}, {keyed.MaxLater / 2, false}, {doubtful / 2, false}, {doubtful - 1, true}, {none, false}} {
		r, home := newWritingRig(), &entryHome{salts: map[string][]byte{}}
		r.write("older")
		r.Ack(r.now, &wire.Ack{Attempt: 1, Problem: &wire.Problem{Code: wire.Code_CODE_OVERLOADED}})
		want, delayed := "older", (*wire.Send)(nil)
		for i := range doubtful {
			r.write(fmt.Sprint("newer ", i))
			if r.pass(Patience + reviewEvery); i == c.saved {
				want, delayed = fmt.Sprint("newer ", i), r.sent[len(r.sent)-1].Send
			}
		}
		outcome := r.write("older")
		for next := len(r.sent) - 1; *outcome == nil; r.pass(time.Millisecond) {
			if delayed != nil && (!c.late || r.now.Milliseconds() >= delayed.Content.ExpiresMs) {
				home.answer(delayed.Content, delayed.Order)
				delayed = nil
			}
			for ; next < len(r.sent) && *outcome == nil; next++ {
				ack := home.answer(r.sent[next].Content, r.sent[next].Order)
				if ack.Attempt, ack.Term = r.sent[next].Attempt, 1; ack.Problem != nil {
					ack.Problem.LaterUnsavedMs = r.now.Milliseconds()
				}
				r.Ack(r.now, ack)
			}
		}
		if home.value != want || (*outcome).Problem != nil {
			t.Errorf("%+v: the entry has %q, and the repeat gave %v", c, home.value, *outcome)
		}
	}
}
