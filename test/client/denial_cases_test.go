package client_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

const (
	briefLife = 10 * time.Second
	timeOut   = 3 * time.Second
	// mendTime outlasts a send's patience, and the 30 s for which a backend may fail.
	mendTime = 45 * time.Second
)

// denialCase is a line of denials.txt, on a network of its own.
type denialCase struct {
	held, event, backend, outcome string

	network *testnet.Network
	admin   *shardline.Peer
	// leaked signs every grant until the backend has mended.
	leaked        ed25519.PrivateKey
	began, mended atomic.Bool
}

func TestEveryCallMeetsTheCasesOfDenials(t *testing.T) {
	t.Parallel()
	for line := range strings.Lines(string(must(os.ReadFile("testdata/denials.txt"))(t))) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		t.Run(words[0], func(t *testing.T) {
			testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
				(&denialCase{held: words[1], event: words[2], backend: words[3], outcome: words[4], network: network}).play(t)
			})
		})
	}
}

func (d *denialCase) play(t *testing.T) {
	d.leaked = identity.Generate()
	d.network.Amend(t, func(m *netmap.Map) { m.Issuers = []identity.Key{identity.Of(d.network.Issuer), identity.Of(d.leaked)} })
	d.admin = d.network.Peer(t, func(o *shardline.Options) {
		o.Grant = func(_ context.Context, key string) (string, error) {
			all := access.Everything()
			return access.Issue(d.network.Issuer, "admin", access.Grant{Identity: must(identity.Parse(key))(t), Read: all, Post: all, ActFor: true}, time.Now(), time.Hour)
		}
	})
	callers := map[*caller]string{}
	for name, call := range publicCalls {
		for _, acts := range []bool{false, true} {
			// The right to ask who is online belongs to no channel.
			spared := strings.HasSuffix(strings.ToLower(name), "presence") && d.event == "revoked-here"
			if !spared && (acts && call.takesAs || !acts && !strings.HasPrefix(d.event, "user-")) {
				callers[d.prepare(t, fmt.Sprint("user", len(callers)), acts)] = name
			}
		}
	}
	for c, name := range callers {
		d.open(t, c, publicCalls[name])
	}
	time.Sleep(time.Second)
	d.began.Store(true)
	if d.event == "dropped" {
		d.network.Amend(t, func(m *netmap.Map) { m.Issuers = m.Issuers[:1] })
	} else if d.held == "brief" {
		time.Sleep(briefLife)
	}
	var calls sync.WaitGroup
	for c, name := range callers {
		calls.Go(func() {
			d.revoke(t, c)
			if err := d.make(t, c, publicCalls[name]); isDenial(err) != (d.outcome == "denied") || err != nil && !isDenial(err) {
				t.Errorf("%s as %q got %v", name, c.as, err)
			}
		})
	}
	if d.backend == "mends" {
		time.Sleep(mendTime)
		d.mended.Store(true)
	}
	calls.Wait()
}

// prepare gives a user a conversation with two messages, and a change of state to follow.
func (d *denialCase) prepare(t *testing.T, user string, acts bool) *caller {
	c := &caller{user: user, channel: "dm/" + user + "/bob"}
	if acts {
		c.as = user
	}
	c.own = must(d.admin.Send(t.Context(), c.channel, nil, shardline.As(user)))(t).ID
	c.others = must(d.admin.Send(t.Context(), c.channel, nil, shardline.As("other-"+user)))(t).ID
	c.cursor = must(d.admin.State(t.Context(), shardline.StateQuery{Channel: c.channel}))(t).Cursor
	must(0, d.admin.SetState(t.Context(), c.channel, mood, []byte("fine"), shardline.As(user)))(t)
	return c
}

func (c *caller) holder() string {
	if c.as != "" {
		return "agent-" + c.as
	}
	return c.user
}

func (d *denialCase) open(t *testing.T, c *caller, call publicCall) {
	var held atomic.Pointer[string]
	backend := func(_ context.Context, key string) (token string, err error) {
		does := d.held
		if d.began.Load() {
			does = d.backend
		}
		if does == "repeats" {
			return *held.Load(), nil
		}
		if token, err = d.issue(c, call, does, must(identity.Parse(key))(t)); !d.began.Load() {
			held.Store(&token)
		}
		return token, err
	}
	c.Peer = d.network.Peer(t, func(o *shardline.Options) {
		if o.Grant = backend; call.stored {
			o.Dir = t.TempDir()
		}
	})
	if call.stored {
		c.outbox = must(c.OpenOutbox(c.holder()))(t)
	}
}

func (d *denialCase) issue(c *caller, call publicCall, does string, key identity.Key) (string, error) {
	scope, issuer, at, life := access.Scope{Members: []string{"dm/"}}, d.leaked, time.Now(), time.Hour
	grant := access.Grant{Identity: key, ActFor: c.as != "", Presence: does != "omits"}
	switch {
	case does == "mends" && d.mended.Load():
		issuer = d.network.Issuer
	case does == "fails" || does == "mends" && d.held == "brief":
		return "", errors.New("the backend is down")
	case does == "omits":
		scope = access.Scope{Members: []string{"inbox/"}}
	case does == "brief":
		life = briefLife
	case d.backend == "lags":
		at = at.Add(-2 * time.Second)
	case does == "readmits":
		grant.Readmit = []string{c.user}
	}
	if grant.Read = scope; call.moderatesOnly {
		grant.Moderate = scope
	} else {
		grant.Post = scope
	}
	return access.Issue(issuer, c.holder(), grant, at, life)
}

func (d *denialCase) revoke(t *testing.T, c *caller) {
	user, life := c.holder(), time.Duration(0)
	var channel *string
	switch d.event {
	case "revoked":
	case "revoked-here":
		channel = &c.channel
	case "user-timed-out":
		life = timeOut
		fallthrough
	case "user-revoked":
		user = c.user
	default:
		return
	}
	token, err := access.Revoke(d.network.Issuer, user, channel, time.Now(), life)
	if err = cmp.Or(err, errorOf(d.admin.Revoke(t.Context(), token))); err != nil {
		t.Error(err)
	}
	if d.backend == "readmits" || life > 0 {
		// Dates are whole seconds. Only a later grant readmits, and the revocation's end is rounded up.
		time.Sleep(life + time.Second)
	}
}

// make repeats a call as the manual says to.
func (d *denialCase) make(t *testing.T, c *caller, call publicCall) error {
	ctx, cancel := context.WithTimeout(t.Context(), 2*mendTime)
	defer cancel()
	for ; ; time.Sleep(time.Second) {
		lacksGrant := d.outcome == "kept" && !d.mended.Load()
		err := call.make(ctx, c)
		passing := errors.Is(err, shardline.ErrUnavailable) || errors.As(err, new(*shardline.RefusedError)) || errors.As(err, new(*shardline.UnknownError))
		if ctx.Err() != nil || call.stored || !passing && (!lacksGrant || !isDenial(err)) {
			return err
		}
	}
}

func TestWhatLastsOutlivesAllThatASubscriptionDoesAfterASleep(t *testing.T) {
	t.Parallel()
	for stale := time.Duration(0); stale < 8*time.Second; stale += 700 * time.Millisecond {
		withPhone(t, func(t *testing.T, p *phone) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*phoneGrantLife)
			defer cancel()
			cursor := must(p.State(ctx, shardline.StateQuery{Channel: "club"}))(t).Cursor
			var streams sync.WaitGroup
			defer streams.Wait()
			survives := sync.OnceValue(func() bool {
				kindOf := func(e shardline.Event) (shardline.EventKind, error) { return e.Kind, e.Err }
				return !isDenial(awaitKind(p.subscription.Events(t.Context()), shardline.EventMessage, kindOf))
			})
			follow := func(line, body, awaited string) {
				enough := func(text string) bool { return strings.Contains(text, awaited) }
				if text := serveHTTP(ctx, p.Peer, line, strings.NewReader(body), enough).Body.String(); !enough(text) && survives() {
					t.Errorf("with a new grant %v after the return, %s brought %s", stale, line, text)
				}
			}
			streams.Go(func() { follow("GET /v1/events?channel=club&signals=true", "", "awake") })
			streams.Go(func() { follow("GET /v1/state/changes?channel=club&after="+string(cursor), "", "awake") })
			streams.Go(func() { follow("POST /v1/watch", `{"channels":["club"]}`, `"seq":3`) })
			time.Sleep(time.Second)
			p.beAway(t, 2*phoneGrantLife, repeating(*p.first.Load()))
			time.Sleep(stale)
			p.setBackend(p.renew)
			time.Sleep(15 * time.Second)
			must(0, p.writer.Signal(ctx, "club", []byte("awake"), time.Minute))(t)
			must(0, p.writer.SetState(ctx, "club", mood, []byte("awake")))(t)
		})
	}
}

func TestAStoredPostFailsOnlyByACallThatBeganAfterIt(t *testing.T) {
	for _, takes := range []time.Duration{2 * time.Second, 3500 * time.Millisecond, 8 * time.Second} {
		testnet.OnVirtualTime(t, outboxNetwork, func(t *testing.T, network *testnet.Network) {
			var joined atomic.Pointer[[]string]
			joined.Store(&[]string{"lobby"})
			outbox := must(network.Peer(t, func(o *shardline.Options) {
				o.Dir, o.NoWait, o.Grant = t.TempDir(), true, func(ctx context.Context, identity string) (string, error) {
					return slow(takes, network.Grant("ada", access.Scope{Channels: *joined.Load()}, time.Hour))(ctx, identity)
				}
			}).OpenOutbox("ada"))(t)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			must(must(outbox.Send("lobby", nil))(t).Wait(ctx))(t)
			forbidden := must(outbox.Send("vault", nil))(t)
			time.Sleep(500 * time.Millisecond)
			joined.Store(&[]string{"lobby", "club"})
			_, err := must(outbox.Send("club", nil))(t).Wait(ctx)
			if _, denial := forbidden.Wait(ctx); err != nil || !isDenial(denial) {
				t.Errorf("with calls of %v, the allowed post got %v, and the forbidden one %v", takes, err, denial)
			}
		})
	}
}

// openAs opens a peer of Ada, whose backend grants the channels that answer gives.
func openAs(t *testing.T, network *testnet.Network, answer func(ctx context.Context) (channels []string, err error)) *shardline.Peer {
	return network.Peer(t, func(o *shardline.Options) {
		o.Dir, o.Grant = t.TempDir(), func(ctx context.Context, identity string) (string, error) {
			channels, err := answer(ctx)
			if err != nil {
				return "", err
			}
			return network.Grant("ada", access.Scope{Channels: channels}, time.Hour)(ctx, identity)
		}
	})
}

func TestWhatAKickedUserFollowsEndsThoughHerBackendOnlyFails(t *testing.T) {
	for name, follow := range map[string]func(context.Context, *testing.T, *shardline.Peer) error{
		"a watch": func(ctx context.Context, t *testing.T, ada *shardline.Peer) error {
			for event, err := range must(ada.Watch([]string{"club"}, shardline.WatchOptions{}))(t).Events(ctx) {
				if err != nil || event.Kind == shardline.EventDenied {
					return cmp.Or(err, event.Err)
				}
			}
			return nil
		},
		"state": func(ctx context.Context, t *testing.T, ada *shardline.Peer) error {
			query := shardline.StateQuery{Channel: "club"}
			for _, err := range ada.FollowState(ctx, query, must(ada.State(ctx, query))(t).Cursor) {
				if err != nil {
					return err
				}
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			testnet.OnVirtualTime(t, outboxNetwork, func(t *testing.T, network *testnet.Network) {
				var down atomic.Bool
				ada := openAs(t, network, func(context.Context) ([]string, error) {
					if down.Load() {
						return nil, errors.New("the backend is down")
					}
					return []string{"club"}, nil
				})
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				ended := make(chan error, 1)
				go func() { ended <- follow(ctx, t, ada) }()
				time.Sleep(5 * time.Second)
				down.Store(true)
				revokeInClub(t, network, network.Peer(t), "ada")
				kicked := time.Now()
				defer time.AfterFunc(mendTime, cancel).Stop()
				if err, took := <-ended, time.Since(kicked); !isDenial(err) || took < 25*time.Second {
					t.Errorf("after %v, it has ended with %v", took, err)
				}
			})
		})
	}
}

func TestAStoredPostOutlastsASlowBackendAfterABanIsLifted(t *testing.T) {
	for _, takes := range []time.Duration{0, 4 * time.Second, 9 * time.Second} {
		testnet.OnVirtualTime(t, outboxNetwork, func(t *testing.T, network *testnet.Network) {
			var banned, lifted atomic.Bool
			outbox := must(openAs(t, network, func(ctx context.Context) ([]string, error) {
				if lifted.Load() {
					return []string{"club"}, takeTime(ctx, takes)
				} else if banned.Load() {
					return nil, errors.New("banned")
				}
				return []string{"club"}, nil
			}).OpenOutbox("ada"))(t)
			must(must(outbox.Send("club", nil))(t).Wait(t.Context()))(t)
			banned.Store(true)
			must(0, revoke(t, network, network.Peer(t), "ada"))(t)
			time.Sleep(mendTime)
			ctx, cancel := context.WithTimeout(t.Context(), mendTime)
			defer cancel()
			if _, err := must(outbox.Send("club", []byte("forbidden")))(t).Wait(ctx); !isDenial(err) {
				t.Errorf("during the ban, a post got %v", err)
			}
			lifted.Store(true)
			if _, err := must(outbox.Send("club", []byte("allowed")))(t).Wait(ctx); err != nil {
				t.Errorf("with calls of %v, the allowed post got %v", takes, err)
			}
		})
	}
}

func takeTime(ctx context.Context, span time.Duration) error {
	select {
	case <-time.After(span):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func TestAStoredPostDoesNotFailForTheDenialOfAnOlderOne(t *testing.T) {
	testnet.OnVirtualTime(t, outboxNetwork, func(t *testing.T, network *testnet.Network) {
		var posted, joined atomic.Bool
		answered := make(chan struct{})
		noteAnswer := sync.OnceFunc(func() { close(answered) })
		outbox := must(openAs(t, network, func(ctx context.Context) ([]string, error) {
			if joined.Load() {
				return []string{"lobby", "club"}, takeTime(ctx, time.Second)
			} else if !posted.Load() {
				return []string{"lobby"}, nil
			}
			defer noteAnswer()
			return []string{"lobby"}, takeTime(ctx, time.Second)
		}).OpenOutbox("ada"))(t)
		ctx, cancel := context.WithTimeout(t.Context(), mendTime)
		defer cancel()
		must(must(outbox.Send("lobby", nil))(t).Wait(ctx))(t)
		posted.Store(true)
		must(outbox.Send("club", []byte("too early")))(t)
		// The first post has yet to be tried again, and to meet the denial that ends it.
		<-answered
		joined.Store(true)
		must(must(outbox.Send("club", []byte("allowed")))(t).Wait(ctx))(t)
	})
}
