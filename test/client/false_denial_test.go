package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

// afterLockOut makes each kind of request just after mend, on a peer whose grant ran out long ago.
func afterLockOut(t *testing.T, mend func(*testing.T, *phone)) {
	for name, request := range map[string]func(*testing.T, *phone){
		"send":  func(t *testing.T, p *phone) { post(t, p.Peer, "club", 1, 1) },
		"heads": func(t *testing.T, p *phone) { must(p.Heads(t.Context(), []string{"club"}))(t) },
		"state": func(t *testing.T, p *phone) { must(p.State(t.Context(), shardline.StateQuery{Channel: "club"}))(t) },
		"listen": func(t *testing.T, p *phone) {
			if heard := heardIn(t, must(p.Listen("club"))(t), 10*time.Second); len(heard) == 0 || heard[len(heard)-1] != "0" {
				t.Errorf("the listener got %q", heard)
			}
		},
		"subscribe": func(t *testing.T, p *phone) {
			s := subscribe(t, p.Peer, "club", shardline.Now())
			post(t, p.writer, "club", 1, 1)
			expect(t, s, "club", 1, 1)
		},
		"watch": func(t *testing.T, p *phone) {
			w := must(p.Watch([]string{"club"}, shardline.WatchOptions{}))(t)
			post(t, p.writer, "club", 1, 1)
			awaitFirstPost(t, w)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withPhone(t, func(t *testing.T, p *phone) {
				p.setBackend(failing)
				time.Sleep(phoneGrantLife + 2*time.Minute)
				_, err := p.Send(t.Context(), "club", nil)
				if _, denied := errors.AsType[*shardline.DeniedError](err); !denied {
					t.Fatalf("without a grant, a post gave %v", err)
				}
				mend(t, p)
				request(t, p)
			})
		})
	}
}

func awaitFirstPost(t *testing.T, w *shardline.Watch) {
	t.Helper()
	for event, err := range w.Events(testnet.Context(t)) {
		if _, denied := errors.AsType[*shardline.DeniedError](must(event, err)(t).Err); denied {
			t.Fatalf("the watch ended: %v", event.Err)
		}
		if event.Head.Seq == 1 {
			return
		}
	}
	t.Fatal("the watch has no more events")
}

func TestAnAddedGrantEndsALockOutAtOnce(t *testing.T) {
	t.Parallel()
	afterLockOut(t, func(t *testing.T, p *phone) { must(0, p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "club")))(t) })
}

func TestALockedOutPeerAsksItsBackendBeforeItDeniesARequest(t *testing.T) {
	t.Parallel()
	afterLockOut(t, func(_ *testing.T, p *phone) { p.setBackend(p.renew) })
}

func TestARenewalThatIsTurnedDownLeavesNewLinksTheEarlierGrant(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t, func(o *shardline.Options) {
			o.Grant = atFirst(1, n.Grant("ada", access.Everything(), 8*time.Minute), backendAhead(n.Issuer, time.Hour))
		})
		time.Sleep(6 * time.Minute)
		n.Cables.Cut(func(from, to string) bool { return from == testnet.Peers || to == testnet.Peers })
		time.Sleep(time.Minute)
		n.Cables.Heal()
		time.Sleep(30 * time.Second)
		post(t, peer, "club", 1, 1)
	})
}

func TestRenewalsPushNoAddedGrantOffALink(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t, func(o *shardline.Options) {
			o.Grant = n.Grant("ada", access.Scope{Channels: []string{"lobby"}}, time.Hour)
		})
		for i := range 60 {
			must(0, peer.AddGrant(grantFor(t, n, peer, "ada", fmt.Sprint("club-", i))))(t)
		}
		oldest := subscribe(t, peer, "club-0", shardline.Now())
		for round := 1; round <= 10; round++ {
			must(peer.Revoke(t.Context(), must(access.Revoke(n.Issuer, "ada", new("lobby"), time.Now(), 0))(t)))(t)
			time.Sleep(3 * time.Second)
			post(t, peer, "club-0", round, round)
			expect(t, oldest, "club-0", round, round)
		}
	})
}

func TestAChannelsUnreadDenialGoesWhenItIsRemovedOrAddedAgain(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t, func(o *shardline.Options) {
			o.Grant = n.Grant("ada", access.Scope{Channels: []string{"lobby"}}, time.Hour)
		})
		now := shardline.Now()
		s := must(peer.Subscribe(t.Context(), map[string]shardline.Position{"lobby": now, "club": now, "den": now}))(t)
		s.Remove("den")
		must(0, peer.AddGrant(grantFor(t, n, peer, "ada", "club")))(t)
		must(0, s.Add(t.Context(), map[string]shardline.Position{"club": now}))(t)
		post(t, peer, "club", 1, 1)
		must(0, hear(t, s, 1))(t)
	})
}

func TestAWatchWaitsForABackendWhoseClockIsBehindARevocation(t *testing.T) {
	t.Parallel()
	inEachScope(t, 20*time.Millisecond, func(t *testing.T, n *testnet.Network, revoke func(string)) {
		eve := n.Peer(t, datedBy(n, "eve", func() time.Time { return time.Now().Add(-45 * time.Second) }))
		w := must(eve.Watch([]string{"club"}, shardline.WatchOptions{}))(t)
		revoke("eve")
		time.Sleep(time.Minute)
		post(t, n.Peer(t), "club", 1, 1)
		awaitFirstPost(t, w)
	})
}
