package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// backendAhead is ada's backend, which sets nbf by a clock that is ahead.
func backendAhead(issuer ed25519.PrivateKey, ahead time.Duration) grantFunc {
	return func(_ context.Context, holder string) (string, error) {
		key, _ := identity.Parse(holder)
		grant := access.Grant{Identity: key, Read: access.Everything(), Post: access.Everything()}
		grant.NotBefore = jwt.NewNumericDate(time.Now().Add(ahead))
		return access.Issue(issuer, "ada", grant, time.Now(), phoneGrantLife)
	}
}

func (p *phone) setIssuers(t *testing.T, issuers ...ed25519.PrivateKey) {
	draft := *p.network.Map
	draft.Version, draft.Issuers = draft.Version+1, nil
	for _, issuer := range issuers {
		draft.Issuers = append(draft.Issuers, identity.Of(issuer))
	}
	p.network.Map = must(netmap.Sign(draft, p.network.Key))(t)
	endpoint := must(link.NewEndpoint(identity.Generate(), p.network.Cables.Dial("operator")))(t)
	for _, bridge := range draft.Bridges {
		l := must(endpoint.Dial(t.Context(), bridge.Address, bridge.Key))(t)
		t.Cleanup(l.Close)
		l.Send(&wire.Hello{Version: wire.Version, Network: draft.Network[:]})
		l.Send(wire.SignedMap(p.network.Map.Signed))
	}
}

func TestABackendWhoseClockIsAheadGetsItsUsersIn(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		ahead := backendAhead(p.network.Issuer, 2*time.Second)
		p.network.Peer(t, func(o *shardline.Options) { o.Grant = ahead })
		p.setBackend(ahead)
		time.Sleep(3 * phoneGrantLife)
		post(t, p.Peer, "club", 1, 1)
		expect(t, p.subscription, "club", 1, 1)
	})
}

func TestAPeerIsToldWhyItsRenewalWasTurnedDown(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		must(0, p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "lobby")))(t)
		p.setBackend(backendAhead(p.network.Issuer, time.Hour))
		began := time.Now()
		time.Sleep(phoneGrantLife / 2)
		if err := next(t, p.subscription, shardline.EventDenied).Err; !strings.Contains(err.Error(), "not valid before") {
			t.Errorf("the subscription ended with: %v", err)
		}
		if late := time.Since(began) - phoneGrantLife; late > 5*time.Second {
			t.Errorf("the denial came %v after the grant's end", late)
		}
	})
}

func TestARenewalThatIsTurnedDownOnceCostsNothing(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		p.setBackend(atFirst(1, backendAhead(p.network.Issuer, time.Hour), p.renew))
		for n := 1; n <= 200; n++ {
			post(t, p.Peer, "club", n, n)
			expect(t, p.subscription, "club", n, n)
			time.Sleep(500 * time.Millisecond)
		}
	})
}

func TestNobodyWhomTheBackendRenewsLosesAnythingToADroppedIssuer(t *testing.T) {
	t.Parallel()
	for _, takes := range []time.Duration{0, 700 * time.Millisecond, 5 * time.Second} {
		for _, variant := range []string{"plain", "with an added grant", "just after a lapse", "while away"} {
			t.Run(fmt.Sprintf("the backend takes %v/%s", takes, variant), func(t *testing.T) {
				t.Parallel()
				withPhone(t, func(t *testing.T, p *phone) { dropIssuer(t, p, takes, variant) })
			})
		}
	}
}

func dropIssuer(t *testing.T, p *phone, takes time.Duration, variant string) {
	old, fresh := p.network.Issuer, identity.Generate()
	p.setIssuers(t, old, fresh)
	if variant == "just after a lapse" {
		p.beAway(t, 2*phoneGrantLife, failing)
		p.setBackend(p.renew)
	} else {
		post(t, p.writer, "club", 1, 3)
	}
	expect(t, p.subscription, "club", 1, 3)
	p.setBackend(slow(takes, backendAhead(fresh, 0)))
	time.Sleep(2 * time.Second)
	switch variant {
	case "with an added grant", "just after a lapse":
		lobby := access.Grant{Identity: p.Status().Identity, Read: access.Scope{Channels: []string{"lobby"}}}
		must(0, p.AddGrant(must(access.Issue(fresh, "ada", lobby, time.Now(), time.Hour))(t)))(t)
	case "while away":
		p.network.Cables.Cut(func(from, to string) bool { return from == phoneHost || to == phoneHost })
		time.AfterFunc(2*time.Second, p.network.Cables.Heal)
	}
	p.setIssuers(t, fresh)
	for n := 4; n <= 150; n++ {
		post(t, p.Peer, "club", n, n)
		expect(t, p.subscription, "club", n, n)
		must(p.Heads(t.Context(), []string{"club"}))(t)
	}
}

func TestCloseInsideTheGrantCallbackFreesTheFolder(t *testing.T) {
	t.Parallel()
	network, dir := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), t.TempDir()
	options, opened, closed := network.Options(), make(chan *shardline.Peer, 1), make(chan error)
	options.Dir, options.NoWait = dir, true
	options.Grant = func(context.Context, string) (string, error) {
		closed <- (<-opened).Close()
		return "", errors.New("the user has signed out")
	}
	opened <- must(shardline.Open(t.Context(), options))(t)
	select {
	case err := <-closed:
		must(0, err)(t)
	case <-testnet.Context(t).Done():
		t.Fatal("Close did not return")
	}
	network.Peer(t, func(o *shardline.Options) { o.Dir = dir })
}

func TestAddedGrantsCannotOutgrowAHello(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	peer := network.Peer(t, func(o *shardline.Options) { o.Grant = network.Grant("ada", access.Scope{}, time.Hour) })
	var refusal error
	var last string
	for i := 0; i < 25 && refusal == nil; i++ {
		var scope access.Scope
		for n := range 600 {
			scope.Channels = append(scope.Channels, fmt.Sprintf("%0100d-%d", n, i)+strings.Repeat("x", 20))
		}
		if refusal = peer.AddGrant(must(network.Grant("ada", scope, time.Hour)(t.Context(), peer.Status().Identity.String()))(t)); refusal == nil {
			last = scope.Channels[0]
		}
	}
	if refusal == nil || !strings.Contains(refusal.Error(), "has room for") {
		t.Fatalf("2.5 MB of grants gave %v", refusal)
	}
	restartAll(t, network)
	post(t, peer, last, 1, 1)
}

// lockedText is a log that a test reads while it is written.
type lockedText struct {
	sync.Mutex
	text strings.Builder
}

func (l *lockedText) Write(line []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.text.Write(line)
}

func (l *lockedText) has(part string) bool {
	l.Lock()
	defer l.Unlock()
	return strings.Contains(l.text.String(), part)
}

func TestTwoDevicesOnOneKeyAreToldSo(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		var log lockedText
		key := identity.Generate()
		for range 2 {
			network.Peer(t, func(o *shardline.Options) { o.Identity, o.Logger = key, slog.New(slog.NewTextHandler(&log, nil)) })
		}
		testnet.Eventually(t, "a device says why it was turned out", func() bool { return log.has("another device has connected with the same key") })
	})
}

func TestASendOfAPeerThatIsLockedOutIsDenied(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		var calls atomic.Int32
		p.setBackend(func(context.Context, string) (string, error) { calls.Add(1); return *p.first.Load(), nil })
		p.setIssuers(t, identity.Generate())
		var unasked int32
		for range 20 {
			time.Sleep(5 * time.Second)
			unasked += calls.Swap(0)
			if _, err := p.Send(t.Context(), "club", nil); !strings.Contains(fmt.Sprint(err), "denied: bad grant") {
				t.Fatalf("got %v", err)
			}
			if got := calls.Swap(0); got != 1 {
				t.Errorf("the backend was called %d times for one denial", got)
			}
		}
		if unasked > 13 {
			t.Errorf("between the sends, the backend was called %d times in 100 s", unasked)
		}
	})
}

// Many a backend answers a banned user with an error.
func TestARevokedUsersPostIsDeniedThoughItsBackendFails(t *testing.T) {
	t.Parallel()
	for _, channel := range []*string{nil, new("club")} {
		testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
			peer := revokedPeer(t, network, channel)
			for range 3 {
				expectDenial(t, peer, "club")
				time.Sleep(2 * time.Second)
			}
		})
	}
}

// One of these posts is on its way while the bridge ends the link, and so gets no answer.
func TestAPostThatCrossesARevokedUsersGoodbyeIsDenied(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		peer := revokedPeer(t, network, nil)
		var posts sync.WaitGroup
		for i := range 300 {
			posts.Go(func() { expectDenial(t, peer, fmt.Sprint("club/", i)) })
			time.Sleep(10 * time.Millisecond)
		}
		posts.Wait()
	})
}

// revokedPeer returns a peer whose backend fails from its revocation on.
func revokedPeer(t *testing.T, network *testnet.Network, channel *string) *shardline.Peer {
	var banned atomic.Bool
	peer := network.Peer(t, func(o *shardline.Options) {
		o.Grant = func(ctx context.Context, device string) (string, error) {
			if banned.Load() {
				return "", errors.New("403")
			}
			return network.Grant("eve", access.Everything(), time.Hour)(ctx, device)
		}
	})
	banned.Store(true)
	must(peer.Revoke(t.Context(), must(access.Revoke(network.Issuer, "eve", channel, time.Now(), 0))(t)))(t)
	return peer
}

func expectDenial(t *testing.T, peer *shardline.Peer, channel string) {
	_, err := peer.Send(t.Context(), channel, nil)
	if _, denied := errors.AsType[*shardline.DeniedError](err); !denied {
		t.Errorf("a post to %s gave %v", channel, err)
	}
}
