package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// The simulator's lying relays meet a checksum in place of this check.
func TestASealVouchesOnlyForWhatABridgeSealed(t *testing.T) {
	key := identity.Generate()
	m := &netmap.Map{Network: identity.Of(identity.Generate()), Bridges: []netmap.Bridge{{Key: identity.Of(key)}}}
	runOf := func(payload string) chain.Run {
		fields := chain.Fields{ID: chain.NewID(0, 0, 0, 1), User: "ada", Key: "k", Payload: []byte(payload)}
		run, err := chain.NewRun(0, chain.Hash{}, chain.AppendRecord(nil, fields))
		if err != nil {
			t.Fatal(err)
		}
		return run
	}
	run := runOf("hello")
	sealed := access.Notary{Network: m.Network, Key: key}.Seal("club", 0, run)
	byPeer := access.Notary{Network: m.Network, Key: identity.Generate()}.Seal("club", 0, run)
	passes := func(channel string, run chain.Run, seal *wire.Seal) bool {
		return access.NewChecker().Seal(m, channel, run, seal)
	}
	if !passes("club", run, sealed) {
		t.Fatal("a bridge's seal was refused")
	}
	for name, passed := range map[string]bool{
		"another payload":          passes("club", runOf("hullo"), sealed),
		"another channel":          passes("other", run, sealed),
		"another epoch":            passes("club", run, &wire.Seal{Signer: sealed.Signer, Epoch: 1, Signature: sealed.Signature}),
		"another network":          passes("club", run, access.Notary{Key: key}.Seal("club", 0, run)),
		"no seal":                  passes("club", run, nil),
		"a peer's seal":            passes("club", run, byPeer),
		"a peer's, named a bridge": passes("club", run, &wire.Seal{Signer: sealed.Signer, Signature: byPeer.Signature}),
	} {
		if passed {
			t.Errorf("%s passed", name)
		}
	}
}

func TestUnsettledSendsPastTheirBytesAreRefusedWithAHint(t *testing.T) {
	const fit = 64 << 20 / shardline.MaxPayloadBytes
	n := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	peer := n.Peer(t)
	for _, bridge := range n.Bridges {
		if err := bridge.Close(); err != nil {
			t.Fatal(err)
		}
	}
	payload := make([]byte, shardline.MaxPayloadBytes)
	for range fit {
		peer.SendAsync("club", payload)
	}
	_, err := peer.Send(testnet.Context(t), "one more", payload)
	if refused, ok := errors.AsType[*shardline.RefusedError](err); !ok || refused.RetryAfter <= 0 || !strings.Contains(err.Error(), "unsettled") {
		t.Errorf("want a refusal that names its cause, with a hint, and got %v", err)
	}
}
