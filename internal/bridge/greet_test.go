package bridge_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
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

func TestAGuestLosesItsRightsToARevocationOrWithItsIssuer(t *testing.T) {
	network, key := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), identity.Generate()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ask := func(l *link.Link, message wire.Message) *wire.Frame {
		l.Send(message)
		frame, err := l.ReadWithin(testnet.Patience)
		check(err)
		return frame
	}
	open := func(user string) *link.Link {
		endpoint, err := link.NewEndpoint(key, nil)
		check(err)
		l, err := endpoint.Dial(t.Context(), network.Map.Bridges[0].Address, network.Map.Bridges[0].Key)
		check(err)
		t.Cleanup(l.Close)
		grant, err := access.Issue(network.Issuer, user, access.Grant{Identity: identity.Of(key), Operator: true, Moderate: access.Everything()}, time.Now(), time.Hour)
		check(err)
		ask(l, &wire.Hello{Version: wire.Version, Network: network.Map.Network[:], MapVersion: network.Map.Version, Grants: []string{grant}})
		return l
	}
	revoked, inOneChannel, dropped := open("ada"), open("bob"), open("cat")
	for user, channel := range map[string]*string{"ada": nil, "bob": new("club")} {
		token, err := access.Revoke(network.Issuer, user, channel, time.Now(), 0)
		check(err)
		ask(dropped, &wire.Revoke{Token: token})
	}
	for l, request := range map[*link.Link]wire.Message{revoked: &wire.Inspect{}, inOneChannel: &wire.Erase{User: "dan"}} {
		if ask(l, request).GetGoodbye().GetCode() != wire.Code_CODE_DENIED {
			t.Errorf("after a revocation, %T was not denied", request)
		}
	}
	draft := *network.Map
	draft.Version, draft.Issuers = draft.Version+1, []identity.Key{identity.Of(identity.Generate())}
	next, err := netmap.Sign(draft, network.Key)
	check(err)
	dropped.Send(wire.SignedMap(next.Signed))
	if ask(dropped, &wire.Erase{User: "dan"}).GetGoodbye().GetCode() != wire.Code_CODE_DENIED {
		t.Error("a dropped issuer's operator may erase")
	}
}
