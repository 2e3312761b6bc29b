package main

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/test/rig/testnet"
)

func TestBobFindsTheConversationInHisInbox(t *testing.T) {
	network := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 3})
	var out strings.Builder
	if err := converse(testnet.Context(t), network.Options(), network.Issuer, &out); err != nil {
		t.Fatal(err)
	}
	if want := `"ada" in "dm/ada/bob": "Lunch?"` + "\n"; out.String() != want {
		t.Fatalf("printed %q, want %q", out.String(), want)
	}
}
