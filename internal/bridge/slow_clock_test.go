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

// The network's time is two hours ahead of this machine's, so a bridge that falls back on the machine's is slow.
func TestASlowBridgeWithoutAQuorumRefusesAnOperatorsExpiredGrant(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Ahead: 2 * time.Hour})
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	key, to := identity.Generate(), n.Map.Bridges[0]
	grant, err := access.Issue(n.Issuer, "operator", access.Grant{Identity: identity.Of(key), Operator: true}, time.Now(), time.Hour)
	check(err)
	endpoint, err := link.NewEndpoint(key, nil)
	check(err)
	inspects := func(tokens ...string) bool {
		l, err := endpoint.Dial(t.Context(), to.Address, to.Key)
		check(err)
		defer l.Close()
		l.Queue(&wire.Hello{Version: wire.Version, Network: n.Map.Network[:], Role: wire.Role_ROLE_GUEST, Grants: append(tokens, grant)})
		for l.Send(&wire.Inspect{}); ; {
			frame, err := l.ReadWithin(testnet.Patience)
			check(err)
			if frame.GetReport() != nil || frame.GetGoodbye() != nil {
				return frame.GetReport() != nil
			}
		}
	}
	vouched := access.SignPresence(n.Issuer, identity.Of(key))
	if inspects() || inspects(vouched) {
		t.Fatal("the grant is taken though the bridge knows the time")
	}
	for _, b := range n.Bridges {
		check(b.Close())
	}
	if n.Restart(t, 0); inspects() {
		t.Error("the bridge has judged the grant by its own clock")
	}
	if inspects(access.SignPresence(key, identity.Of(key))) || inspects(access.SignPresence(n.Issuer, to.Key)) {
		t.Error("a stranger's word counts, or one for another link")
	}
	if !inspects(vouched) {
		t.Error("whoever has the issuer's key cannot look at a stalled network")
	}
}
