package outbox

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestTheRepeatOfAForgottenWriteLeavesANewerValue(t *testing.T) {
	home := &entryHome{salts: map[string][]byte{}}
	write := func(order *writeOrder, value string) {
		send := contentOfWrite("mood", value)
		if made := order.begin(send); !made.overtaken() {
			order.end(made, home.answer(send, made.order()))
		}
	}
	order := &writeOrder{user: "ada"}
	order.end(order.begin(contentOfWrite("mood", "older")), &wire.Ack{Problem: &wire.Problem{Code: wire.Code_CODE_OVERLOADED}})
	write(order, "newer")
	if write(order, "older"); home.value != "newer" {
		t.Fatal("even a client that remembers the first try overwrites the newer value")
	}
	// This client has restarted without a folder.
	if write(&writeOrder{user: "ada"}, "older"); home.value != "newer" {
		t.Skip("expected to fail, see journal/bugs/forgotten-write-repeat-wins.md")
	}
	t.Error("the bug is mended, so make this an ordinary test")
}

func TestKnownARepeatBehindManyDoubtsLeavesTheSavedWriteUnderALeaderOfRelease0110(t *testing.T) {
	const doubtful = 3 * keyed.MaxLater
	r, home := newWritingRig(), &entryHome{salts: map[string][]byte{}}
	r.write("older")
	r.Ack(r.now, &wire.Ack{Attempt: 1, Problem: &wire.Problem{Code: wire.Code_CODE_OVERLOADED}})
	for i := range doubtful {
		r.write(fmt.Sprint("newer ", i))
		if r.pass(Patience + reviewEvery); i == doubtful/2 {
			last := r.sent[len(r.sent)-1]
			home.answer(last.Content, last.Order)
		}
	}
	next := len(r.sent)
	outcome := r.write("older")
	for ; *outcome == nil; r.pass(time.Millisecond) {
		for ; next < len(r.sent) && *outcome == nil; next++ {
			// Such a leader does not know that an attempt is only to look the later writes up.
			ack := home.answer(r.sent[next].Content, &wire.WriteOrder{Later: r.sent[next].Order.Later})
			ack.Attempt, ack.Term = r.sent[next].Attempt, 1
			r.Ack(r.now, ack)
		}
	}
	if home.value == "older" {
		t.Skip("expected to fail, see journal/bugs/repeat-behind-many-doubts-overwrites.md")
	}
	t.Error("the bug is mended, so make this an ordinary test")
}
