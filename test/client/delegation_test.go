package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

var agentRights = access.Grant{Read: access.Everything(), Post: access.Everything(), Moderate: access.Everything(), ActFor: true}

func withAgent(t *testing.T, test func(t *testing.T, n *testnet.Network, agent *shardline.Peer)) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		test(t, n, n.Peer(t, holding(n, "backend", agentRights)))
	})
}

func TestKeysAndDeletionsFollowTheUserThatABackendActsFor(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		ada := n.Peer(t, holding(n, "ada", access.Grant{Post: access.Everything()}))
		send := func(peer *shardline.Peer, options ...shardline.SendOption) shardline.ID {
			return must(peer.Send(t.Context(), "club", []byte("hello"), append(options, shardline.WithKey("k"))...))(t).ID
		}
		adas, bobs, own := send(agent, shardline.As("ada")), send(agent, shardline.As("bob")), send(agent)
		if send(ada) != adas || send(n.Peer(t, holding(n, "other backend", agentRights)), shardline.As("bob")) != bobs {
			t.Error("a repeat through another device was saved again")
		}
		var users []string
		for message, err := range agent.History(t.Context(), shardline.Query{Channel: "club"}).Messages() {
			users = append(users, must(message, err)(t).User)
		}
		if !slices.Equal(users, []string{"ada", "bob", "backend"}) {
			t.Errorf("the posts are by %q", users)
		}
		if _, err := agent.Delete(t.Context(), "club", own, shardline.As("bob")); !isDenial(err) {
			t.Errorf("with the backend's right to moderate, bob's deletion of another's post gave %v", err)
		}
		must(agent.Delete(t.Context(), "club", bobs, shardline.As("bob")))(t)
		must(ada.Delete(t.Context(), "club", adas))(t)
	})
}

func TestOnlyAGrantWithActForActsForAUserAndOnlyWhereItMayPost(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		narrow := n.Peer(t, holding(n, "narrow", access.Grant{Post: access.Scope{Members: []string{"dm/"}}, ActFor: true}))
		must(narrow.Send(t.Context(), "dm/ada/bob", nil, shardline.As("ada")))(t)
		began := time.Now()
		for _, peer := range []*shardline.Peer{narrow, n.Peer(t)} {
			if _, err := peer.Send(t.Context(), "dm/ada/bob", nil, shardline.As("eve")); !isDenial(err) || time.Since(began) > 2*time.Second {
				t.Errorf("after %v, it gave %v", time.Since(began), err)
			}
		}
		if _, err := agent.Send(t.Context(), "club", nil, shardline.As("")); !errors.Is(err, shardline.ErrInvalid) {
			t.Errorf("a post for nobody gave %v", err)
		}
	})
}

func TestEachUsersPostsKeepTheirOrderThroughRestartsOfBridges(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		const users, each = 7, 60
		var sends []*shardline.Pending
		for i := range users * each {
			sends = append(sends, agent.SendAsync("club", payload("club", i/users), shardline.As(fmt.Sprint("user-", i%users))))
			if time.Sleep(time.Millisecond); i%150 == 75 {
				n.Restart(t, i/150)
				n.AwaitReady(t)
			}
		}
		for _, send := range sends {
			must(send.Wait(t.Context()))(t)
		}
		had := map[string]int{}
		for message, err := range agent.History(t.Context(), shardline.Query{Channel: "club"}).Messages() {
			if !bytes.Equal(must(message, err)(t).Payload, payload("club", had[message.User])) {
				t.Fatalf("%s has %q after %d posts", message.User, message.Payload, had[message.User])
			}
			had[message.User]++
		}
		if len(had) != users || had["user-0"] != each {
			t.Errorf("the history has %v", had)
		}
	})
}

func TestARevokedUserStaysOutUntilABackendsGrantReadmitsIt(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		operator := n.Peer(t)
		revoke := func(user string, extent access.Extent) {
			must(operator.Revoke(t.Context(), must(access.RevokeByAnyClock(n.Issuer, user, extent, time.Now(), 0))(t)))(t)
			time.Sleep(time.Second)
		}
		want := func(peer *shardline.Peer, user, channel string, saved bool) {
			t.Helper()
			began := time.Now()
			_, err := peer.Send(t.Context(), channel, nil, shardline.As(user))
			if saved && err != nil || !saved && !isDenial(err) || time.Since(began) > 5*time.Second {
				t.Errorf("after %v, a post of %s's in %s gave %v", time.Since(began), user, channel, err)
			}
		}
		revoke("eve", access.Extent{Prefix: new("chess/")})
		renewed := n.Peer(t, holding(n, "backend", agentRights))
		for _, peer := range []*shardline.Peer{agent, renewed} {
			want(peer, "eve", "chess/lobby", false)
			want(peer, "eve", "go/lobby", true)
			want(peer, "ada", "chess/lobby", true)
		}
		rights := agentRights
		rights.Readmit = []string{"eve"}
		forgiving := n.Peer(t, holding(n, "backend", rights))
		want(forgiving, "eve", "chess/lobby", true)
		revoke("eve", access.Extent{})
		want(forgiving, "eve", "go/lobby", false)
		revoke("backend", access.Extent{Channel: new("go/lobby")})
		want(agent, "ada", "go/lobby", false)
	})
}
