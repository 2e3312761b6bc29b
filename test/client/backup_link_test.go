package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/bridge/bans"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// followAsBackup opens the link of an empty following backup, up to its first round.
func followAsBackup(t *testing.T, n *testnet.Network, lifetime time.Duration) *link.Link {
	t.Helper()
	key, to := identity.Generate(), n.Map.Bridges[0]
	grant := must(access.Issue(n.Issuer, "backup", access.Grant{Identity: identity.Of(key), Tail: true}, time.Now(), lifetime))(t)
	l := must(must(link.NewEndpoint(key, n.Cables.Dial(testnet.Peers)))(t).Dial(t.Context(), to.Address, to.Key))(t)
	t.Cleanup(l.Close)
	l.Send(&wire.Hello{
		Version: wire.Role_ROLE_BACKUP.Version(), Network: n.Map.Network[:], Role: wire.Role_ROLE_BACKUP, Grants: []string{grant},
		Bans: &wire.BanQuery{Buckets: new(bans.Set).Buckets()},
	})
	l.Send(wire.Group(savepb.Encode(&savepb.Packet{Kind: &savepb.Packet_Inquiry{Inquiry: true}, ReleaseLevel: feature.Level})))
	l.Send(wire.Group(savepb.Encode(&savepb.Packet{Kind: &savepb.Packet_End{End: new(savepb.Progress)}})))
	takeRound(t, l)
	return l
}

// takeRound returns the revoked users, and the last map, that come before a round's end.
func takeRound(t *testing.T, l *link.Link) (revoked map[string]bool, signedMap string) {
	t.Helper()
	l.Send(wire.Group(savepb.Encode(&savepb.Packet{Kind: &savepb.Packet_Merge{Merge: new(savepb.Merge)}})))
	revoked = map[string]bool{}
	for packet := new(savepb.Packet); packet.GetEnd() == nil; {
		frame := must(l.ReadWithin(testnet.Patience))(t)
		for _, ban := range frame.GetBanAnswer().GetBans() {
			revoked[ban.User] = true
		}
		if frame.GetMap() != "" {
			signedMap = frame.GetMap()
		}
		must(0, packet.UnmarshalVTUnsafe(frame.GetGroup()))(t)
	}
	return revoked, signedMap
}

func TestABackupsRoundBringsTheRevocationsAndMapsFromBeforeIt(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		l := followAsBackup(t, n, time.Hour)
		for i := range 3 {
			user := fmt.Sprint("eve-", i)
			must(revokeByMap(t, n, user))(t)
			if revoked, _ := takeRound(t, l); !revoked[user] {
				t.Errorf("a round has ended without the revocation of %s", user)
			}
		}
		n = changeMap(t, n, func(m *netmap.Map) { m.Issuers = []identity.Key{m.Issuers[0], identity.Of(identity.Generate())} })
		time.Sleep(time.Second)
		dropped := changeMap(t, n, func(m *netmap.Map) { m.Issuers = []identity.Key{identity.Of(n.Issuer)} }).Map
		testnet.Eventually(t, "two bridges have the drop", func() bool { return n.Bridges[2].Status("").MapVersion == dropped.Version })
		if _, signed := takeRound(t, l); signed != dropped.Signed {
			t.Error("a round has ended without the map")
		}
	})
}

func TestABackupsLinkEndsWithItsRightThoughItOnlyPings(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		wantDenial := func(l *link.Link, after string) {
			for range 4 {
				time.Sleep(time.Second / 2)
				if l.Send(&wire.Ping{}); must(l.ReadWithin(testnet.Patience))(t).GetGoodbye().GetCode() == wire.Code_CODE_DENIED {
					return
				}
			}
			t.Errorf("the link is open 2 s after %s", after)
		}
		brief := followAsBackup(t, n, 2*time.Second)
		time.Sleep(time.Until(time.Now().Add(2 * time.Second).Truncate(time.Second)))
		wantDenial(brief, "its grant's end")
		lasting := followAsBackup(t, n, time.Hour)
		must(revokeByMap(t, n, "backup"))(t)
		wantDenial(lasting, "a revocation")
	})
}
