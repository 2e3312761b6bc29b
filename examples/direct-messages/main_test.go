package main

import (
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestBobFindsTheConversationInHisInbox(t *testing.T) {
	network := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 3})
	// Her notice names a conversation that no channel can hold.
	stranger, err := open(testnet.Context(t), network.Options(), network.Issuer, strings.Repeat("x", 122))
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	if err := stranger.SetState(testnet.Context(t), "inbox/bob", shardline.StateKey{Name: "to/bob"}, nil); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if err := converse(testnet.Context(t), network.Options(), network.Issuer, &out); err != nil {
		t.Fatal(err)
	}
	if want := `"ada" in "dm/ada/bob": "Lunch?"` + "\n"; out.String() != want {
		t.Fatalf("printed %q, want %q", out.String(), want)
	}
}
