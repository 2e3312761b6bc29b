package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/testnet"
)

const (
	phoneGrantLife = time.Minute
	phoneHost      = "phone"
)

type grantFunc = func(ctx context.Context, identity string) (string, error)

// phone is a subscriber to "club", with a backend that the test can change.
type phone struct {
	*shardline.Peer
	network      *testnet.Network
	writer       *shardline.Peer
	subscription *shardline.Subscription
	backend      atomic.Pointer[grantFunc]
	renew        grantFunc
	// first is its first grant, and calls counts its backend's calls.
	first atomic.Pointer[string]
	calls atomic.Int32
}

func withPhone(t *testing.T, test func(*testing.T, *phone)) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		p := &phone{network: network, writer: network.Peer(t), renew: network.Grant("ada", access.Everything(), phoneGrantLife)}
		p.setBackend(p.renew)
		p.Peer = network.Peer(t, func(o *shardline.Options) {
			o.Dial = p.network.Cables.Dial(phoneHost)
			o.Grant = func(ctx context.Context, identity string) (string, error) {
				p.calls.Add(1)
				token, err := (*p.backend.Load())(ctx, identity)
				p.first.CompareAndSwap(nil, &token)
				return token, err
			}
		})
		p.subscription = subscribe(t, p.Peer, "club", shardline.Now())
		test(t, p)
	})
}

func (p *phone) setBackend(backend grantFunc) { p.backend.Store(&backend) }

// beAway cuts the phone off from its bridges for a time, in which it misses messages 1 to 3.
func (p *phone) beAway(t *testing.T, lasts time.Duration, backend grantFunc) {
	p.setBackend(backend)
	p.network.Cables.Cut(func(from, to string) bool { return from == phoneHost || to == phoneHost })
	end := time.After(lasts)
	post(t, p.writer, "club", 1, 3)
	<-end
	p.network.Cables.Heal()
}

func failing(context.Context, string) (string, error) {
	return "", errors.New("no route to the backend")
}

func hanging(ctx context.Context, _ string) (string, error) {
	<-ctx.Done()
	return "", ctx.Err()
}

// atFirst answers some calls in one way, and the rest in another.
func atFirst(calls int32, first, then grantFunc) grantFunc {
	var made atomic.Int32
	return func(ctx context.Context, identity string) (string, error) {
		if made.Add(1) <= calls {
			return first(ctx, identity)
		}
		return then(ctx, identity)
	}
}

func slow(takes time.Duration, backend grantFunc) grantFunc {
	return func(ctx context.Context, identity string) (string, error) {
		select {
		case <-time.After(takes):
			return backend(ctx, identity)
		case <-ctx.Done():
			return "", ctx.Err()
		}
	}
}

func TestAReturningPeerKeepsItsSubscriptionsIfItsBackendRenews(t *testing.T) {
	t.Parallel()
	deaf := func(context.Context, string) (string, error) {
		time.Sleep(50 * time.Second)
		return "", errors.New("timed out")
	}
	for name, c := range map[string]struct {
		away   grantFunc
		back   func(renew grantFunc) grantFunc
		within time.Duration
	}{
		"a call hangs":               {hanging, func(renew grantFunc) grantFunc { return renew }, 6 * time.Second},
		"a call ignores its context": {deaf, func(renew grantFunc) grantFunc { return renew }, 6 * time.Second},
		"the next call hangs too":    {hanging, func(renew grantFunc) grantFunc { return atFirst(1, hanging, renew) }, 17 * time.Second},
		"two more calls fail":        {failing, func(renew grantFunc) grantFunc { return atFirst(2, failing, renew) }, 9 * time.Second},
		"eight more calls fail":      {failing, func(renew grantFunc) grantFunc { return atFirst(8, failing, renew) }, 33 * time.Second},
		"the backend takes 8 s":      {failing, func(renew grantFunc) grantFunc { return slow(8*time.Second, renew) }, 14 * time.Second},
	} {
		// After the short absence the old link is still open, with the bridge's denials in it.
		for _, absence := range []struct{ from, lasts time.Duration }{{0, 5 * time.Minute}, {36 * time.Second, 26 * time.Second}} {
			for _, added := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/away %v/added grant %v", name, absence.lasts, added), func(t *testing.T) {
					t.Parallel()
					withPhone(t, func(t *testing.T, p *phone) {
						if added {
							// Bridges then welcome the peer, and deny only its channel.
							must(0, p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "lobby")))(t)
						}
						time.Sleep(absence.from)
						p.beAway(t, absence.lasts, c.away)
						p.setBackend(c.back(p.renew))
						back := time.Now()
						if expect(t, p.subscription, "club", 1, 3); time.Since(back) > c.within {
							t.Errorf("the messages came %v after the return", time.Since(back))
						}
						post(t, p.writer, "club", 4, 4)
						expect(t, p.subscription, "club", 4, 4)
					})
				})
			}
		}
	}
}

func TestAReturningPeerIsDeniedOnceItsBackendHasHadItsSay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		backend       func(*phone) grantFunc
		after, before time.Duration
	}{
		"it keeps failing": {func(*phone) grantFunc { return failing }, 30 * time.Second, 40 * time.Second},
		"it keeps hanging": {func(*phone) grantFunc { return hanging }, 30 * time.Second, 40 * time.Second},
		"it gives the old grant": {func(p *phone) grantFunc {
			return func(context.Context, string) (string, error) { return *p.first.Load(), nil }
		}, 0, 8 * time.Second},
		"it leaves the channel out": {func(p *phone) grantFunc {
			return p.network.Grant("ada", access.Scope{Channels: []string{"lobby"}}, time.Hour)
		}, 0, 8 * time.Second},
		"it signs with an unknown key": {func(p *phone) grantFunc {
			grant := access.Grant{Identity: p.Status().Identity, Read: access.Everything()}
			return func(context.Context, string) (string, error) {
				return access.Issue(identity.Generate(), "ada", grant, time.Now(), time.Hour)
			}
		}, 0, 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withPhone(t, func(t *testing.T, p *phone) {
				p.beAway(t, 5*time.Minute, failing)
				p.setBackend(c.backend(p))
				back, calls := time.Now(), p.calls.Load()
				if next(t, p.subscription, shardline.EventDenied); time.Since(back) < c.after || time.Since(back) > c.before {
					t.Errorf("denied %v after the return", time.Since(back))
				}
				if time.Sleep(5*time.Minute - time.Since(back)); p.calls.Load()-calls > 25 {
					t.Errorf("the backend was called %d times in five minutes", p.calls.Load()-calls)
				}
			})
		})
	}
}

func TestAPeerInTouchIsDeniedWithin5sOfItsGrantsEnd(t *testing.T) {
	t.Parallel()
	for name, backend := range map[string]grantFunc{"fails": failing, "hangs": hanging} {
		for _, cut := range []time.Duration{-3 * time.Second, -time.Second, 0, time.Minute} {
			t.Run(fmt.Sprintf("the backend %s/the primary is cut off at %v", name, cut), func(t *testing.T) {
				t.Parallel()
				withPhone(t, func(t *testing.T, p *phone) {
					p.setBackend(backend)
					end, primary := must(access.Peek(*p.first.Load()))(t).ExpiresAt.Time, p.Status().Bridge
					defer time.AfterFunc(time.Until(end)+cut, func() {
						p.network.Cables.Cut(func(from, to string) bool { return from == primary || to == primary })
					}).Stop()
					time.Sleep(phoneGrantLife / 2)
					if next(t, p.subscription, shardline.EventDenied); time.Since(end) < 0 || time.Since(end) > 5*time.Second {
						t.Errorf("denied %v after the grant's end", time.Since(end))
					}
				})
			})
		}
	}
}

func TestAGrantThatIsReplacedAtTheLastMomentIsFetched(t *testing.T) {
	t.Parallel()
	for name, takes := range map[string]time.Duration{"at once": 0, "slowly": 1500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withPhone(t, func(t *testing.T, p *phone) {
				first := *p.first.Load()
				p.setBackend(func(context.Context, string) (string, error) { return first, nil })
				time.Sleep(time.Until(must(access.Peek(first))(t).ExpiresAt.Time) - 200*time.Millisecond)
				p.setBackend(slow(takes, p.renew))
				time.Sleep(10 * time.Second)
				post(t, p.writer, "club", 1, 1)
				expect(t, p.subscription, "club", 1, 1)
			})
		})
	}
}

func TestACatchUpOutlastsALapse(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		must(0, p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "lobby")))(t)
		post(t, p.writer, "news", 1, 300)
		behind := subscribe(t, p.Peer, "news", shardline.Start())
		p.beAway(t, 5*time.Minute, failing)
		p.setBackend(atFirst(4, failing, p.renew))
		expect(t, behind, "news", 1, 300)
	})
}

func TestAGrantAddedByHandBringsBackAChannelThatWaitsForTheBackend(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		p.beAway(t, 5*time.Minute, failing)
		time.Sleep(15 * time.Second)
		must(0, p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "club")))(t)
		added := time.Now()
		if expect(t, p.subscription, "club", 1, 3); time.Since(added) > time.Second {
			t.Errorf("the messages came %v after the grant", time.Since(added))
		}
	})
}

func TestAReadAtAReturnWaitsForTheBackend(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		must(0, p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "lobby")))(t)
		p.beAway(t, 5*time.Minute, failing)
		p.setBackend(slow(time.Second, p.renew))
		if heads := must(p.Heads(t.Context(), []string{"club"}))(t); heads[0].Seq != 3 {
			t.Errorf("the heads are %v", heads)
		}
	})
}

func TestASubscribeThatOutlastsALapseIsNotDenied(t *testing.T) {
	withPhone(t, func(t *testing.T, p *phone) {
		p.setBackend(failing)
		// Until its standby has dismissed the peer too, a Subscribe is denied outright.
		time.Sleep(phoneGrantLife + 2*time.Second)
		next(t, p.subscription, shardline.EventDenied)
		// By then the bridges have denied the new subscription's channel, while its positions still wait.
		time.AfterFunc(9*time.Second, func() { _ = p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "club")) })
		again := subscribe(t, p.Peer, "club", shardline.Now())
		post(t, p.writer, "club", 1, 1)
		expect(t, again, "club", 1, 1)
	})
}

func TestAShortGrantThatEndsALongLapseIsRenewedInTime(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		p.setBackend(failing)
		time.Sleep(4 * phoneGrantLife)
		p.setBackend(p.network.Grant("ada", access.Everything(), 20*time.Second))
		for calls := p.calls.Load(); p.calls.Load() == calls; {
			time.Sleep(time.Second)
		}
		again := subscribe(t, p.Peer, "club", shardline.Now())
		time.Sleep(time.Minute)
		post(t, p.writer, "club", 1, 1)
		expect(t, again, "club", 1, 1)
	})
}

// The old link is still open at the return, with the bridge's denials of the old grant in it.
func TestAPeerThatRenewedWhileAwayDoesNotWaitForItsBackend(t *testing.T) {
	t.Parallel()
	for _, added := range []bool{false, true} {
		withPhone(t, func(t *testing.T, p *phone) {
			if added {
				must(0, p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "lobby")))(t)
			}
			end := must(access.Peek(*p.first.Load()))(t).ExpiresAt.Time
			p.setBackend(func(ctx context.Context, identity string) (string, error) {
				return slow(time.Until(end)-2*time.Second, p.renew)(ctx, identity)
			})
			time.Sleep(time.Until(end) - 4*time.Second)
			p.beAway(t, 7*time.Second, failing)
			back := time.Now()
			if expect(t, p.subscription, "club", 1, 3); time.Since(back) > 5*time.Second {
				t.Errorf("added grant %v: the messages came %v after the return", added, time.Since(back))
			}
		})
	}
}

func TestAPeerThatStartsOfflineAsksItsBackendOnceItGetsAMap(t *testing.T) {
	t.Parallel()
	for _, away := range []grantFunc{failing, hanging} {
		testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
			p := &phone{network: network, writer: network.Peer(t)}
			p.setBackend(away)
			network.Cables.Cut(func(from, to string) bool { return from == phoneHost || to == phoneHost })
			p.Peer = network.Peer(t, func(o *shardline.Options) {
				o.Dial, o.NoWait = network.Cables.Dial(phoneHost), true
				o.Grant = func(ctx context.Context, identity string) (string, error) { return (*p.backend.Load())(ctx, identity) }
			})
			p.beAway(t, 100*time.Second, away)
			p.setBackend(network.Grant("ada", access.Everything(), phoneGrantLife))
			if time.Sleep(4 * time.Second); p.Status().Bridge == "" {
				t.Error("it has no bridge 4 s after its return")
			}
		})
	}
}

// reopen starts the phone again from a folder that has a map.
func (p *phone) reopen(t *testing.T, beforehand func()) {
	dir := t.TempDir()
	first := p.network.Peer(t, func(o *shardline.Options) { o.Dir, o.Identity = dir, nil })
	time.Sleep(time.Second)
	must(0, first.Close())(t)
	beforehand()
	p.Peer = p.network.Peer(t, func(o *shardline.Options) {
		o.Dir, o.Identity, o.Bridges, o.Dial, o.NoWait = dir, nil, nil, p.network.Cables.Dial(phoneHost), true
		o.Grant = func(ctx context.Context, identity string) (string, error) {
			p.calls.Add(1)
			return (*p.backend.Load())(ctx, identity)
		}
	})
}

func TestAPeerThatStartsOfflineWithAMapAsksItsBackendOnceItIsBack(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]grantFunc{"fails": failing, "hangs": hanging} {
		for lasts := 5 * time.Second; lasts < 3*time.Minute; lasts += 22 * time.Second {
			t.Run(fmt.Sprintf("the backend %s/away %v", name, lasts), func(t *testing.T) {
				t.Parallel()
				withPhone(t, func(t *testing.T, p *phone) {
					must(0, p.Close())(t)
					p.setBackend(away)
					p.reopen(t, func() {
						p.network.Cables.Cut(func(from, to string) bool { return from == phoneHost || to == phoneHost })
					})
					p.beAway(t, lasts, away)
					p.setBackend(p.renew)
					if time.Sleep(3 * time.Second); p.Status().Bridge == "" {
						t.Errorf("it has no bridge 3 s after an absence of %v", lasts)
					}
				})
			})
		}
	}
}

func TestProbesDoNotHurryABackendThatIsDownOrCancelOneThatIsSlow(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		must(0, p.Close())(t)
		p.setBackend(failing)
		p.reopen(t, func() { p.network.Cables.Freeze(p.network.Map.Bridges[0].Name) })
		if time.Sleep(5 * time.Minute); p.calls.Load() > 15 {
			t.Errorf("the backend was called %d times in five minutes", p.calls.Load())
		}
		p.setBackend(slow(29*time.Second, p.renew))
		if time.Sleep(65 * time.Second); p.Status().Bridge == "" {
			t.Error("a backend that takes 29 s did not get the peer in")
		}
	})
}

func TestAPeerIsStaleWhileAChannelWaitsForTheBackend(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		must(0, p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "lobby")))(t)
		p.beAway(t, 5*time.Minute, failing)
		if time.Sleep(10 * time.Second); p.Status().State != shardline.StateStale {
			t.Errorf("with its channel held, the peer is %s", p.Status().State)
		}
		p.setBackend(p.renew)
		if expect(t, p.subscription, "club", 1, 3); p.Status().State != shardline.StateConnected {
			t.Errorf("with its channel back, the peer is %s", p.Status().State)
		}
	})
}

// Bridges welcome the peer for its added grant, and reject the backend's, which is far from its renewal.
func TestSubscribingAgainAndAgainGetsARejectedGrantReplaced(t *testing.T) {
	t.Parallel()
	for _, takes := range []time.Duration{0, 3 * time.Second} {
		withPhone(t, func(t *testing.T, p *phone) {
			must(0, p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "lobby")))(t)
			grant := access.Grant{Identity: p.Status().Identity, Read: access.Everything()}
			p.beAway(t, 2*phoneGrantLife, func(context.Context, string) (string, error) {
				return access.Issue(identity.Generate(), "ada", grant, time.Now(), time.Hour)
			})
			next(t, p.subscription, shardline.EventDenied)
			p.setBackend(failing)
			time.Sleep(time.Minute)
			subscribes := func(within time.Duration) bool {
				for end := time.Now().Add(within); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					if p.subscription.Add(t.Context(), map[string]shardline.Position{"club": shardline.Start()}) == nil {
						return true
					}
				}
				return false
			}
			if calls := p.calls.Load(); subscribes(10*time.Second) || p.calls.Load()-calls > 11 {
				t.Errorf("it subscribed, or called the backend %d times in 10 s", p.calls.Load()-calls)
			}
			if p.setBackend(slow(takes, p.renew)); !subscribes(takes + 5*time.Second) {
				t.Fatalf("a backend that takes %v did not get the peer back in", takes)
			}
			expect(t, p.subscription, "club", 1, 3)
		})
	}
}

func TestAReadInAnOutageIsNotDeniedForAGrantThatHasBeenReplaced(t *testing.T) {
	t.Parallel()
	withPhone(t, func(t *testing.T, p *phone) {
		p.beAway(t, 2*phoneGrantLife, failing)
		// By then a bridge has turned the old grant down.
		time.Sleep(15 * time.Second)
		p.network.Cables.Cut(func(from, to string) bool { return from == phoneHost || to == phoneHost })
		p.setBackend(p.renew)
		for _, err := range p.History(t.Context(), shardline.Query{Channel: "club"}).Messages() {
			if !errors.Is(err, shardline.ErrUnavailable) {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestATailAndAPostAreDeniedWithin5sOfTheirGrantsEnd(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		backend grantFunc
		cut     time.Duration
	}{{failing, time.Minute}, {hanging, time.Minute}, {failing, 0}} {
		withPhone(t, func(t *testing.T, p *phone) {
			p.setBackend(c.backend)
			end, primary := must(access.Peek(*p.first.Load()))(t).ExpiresAt.Time, p.Status().Bridge
			defer time.AfterFunc(time.Until(end)+c.cut, func() {
				p.network.Cables.Cut(func(from, to string) bool { return from == primary || to == primary })
			}).Stop()
			must(0, p.AddGrant(must(access.Issue(p.network.Issuer, "ada", access.Grant{Identity: p.Status().Identity, Tail: true}, time.Now(), time.Until(end)))(t)))(t)
			tail := must(p.Tail(t.Context(), shardline.TailNow))(t)
			defer tail.Close()
			for _, err := range tail.Events(t.Context()) {
				if _, denied := errors.AsType[*shardline.DeniedError](err); err != nil && (!denied || time.Since(end) > 5*time.Second) {
					t.Errorf("%v after the grant's end: %v", time.Since(end), err)
				}
			}
			expectDenial(t, p.Peer, "club")
		})
	}
}

func TestAReadIsDeniedWithin5sOfItsGrantsEnd(t *testing.T) {
	t.Parallel()
	reads := map[string]func(context.Context, *phone) error{
		"Heads": func(ctx context.Context, p *phone) error {
			_, err := p.Heads(ctx, []string{"club"})
			return err
		},
		"History": func(ctx context.Context, p *phone) (last error) {
			for _, err := range p.History(ctx, shardline.Query{Channel: "club"}).Messages() {
				last = err
			}
			return last
		},
	}
	for name, c := range map[string]struct {
		backend func(*phone) grantFunc
		denied  bool
	}{
		"fails":         {func(*phone) grantFunc { return failing }, true},
		"hangs":         {func(*phone) grantFunc { return hanging }, true},
		"renews in 2 s": {func(p *phone) grantFunc { return slow(2*time.Second, p.renew) }, false},
	} {
		for _, added := range []bool{false, true} {
			t.Run(fmt.Sprintf("the backend %s/added grant %v", name, added), func(t *testing.T) {
				t.Parallel()
				withPhone(t, func(t *testing.T, p *phone) {
					if added {
						must(0, p.AddGrant(grantFor(t, p.network, p.Peer, "ada", "lobby")))(t)
					}
					p.setBackend(failing)
					end := must(access.Peek(*p.first.Load()))(t).ExpiresAt.Time
					time.Sleep(time.Until(end) - 100*time.Millisecond)
					p.setBackend(c.backend(p))
					var calls sync.WaitGroup
					defer calls.Wait()
					for _, after := range []time.Duration{200 * time.Millisecond, 1500 * time.Millisecond} {
						time.Sleep(time.Until(end) + after)
						for kind, read := range reads {
							calls.Go(func() {
								err := read(t.Context(), p)
								if _, denied := errors.AsType[*shardline.DeniedError](err); denied != c.denied || !denied && err != nil || time.Since(end) > 5*time.Second {
									t.Errorf("%s began %v after the grant's end, and at %v gave %v", kind, after, time.Since(end), err)
								}
							})
						}
					}
				})
			})
		}
	}
}
