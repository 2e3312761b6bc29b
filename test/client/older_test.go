package client_test

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAProgramOfAnOlderProtocolIsToldToUpgrade(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	bridge, endpoint := network.Map.Bridges[0], must(link.NewEndpoint(identity.Generate(), nil))(t)
	for _, role := range []wire.Role{wire.Role_ROLE_GUEST, wire.Role_ROLE_PRIMARY, wire.Role_ROLE_GROUP} {
		l := must(endpoint.Dial(t.Context(), bridge.Address, bridge.Key))(t)
		t.Cleanup(l.Close)
		l.Send(&wire.Hello{Version: role.Version() - 1, Network: network.Map.Network[:], Role: role})
		if goodbye := answer(t, l, (*wire.Frame).GetGoodbye); goodbye.Code != wire.Code_CODE_INCOMPATIBLE || !strings.Contains(goodbye.Detail, "upgrade") {
			t.Errorf("%v got %v", role, goodbye)
		}
	}
}

func TestNobodyCanSendALostRecordOrASendWithoutContent(t *testing.T) {
	t.Parallel()
	l := bareLink(t, testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), identity.Generate(), "ada")
	l.Send(&wire.Send{Attempt: 1, Content: &wire.Content{Kind: wire.Kind_KIND_LOST, Channel: "club", Key: "k", Salt: make([]byte, chain.SaltBytes)}})
	if ack := answer(t, l, (*wire.Frame).GetAck); ack.Problem.GetCode() != wire.Code_CODE_INVALID {
		t.Errorf("a lost record got %v", ack)
	}
	l.Send(&wire.Send{Attempt: 2})
	if goodbye := answer(t, l, (*wire.Frame).GetGoodbye); goodbye.Code != wire.Code_CODE_INVALID {
		t.Errorf("a send without content got %v", goodbye)
	}
}
