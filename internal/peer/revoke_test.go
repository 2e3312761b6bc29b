package peer

import (
	"crypto/ed25519"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func orPanic[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestABridgeThatIgnoresPrefixesIsNeverShownOneAndIsNamed(t *testing.T) {
	key, listener := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), orPanic(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	old := netmap.Bridge{Name: "old", Key: identity.Of(key), Address: listener.Addr().String()}
	m, endpoint, shown := &netmap.Map{Bridges: []netmap.Bridge{old}}, orPanic(link.NewEndpoint(key, nil)), make(chan string, 1)
	go func() {
		l := orPanic(endpoint.Accept(t.Context(), orPanic(listener.Accept())))
		defer l.Close()
		orPanic(l.Read())
		shown <- orPanic(l.Read()).GetRevoke().Token
		l.Send(&wire.Revoked{Problem: wire.Problemf(wire.Code_CODE_DENIED, "bad revocation")})
		_, _ = l.Read()
	}()
	token := orPanic(access.RevokeByAnyClock(key, "eve", access.Extent{Prefix: new("chess/")}, time.Now(), 0))
	if err := Deposit(t.Context(), endpoint, m, old, []string{token}); err == nil || !strings.Contains(err.Error(), "upgrade all the bridges") {
		t.Errorf("it gave %v", err)
	}
	if <-shown != "" {
		t.Error("the bridge would have banned the user from every channel")
	}
	receipt := access.SignReceipt(m.Network, old.Name, key, &wire.Ban{User: "eve", Channel: "chess/"})
	if names := access.MisreadBy(m, &wire.Ban{User: "eve", Channel: "chess/", Prefix: true}, []*wire.BanReceipt{receipt}); !slices.Equal(names, []string{"old"}) {
		t.Errorf("its receipt for one channel names %q", names)
	}
}
