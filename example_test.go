package shardline_test

import (
	"context"
	"fmt"

	"github.com/shardline/shardline"
)

func Example() {
	options, stop := startNetwork()
	defer stop()
	ctx := context.Background()

	peer, err := shardline.Open(ctx, options())
	check(err)
	defer peer.Close()
	subscription, err := peer.Subscribe(ctx, map[string]shardline.Position{"chess-club": shardline.Now()})
	check(err)

	ack, err := peer.Send(ctx, "chess-club", []byte("1. e4"))
	check(err)
	fmt.Println("saved as number", ack.Seq)

	for event, err := range subscription.Events(ctx) {
		check(err)
		if event.Kind == shardline.EventMessage {
			fmt.Printf("%s: %s\n", event.Message.User, event.Message.Payload)
			break
		}
	}
	// Output:
	// saved as number 1
	// user-1: 1. e4
}

// A pipeline of sends, and then the newest two of them, newest first.
func ExamplePeer_History() {
	options, stop := startNetwork()
	defer stop()
	ctx := context.Background()
	peer, err := shardline.Open(ctx, options())
	check(err)
	defer peer.Close()

	var last *shardline.Pending
	for _, move := range []string{"1. e4", "1... c5", "2. Nf3"} {
		last = peer.SendAsync("chess-club", []byte(move), shardline.Behind(last))
	}
	_, err = last.Wait(ctx)
	check(err)

	history := peer.History(ctx, shardline.Query{Channel: "chess-club", Limit: 2, Descending: true})
	for message, err := range history.Messages() {
		check(err)
		fmt.Printf("%d %s\n", message.Seq, message.Payload)
	}
	fmt.Println("more:", history.End().More)
	// Output:
	// 3 2. Nf3
	// 2 1... c5
	// more: true
}

// A stored cursor brings exactly what was missed, on any peer.
func ExampleAt() {
	options, stop := startNetwork()
	defer stop()
	ctx := context.Background()
	peer, err := shardline.Open(ctx, options())
	check(err)
	defer peer.Close()
	for _, text := range []string{"seen", "missed", "missed too"} {
		_, err := peer.Send(ctx, "news", []byte(text))
		check(err)
	}
	var stored shardline.Cursor
	for seen, err := range peer.History(ctx, shardline.Query{Channel: "news", Limit: 1}).Messages() {
		check(err)
		stored = seen.Cursor()
	}

	subscription, err := peer.Subscribe(ctx, map[string]shardline.Position{"news": shardline.At(stored)})
	check(err)
	for event, err := range subscription.Events(ctx) {
		check(err)
		if event.Kind == shardline.EventCaughtUp {
			break
		}
		if event.Kind == shardline.EventMessage {
			fmt.Printf("%s\n", event.Message.Payload)
			stored = event.Cursor
		}
	}
	fmt.Println("now at", stored.Seq)
	// Output:
	// missed
	// missed too
	// now at 3
}
