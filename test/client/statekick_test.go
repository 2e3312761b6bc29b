package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestARevocationEndsAFollowerOfAQuietChannel(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		follower := followState(t, n.Peer(t, holding(n, "eve", memberRights)), shardline.StateQuery{})
		time.Sleep(2 * time.Second)
		revokeInClub(t, n, agent, "eve")
		if _, err := follower.want(t, 5*time.Second, ""); !isDenial(err) {
			t.Errorf("a revoked follower got %v", err)
		}
	})
}

func TestAFollowerThatIsGrantedAgainOutlastsARevocation(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		eve := n.Peer(t, func(o *shardline.Options) {
			o.Grant = func(ctx context.Context, device string) (string, error) {
				var fresh shardline.Options
				holding(n, "eve", memberRights)(&fresh)
				return fresh.Grant(ctx, device)
			}
		})
		follower := followState(t, eve, shardline.StateQuery{})
		time.Sleep(2 * time.Second)
		revokeInClub(t, n, agent, "eve")
		set(t, agent, shardline.StateKey{Name: "topic", Shared: true}, "chess")
		must(follower.want(t, 5*time.Second, "0 topic =chess"))(t)
	})
}

func TestAFollowerOfAQuietChannelLearnsOfItsGrantsEndInTheTimePromisedToASubscriber(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, _ *shardline.Peer) {
		const life, promised = 4 * time.Second, 5 * time.Second
		eve, began := n.Peer(t, holding(n, "eve", access.Grant{})), time.Now()
		must(0, eve.AddGrant(must(n.Grant("eve", access.Everything(), life)(t.Context(), eve.Status().Identity.String()))(t)))(t)
		follower := followState(t, eve, shardline.StateQuery{})
		if _, err := follower.want(t, life+promised-time.Since(began), ""); !isDenial(err) {
			t.Errorf("the follower has %v", err)
		}
	})
}

func revokeInClub(t *testing.T, n *testnet.Network, by *shardline.Peer, user string) {
	t.Helper()
	revocation := must(access.RevokeByAnyClock(n.Issuer, user, access.Extent{Prefix: new("club")}, time.Now(), 0))(t)
	must(by.Revoke(t.Context(), revocation))(t)
}
