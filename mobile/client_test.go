package mobile

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	keys "github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/testnet"
)

// phone is an app on a network in memory, whose clock moves only while everything waits.
type phone struct {
	*Client
	t       *testing.T
	n       *testnet.Network
	bob     *shardline.Peer
	options shardline.Options
	// grantLife is that of the next grant.
	grantLife    time.Duration
	postsOnly    bool
	backendDown  atomic.Bool
	asked, dials atomic.Int32

	mu    sync.Mutex
	lines []string
}

func onPhone(t *testing.T, config testnet.Config, test func(*testing.T, *phone)) {
	t.Parallel()
	config.Shards, config.Bridges, config.RoundTrip = 1, 3, 20*time.Millisecond
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		n.PublishURLs(t)
		p := &phone{t: t, n: n, bob: n.Peer(t), grantLife: time.Hour}
		p.options = must(NewConfig(n.Map.Network.String(), "wss://unused", t.TempDir(), "ada").options())
		p.options.Bridges, p.options.TrustedNetwork = []string{n.Map.Bridges[0].Web}, true
		p.options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			p.dials.Add(1)
			return n.Cables.Dial("phone")(ctx, address)
		}
		test(t, p)
	})
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func (p *phone) open() {
	client := must(open(p.options, "ada", p))
	p.t.Cleanup(func() { check(client.Close()) })
	p.Client = client
	client.OnPost(p)
}

func (p *phone) connect() {
	p.open()
	testnet.Eventually(p.t, "the phone is connected", func() bool { return p.Status().State == StateConnected })
}

func (p *phone) enterTunnel() {
	p.n.Cables.Cut(func(from, to string) bool { return from == "phone" || to == "phone" })
}

// stall parts the bridges from each other.
func (p *phone) stall() {
	p.n.Cables.Cut(func(from, to string) bool { return p.n.Map.Named(from) != nil && p.n.Map.Named(to) != nil })
}

func (p *phone) say(text string) { must(p.bob.Send(testnet.Context(p.t), "club", []byte(text))) }

func (p *phone) Grant(identity string) (string, error) {
	if p.asked.Add(1); p.backendDown.Load() {
		return "", errors.New("the backend is down")
	}
	if p.postsOnly {
		return access.Issue(p.n.Issuer, "ada", access.Grant{Identity: must(keys.Parse(identity)), Post: access.Everything()}, time.Now(), p.grantLife)
	}
	return p.n.Grant("ada", access.Everything(), p.grantLife)(context.Background(), identity)
}

func (p *phone) note(words ...any) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lines = append(p.lines, strings.TrimSpace(fmt.Sprintln(words...)))
	return nil
}

func (p *phone) OnEvent(e *Event) error {
	switch e.Kind {
	case EventMessage:
		return p.note(e.Message.Text())
	case EventProgress, EventCaughtUp:
		return nil
	}
	return p.note(e.Kind)
}

func (p *phone) OnWatch(e *WatchEvent) error { return p.note(e.Kind, e.Seq) }

func (p *phone) OnSignal(e *SignalEvent) error {
	if e.Kind == EventStalled {
		return p.note(e.Kind)
	} else if e.Kind != EventSignal {
		return nil
	}
	return p.note(e.Text())
}

func (p *phone) OnPost(post *Post) error {
	if post.Failure != nil {
		return p.note(post.State, post.Text(), post.Failure.Code)
	}
	return p.note(post.State, post.Text())
}

// want takes all that the handlers have got, once that is enough and a second has brought no more.
func (p *phone) want(lines ...string) {
	p.t.Helper()
	got := func() []string {
		p.mu.Lock()
		defer p.mu.Unlock()
		return slices.Clone(p.lines)
	}
	for end := time.Now().Add(testnet.Patience); len(got()) < len(lines) && time.Now().Before(end); {
		time.Sleep(100 * time.Millisecond)
	}
	if time.Sleep(time.Second); !slices.Equal(got(), lines) {
		p.t.Fatalf("the app got %q, and not %q", got(), lines)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lines = p.lines[len(lines):]
}

func (p *phone) wantValue(want string) {
	p.t.Helper()
	if got := must(p.State(NewStateQuery("club"))).Entry(0).Text(); got != want {
		p.t.Errorf("the value is %q, and not %q", got, want)
	}
}

func TestASubscriptionCountsFromItsCall(t *testing.T) {
	t.Parallel()
	for name, absence := range map[string]struct {
		ahead        time.Duration
		leave, after func(*phone)
	}{
		"connected":         {time.Hour, (*phone).connect, func(*phone) {}},
		"in a tunnel":       {-time.Hour, func(p *phone) { p.connect(); p.enterTunnel() }, func(p *phone) { p.n.Cables.Heal() }},
		"in the background": {time.Hour, func(p *phone) { p.connect(); p.Background() }, func(p *phone) { p.Foreground() }},
		"with a fast clock": {-time.Hour, func(p *phone) { p.enterTunnel(); p.open() }, func(p *phone) { p.n.Cables.Heal() }},
		"with a slow clock": {time.Hour, func(p *phone) { p.enterTunnel(); p.open() }, func(p *phone) { p.n.Cables.Heal() }},
		"once forgotten": {0, func(p *phone) {
			p.connect()
			check(must(p.Subscribe("club", &SubscribeOptions{From: FromStart}, nowhere{})).Close())
			check(p.Forget("club"))
		}, func(*phone) {}},
		"before a restart": {0, func(p *phone) { p.enterTunnel(); p.open() }, func(p *phone) {
			check(p.Close())
			p.n.Cables.Heal()
			p.open()
			must(p.Subscribe("club", nil, p))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			onPhone(t, testnet.Config{Ahead: absence.ahead}, func(_ *testing.T, p *phone) {
				p.say("too old")
				p.say("last")
				time.Sleep(follow.CommitReach + time.Second)
				absence.leave(p)
				must(p.Subscribe("club", &SubscribeOptions{Last: 1}, p))
				p.say("one")
				p.say("two")
				time.Sleep(2 * follow.CommitReach)
				absence.after(p)
				p.want("last", "one", "two")
			})
		})
	}
}

func TestAForgottenChannelStartsFromNowByDefault(t *testing.T) {
	onPhone(t, testnet.Config{}, func(_ *testing.T, p *phone) {
		p.say("read")
		p.connect()
		subscription := must(p.Subscribe("club", &SubscribeOptions{From: FromStart}, p))
		p.want("read")
		check(subscription.Close())
		p.say("too old")
		time.Sleep(follow.CommitReach + time.Second)
		check(p.Forget("club"))
		must(p.Subscribe("club", nil, p))
		p.say("new")
		p.want("new")
	})
}

func TestASubscriptionTellsOfAStallAndMissesNoPostThatItHeldUp(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		p.connect()
		p.stall()
		held := p.bob.SendAsync("club", []byte("held"))
		time.Sleep(500 * time.Millisecond)
		must(p.Subscribe("club", nil, p))
		p.want(EventStalled)
		p.Background()
		p.n.Cables.Heal()
		must(held.Wait(testnet.Context(t)))
		p.Foreground()
		p.want(EventResumed, "held")
	})
}

func TestWritesKeepTheirOrderAndTheirDeadlineThroughChangesOfNetwork(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		p.connect()
		p.enterTunnel()
		var writers sync.WaitGroup
		for i := range 20 {
			writers.Go(func() { check(p.SetState("club", NewStateKey("read", ""), fmt.Append(nil, i))) })
			time.Sleep(100 * time.Millisecond)
		}
		p.NetworkChanged()
		p.n.Cables.Heal()
		writers.Wait()
		p.wantValue("19")

		p.enterTunnel()
		for i := range 8 {
			defer time.AfterFunc(time.Duration(i+1)*5*time.Second, p.NetworkChanged).Stop()
		}
		if began := time.Now(); p.ClearState("club", NewStateKey("read", "")) == nil || time.Since(began) > 13*time.Second {
			t.Errorf("a write in a tunnel has not failed in time, but ended after %v", time.Since(began))
		}
	})
}

func TestARepeatAfterARestOverwritesNoLaterValue(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		p.connect()
		p.enterTunnel()
		unknown := FailureOf(p.SetState("club", NewStateKey("read", ""), []byte("old")))
		if unknown.Code != CodeUnknown {
			t.Fatal(unknown)
		}
		p.Background()
		time.Sleep(time.Minute)
		p.n.Cables.Heal()
		check(p.SetState("club", NewStateKey("read", ""), []byte("new")))
		check(p.SetState("club", &StateKey{Name: "read", SendKey: unknown.Key}, []byte("old")))
		p.wantValue("new")
	})
}

func TestAWatchResumesAfterARest(t *testing.T) {
	onPhone(t, testnet.Config{}, func(_ *testing.T, p *phone) {
		p.connect()
		check(must(p.Watch(nil, p)).Add("club"))
		p.want("head 0")
		p.stall()
		p.want("stalled 0")
		p.Background()
		p.n.Cables.Heal()
		p.say("one")
		// Every bridge has it by then.
		time.Sleep(10 * time.Second)
		p.Foreground()
		p.want("resumed 0", "head 1")
	})
}

// resetsAndHead passes on a watch's resets, and its head at one seq.
type resetsAndHead struct {
	*phone
	seq int64
}

func (r resetsAndHead) OnWatch(e *WatchEvent) error {
	if e.Kind == EventHead && e.Seq != r.seq {
		return nil
	}
	return r.note(e.Kind)
}

func TestAWatchChecksAMarkerThatItWasGivenInTheBackground(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		p.say("one")
		p.connect()
		watch := must(p.Watch(nil, resetsAndHead{p, 3}))
		check(watch.Add("club"))
		time.Sleep(time.Second)
		p.Background()
		p.say("two")
		// The shard has no such head, as after a force.
		lost := must(p.bob.Heads(testnet.Context(t), []string{"club"}))[0]
		lost.ID = chain.NewID(chain.StampAt(lost.ID.Time().Add(100*time.Millisecond)), 0, 0, lost.Seq)
		time.Sleep(time.Second)
		p.say("three")
		check(watch.Mark(watchEventOf(shardline.WatchEvent{Head: lost}).Marker))
		p.Foreground()
		p.want(EventReset, EventHead)
	})
}

func TestARestingClientIsSilentAndKeepsItsFolder(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		p.grantLife = time.Minute
		p.connect()
		check(must(p.Watch(&WatchOptions{Online: true}, nowhere{})).Add("club"))
		must(p.Subscribe("club", nil, p))
		p.enterTunnel()
		must(p.SendText("club", "one"))
		p.Background()
		testnet.Eventually(t, "the phone rests", func() bool { return p.Status().State == StateBackground })
		dials, asked := p.dials.Load(), p.asked.Load()
		p.NetworkChanged()
		must(p.Outbox())
		p.n.Cables.Heal()
		if time.Sleep(3 * time.Minute); p.dials.Load() != dials || p.asked.Load() != asked || p.peer.Status().Links != 0 {
			t.Errorf("it has made %d dials and %d calls of the backend", p.dials.Load()-dials, p.asked.Load()-asked)
		}
		if second, err := open(p.options, "ada", p); err == nil {
			t.Error("a second client has opened the folder", second.Close())
		}
		must(p.History(NewQuery("club")))
		p.want("saved one")
		p.Foreground()
		p.want("one")
	})
}

type nowhere struct{}

func (nowhere) OnEvent(*Event) error      { return nil }
func (nowhere) OnWatch(*WatchEvent) error { return nil }

func TestACallInTheBackgroundDoesNotBringTheUserOnline(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		counts := must(p.bob.Watch([]string{"club"}, shardline.WatchOptions{Online: true}))
		go func() {
			for event, err := range counts.Events(t.Context()) {
				if err == nil && event.Kind == shardline.EventOnline {
					_ = p.note(event.Online)
				}
			}
		}()
		p.want("1")
		p.connect()
		check(must(p.Watch(&WatchOptions{Online: true}, nowhere{})).Add("club"))
		p.want("2")
		p.Background()
		p.want("1")
		check(p.call(func(context.Context) error {
			time.Sleep(20 * time.Second)
			p.want()
			p.Foreground()
			return nil
		}))
		p.want("2")
	})
}

func TestASignalWaitsForItsConnectionAndIsHeardOnce(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		p.connect()
		p.Background()
		check(p.Signal("club", []byte("typing"), 30_000))
		p.Foreground()
		must(p.Listen("club", p))
		p.want("typing")
		p.NetworkChanged()
		time.Sleep(3 * time.Second)
		p.want()

		p.enterTunnel()
		p.NetworkChanged()
		if began := time.Now(); FailureOf(p.Signal("club", nil, 0)).Code != CodeUnavailable || time.Since(began) > signalTime {
			t.Errorf("a signal in a tunnel has ended after %v", time.Since(began))
		}
	})
}

func TestAListenerHearsOnlyNewSignalsAfterTheBackground(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		p.connect()
		must(p.Listen("club", p))
		check(p.Signal("club", []byte("ring"), 30_000))
		p.want("ring")
		for _, meanwhile := range [][]string{nil, {"nudge"}, nil} {
			p.Background()
			for _, text := range meanwhile {
				check(p.bob.Signal(t.Context(), "club", []byte(text), 30*time.Second))
			}
			// This outlasts the wait for a stall.
			time.Sleep(6 * time.Second)
			p.want()
			p.Foreground()
			time.Sleep(3 * time.Second)
			p.want(meanwhile...)
		}
	})
}
