package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/testnet"
)

func grantFor(t *testing.T, network *testnet.Network, peer *shardline.Peer, user, channel string) string {
	t.Helper()
	issue := network.Grant(user, access.Scope{Channels: []string{channel}}, time.Hour)
	return must(issue(t.Context(), peer.Status().Identity.String()))(t)
}

func restartAll(t *testing.T, network *testnet.Network) {
	t.Helper()
	for i := range network.Bridges {
		network.Restart(t, i)
		network.AwaitReady(t)
	}
}

func TestAnotherUsersGrantDoesNotChangeWhoPosts(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	peer := network.Peer(t, func(o *shardline.Options) { o.Grant = network.Grant("ada", access.Everything(), time.Hour) })
	if _, denied := errors.AsType[*shardline.DeniedError](peer.AddGrant(grantFor(t, network, peer, "bob", "club"))); !denied {
		t.Error("AddGrant took another user's grant")
	}
	restartAll(t, network)
	s := subscribe(t, peer, "club", shardline.Now())
	post(t, peer, "club", 1, 1)
	if user := next(t, s, shardline.EventMessage).Message.User; user != "ada" {
		t.Errorf("after a reconnect ada's peer posts as %q", user)
	}
	post(t, peer, "lobby", 1, 1)
}

func TestEveryGrantThatAddGrantTakesStaysInForce(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	peer := network.Peer(t, func(o *shardline.Options) {
		o.Grant = network.Grant("ada", access.Scope{Channels: []string{"lobby"}}, time.Hour)
	})
	channels := []string{"lobby"}
	for i := range access.MaxGrants + 1 {
		channel := fmt.Sprint("club-", i)
		err := peer.AddGrant(grantFor(t, network, peer, "ada", channel))
		if _, denied := errors.AsType[*shardline.DeniedError](err); denied && i > access.MaxGrants/2 {
			break
		}
		channels = append(channels, must(channel, err)(t))
	}
	must(peer.Heads(t.Context(), channels))(t)
	restartAll(t, network)
	must(peer.Heads(t.Context(), channels))(t)
}

func TestAGrantThatEndsDuringAnOutageEndsItsSubscription(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	const lifetime = 4 * time.Second
	var issued atomic.Bool
	peer := network.Peer(t, func(o *shardline.Options) {
		o.Grant = func(ctx context.Context, identity string) (string, error) {
			if issued.Swap(true) {
				return "", errors.New("the user is suspended")
			}
			return network.Grant("brief", access.Everything(), lifetime)(ctx, identity)
		}
	})
	subscription := subscribe(t, peer, "club", shardline.Now())
	for _, b := range network.Bridges {
		must(0, b.Close())(t)
	}
	time.Sleep(lifetime)
	for i := range network.Bridges {
		network.Restart(t, i)
	}
	for event, err := range subscription.Events(testnet.Context(t)) {
		if must(event, err)(t).Kind == shardline.EventDenied {
			return
		}
	}
	t.Error("the subscription ended without its event")
}

func TestAPeerThatWasOfflinePastItsGrantRenewsItInTime(t *testing.T) {
	t.Parallel()
	returnPastAGrant(t, 0)
}

func TestAReturningPeerTriesItsBackendAgainSoon(t *testing.T) {
	t.Parallel()
	returnPastAGrant(t, 1)
}

// returnPastAGrant has the backend fail some more times once the peer is back.
func returnPastAGrant(t *testing.T, failures int) {
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	var offline, back atomic.Bool
	peer := network.Peer(t, func(o *shardline.Options) {
		o.Grant = func(ctx context.Context, identity string) (string, error) {
			if offline.Load() {
				return "", errors.New("no route to the backend")
			}
			if back.Load() && failures > 0 {
				failures--
				return "", errors.New("the backend is busy")
			}
			return network.Grant("ada", access.Everything(), 4*time.Second)(ctx, identity)
		}
	})
	subscription := subscribe(t, peer, "club", shardline.Now())
	offline.Store(true)
	for _, b := range network.Bridges {
		must(0, b.Close())(t)
	}
	// By then the callback is tried only every 8 s.
	time.Sleep(10 * time.Second)
	back.Store(true)
	offline.Store(false)
	for i := range network.Bridges {
		network.Restart(t, i)
	}
	network.AwaitReady(t)
	must(network.Peer(t).Send(t.Context(), "club", []byte("hello")))(t)
	for event, err := range subscription.Events(testnet.Context(t)) {
		switch must(event, err)(t).Kind {
		case shardline.EventDenied:
			t.Fatal("the subscription was denied, though the backend would have renewed the grant")
		case shardline.EventMessage:
			return
		}
	}
	t.Error("the subscription ended")
}

func TestRevokedGrantsGiveTheirPlacesToNewOnes(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	peer := network.Peer(t, func(o *shardline.Options) { o.Grant = network.Grant("ada", access.Scope{}, time.Hour) })
	add := func(channel string, issued time.Time) error {
		grant := access.Grant{Identity: must(identity.Parse(peer.Status().Identity.String()))(t), Post: access.Scope{Channels: []string{channel}}}
		return peer.AddGrant(must(access.Issue(network.Issuer, "ada", grant, issued, time.Hour))(t))
	}
	earlier := time.Now().Add(-time.Minute)
	for i := range 60 {
		must(0, add(fmt.Sprint("club-", i), earlier))(t)
	}
	post(t, peer, "club-59", 1, 1)
	must(peer.Revoke(t.Context(), must(access.Revoke(network.Issuer, "ada", nil, earlier, 0))(t)))(t)
	if _, err := peer.Send(t.Context(), "club-59", nil); err == nil {
		t.Fatal("a revoked grant still posts")
	}
	for i := range 60 {
		must(0, add(fmt.Sprint("club-", i), time.Now()))(t)
	}
	post(t, peer, "club-59", 2, 2)
	if add("one more", time.Now()) == nil {
		t.Error("a grant that is in force has lost its place")
	}
}
