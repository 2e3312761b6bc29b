package outbox

import (
	"testing"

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
