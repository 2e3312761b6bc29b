package outbox

import (
	"fmt"
	"testing"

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

func TestARepeatLeavesTheOneSavedWriteAmongManyDoubtfulOnes(t *testing.T) {
	valueAfter := func(doubtful int) string {
		home, order := &entryHome{salts: map[string][]byte{}}, &writeOrder{user: "ada"}
		order.end(order.begin(contentOfWrite("mood", "older")), &wire.Ack{Problem: &wire.Problem{Code: wire.Code_CODE_OVERLOADED}})
		for i := range doubtful {
			send := contentOfWrite("mood", fmt.Sprint("newer ", i))
			send.Salt = []byte(send.Key)
			made := order.begin(send)
			if made.noteSalt(send.Salt); i == keyed.MaxLater/2 {
				home.answer(send, made.order())
			}
			order.end(made, &wire.Ack{Problem: &wire.Problem{Code: wire.Code_CODE_UNKNOWN}})
		}
		repeat := contentOfWrite("mood", "older")
		home.answer(repeat, order.begin(repeat).order())
		return home.value
	}
	if valueAfter(keyed.MaxLater) == "older" {
		t.Fatal("even a repeat that names all the later writes overwrites one")
	} else if valueAfter(keyed.MaxLater+1) == "older" {
		t.Skip("expected to fail, see journal/order-of-writes.md")
	}
	t.Error("the bug is mended, so make this an ordinary test")
}
