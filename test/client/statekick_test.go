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

func TestAFollowerOfAQuietChannelLearnsOfItsGrantsEndAsASubscriberDoes(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, _ *shardline.Peer) {
		// One peer asks its backend only once a second, so the two would hold each other up.
		phone, laptop := n.Peer(t, holding(n, "eve", access.Grant{})), n.Peer(t, holding(n, "eve", access.Grant{}))
		for _, device := range []*shardline.Peer{phone, laptop} {
			must(0, device.AddGrant(must(n.Grant("eve", access.Everything(), 4*time.Second)(t.Context(), device.Status().Identity.String()))(t)))(t)
		}
		follower := followState(t, phone, shardline.StateQuery{})
		if err := hear(t, subscribe(t, laptop, "club", shardline.Now()), 1); !isDenial(err) {
			t.Fatalf("the subscriber got %v", err)
		}
		if _, err := follower.want(t, time.Second, ""); !isDenial(err) {
			t.Errorf("a second after the subscriber's denial, the follower has %v", err)
		}
	})
}

func revokeInClub(t *testing.T, n *testnet.Network, by *shardline.Peer, user string) {
	t.Helper()
	revocation := must(access.RevokeByAnyClock(n.Issuer, user, access.Extent{Prefix: new("club")}, time.Now(), 0))(t)
	must(by.Revoke(t.Context(), revocation))(t)
}
