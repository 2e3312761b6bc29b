package bridge_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestInspectingEndsWithTheGrant(t *testing.T) {
	const lifetime = 4 * time.Second
	network, key := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), identity.Generate()
	endpoint, err := link.NewEndpoint(key, nil)
	if err != nil {
		t.Fatal(err)
	}
	l, err := endpoint.Dial(t.Context(), network.Map.Bridges[0].Address, network.Map.Bridges[0].Key)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	ask := func(message wire.Message) *wire.Frame {
		l.Send(message)
		frame, err := l.ReadWithin(testnet.Patience)
		if err != nil {
			t.Fatal(err)
		}
		return frame
	}
	grant, err := access.Issue(network.Issuer, "ada", access.Grant{Identity: identity.Of(key), Operator: true}, time.Now(), lifetime)
	if err != nil {
		t.Fatal(err)
	}
	ask(&wire.Hello{Version: wire.Version, Network: network.Map.Network[:], MapVersion: network.Map.Version, Grants: []string{grant}})
	if answer := ask(&wire.Inspect{}); answer.GetReport() == nil {
		t.Fatalf("a current grant got %v", answer)
	}
	time.Sleep(lifetime + time.Second)
	if ask(&wire.Inspect{}).GetGoodbye().GetCode() != wire.Code_CODE_DENIED {
		t.Error("a grant that has ended was not denied")
	}
}
