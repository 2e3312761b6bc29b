package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/testnet"
)

// holding has the user's backend give these rights, dated by the login. So it never lets a revoked user back in.
func holding(n *testnet.Network, user string, rights access.Grant) func(*shardline.Options) {
	login := time.Now()
	return func(o *shardline.Options) {
		o.Grant = func(_ context.Context, device string) (token string, err error) {
			grant := rights
			if grant.Identity, err = identity.Parse(device); err != nil {
				return "", err
			}
			return access.Issue(n.Issuer, user, grant, login, time.Hour)
		}
	}
}

func isDenial(err error) bool { return errors.As(err, new(*shardline.DeniedError)) }

// wantAccess tries a post, a history and a head.
func wantAccess(t *testing.T, peer *shardline.Peer, channel string, reads, posts bool) {
	t.Helper()
	_, posting := peer.Send(t.Context(), channel, nil)
	_, heading := peer.Heads(t.Context(), []string{channel})
	var reading error
	for _, err := range peer.History(t.Context(), shardline.Query{Channel: channel}).Messages() {
		reading = err
	}
	for _, tried := range []struct {
		what    string
		allowed bool
		err     error
	}{{"a post", posts, posting}, {"a head", reads, heading}, {"a history", reads, reading}} {
		if tried.allowed && tried.err != nil || !tried.allowed && !isDenial(tried.err) {
			t.Errorf("in %s, %s gave %v", channel, tried.what, tried.err)
		}
	}
}

func TestAnExceptionWinsOverPrefixesAndMembers(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		read := access.Scope{Prefixes: []string{"club/"}, Members: []string{"dm/"}, Channels: []string{"club/chess/lobby"}}
		write := read
		write.Except = &access.Scope{Channels: []string{"dm/ada/eve"}}
		eve := n.Peer(t, holding(n, "eve", access.Grant{Read: read, Post: write, Except: &access.Scope{Prefixes: []string{"club/chess/"}}}))
		wantAccess(t, eve, "club/go/lobby", true, true)
		wantAccess(t, eve, "club/chess/lobby", false, false)
		wantAccess(t, eve, "club/chess/thread-1", false, false)
		wantAccess(t, eve, "dm/bob/eve", true, true)
		wantAccess(t, eve, "dm/ada/eve", true, false)
	})
}

func TestARevocationUnderAPrefixCoversAClubsThreads(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		backend := holding(n, "eve", access.Grant{Read: access.Everything(), Post: access.Everything()})
		operator, eve := n.Peer(t), n.Peer(t, backend)
		thread := subscribe(t, eve, "chess/thread-1", shardline.Position{})
		// A ban of the one channel with that name, in the same second, must not pass for the same ban.
		at := time.Now()
		for _, extent := range []access.Extent{{Channel: new("chess/")}, {Prefix: new("chess/")}} {
			must(operator.Revoke(t.Context(), must(access.RevokeByAnyClock(n.Issuer, "eve", extent, at, 0))(t)))(t)
		}
		post(t, operator, "chess/thread-1", 1, 1)
		if err := hear(t, thread, 1); !isDenial(err) {
			t.Errorf("the subscription to a thread gave %v", err)
		}
		for i := range 3 {
			n.Restart(t, i)
			n.AwaitReady(t)
		}
		for _, device := range []*shardline.Peer{eve, n.Peer(t, backend)} {
			wantAccess(t, device, "chess/thread-2", false, false)
			wantAccess(t, device, "chess-fans", true, true)
		}
	})
}
