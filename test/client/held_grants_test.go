package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/testnet"
)

func repeating(token string) grantFunc {
	return func(context.Context, string) (string, error) { return token, nil }
}

// renewWith changes the backend, and waits until it has been called.
func (p *phone) renewWith(backend grantFunc) {
	p.setBackend(backend)
	for calls := p.calls.Load(); p.calls.Load() == calls; {
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(500 * time.Millisecond)
}

func (p *phone) beRevoked(t *testing.T, channel *string) {
	p.setBackend(failing)
	must(p.writer.Revoke(t.Context(), must(access.Revoke(p.network.Issuer, "ada", channel, time.Now(), 0))(t)))(t)
}

func (p *phone) expectDeniedPost(t *testing.T) {
	began := time.Now()
	_, err := p.Send(t.Context(), "club", nil)
	if _, denied := errors.AsType[*shardline.DeniedError](err); !denied || time.Since(began) > 3500*time.Millisecond {
		t.Errorf("after %v, a post gave %v", time.Since(began), err)
	}
}

func TestARevokedGrantThatWasAlsoAddedIsDenied(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		token := grantFor(t, p.network, p.Peer, "ada", "club")
		must(0, p.AddGrant(token))(t)
		p.renewWith(repeating(token))
		p.beRevoked(t, nil)
		time.Sleep(40 * time.Second)
		p.expectDeniedPost(t)
	})
}

func TestARevokedPeerAsksItsBackendBeforeItDeniesAPost(t *testing.T) {
	t.Parallel()
	for _, channel := range []*string{nil, new("club")} {
		for _, lasts := range []time.Duration{10 * time.Second, 50 * time.Second} {
			withPhone(t, func(t *testing.T, p *phone) {
				hourly := p.network.Grant("ada", access.Everything(), time.Hour)
				p.renewWith(hourly)
				p.beRevoked(t, channel)
				time.Sleep(lasts)
				p.expectDeniedPost(t)
				p.setBackend(hourly)
				time.Sleep(time.Millisecond)
				post(t, p.Peer, "club", 1, 1)
			})
		}
	}
}

func TestLaterPostsDoNotPutOffALockedOutPeersDenial(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		p.setBackend(hanging)
		time.Sleep(2 * phoneGrantLife)
		var posts sync.WaitGroup
		for range 800 {
			posts.Go(func() { p.expectDeniedPost(t) })
			time.Sleep(25 * time.Millisecond)
		}
		posts.Wait()
	})
}

func TestAnotherDevicesGrantCostsThePeerNoneOfItsOwn(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		must(0, p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "den")))(t)
		issue := p.network.Grant("bob", access.Everything(), time.Hour)
		mixedUp := repeating(must(issue(t.Context(), identity.Of(identity.Generate()).String()))(t))
		p.renewWith(mixedUp)
		p.beAway(t, time.Minute, mixedUp)
		time.Sleep(20 * time.Second)
		post(t, p.Peer, "den", 1, 1)
	})
}

func TestNoLinkOutlastsAChangeOfUser(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		p.renewWith(p.network.Grant("bob", access.Everything(), time.Hour))
		post(t, p.Peer, "club", 1, 1)
		for event, err := range p.subscription.Events(testnet.Context(t)) {
			if message := must(event, err)(t).Message; message.Seq == 1 {
				if message.User != "bob" {
					t.Errorf("the post is %q's", message.User)
				}
				return
			}
		}
		t.Fatal("the subscription has ended")
	})
}

func TestBadRenewalsThatNoBridgeHasSeenCostNoGoodGrant(t *testing.T) {
	t.Parallel()
	for _, cached := range []bool{false, true} {
		withPhone(t, func(t *testing.T, p *phone) {
			p.renewWith(p.network.Grant("ada", access.Everything(), 12*time.Minute))
			w := must(p.Watch([]string{"den"}, shardline.WatchOptions{}))(t)
			bad := backendAhead(p.network.Issuer, time.Hour)
			time.Sleep(7 * time.Minute)
			if cached {
				bad = repeating(must(bad(t.Context(), p.Status().Identity.String()))(t))
			}
			p.beAway(t, 4*time.Minute, bad)
			time.Sleep(30 * time.Second)
			post(t, p.Peer, "den", 1, 1)
			awaitFirstPost(t, w)
		})
	}
}

func TestABadRenewalDoesNotKeepARevokedPeerFromAskingItsBackend(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		hourly := p.network.Grant("ada", access.Everything(), time.Hour)
		p.renewWith(hourly)
		p.beRevoked(t, new("club"))
		time.Sleep(2 * time.Second)
		p.renewWith(backendAhead(p.network.Issuer, time.Hour))
		p.expectDeniedPost(t)
		p.setBackend(hourly)
		time.Sleep(time.Millisecond)
		post(t, p.Peer, "club", 1, 1)
	})
}
