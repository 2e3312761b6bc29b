package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

var memberRights = access.Grant{Read: access.Everything(), Post: access.Everything()}

func set(t *testing.T, peer *shardline.Peer, key shardline.StateKey, value string, options ...shardline.SendOption) {
	t.Helper()
	must(0, peer.SetState(t.Context(), "club", key, []byte(value), options...))(t)
}

// knownState has values by "seq name user", and counts by "seq name #".
type knownState map[string]string

func (k knownState) take(state shardline.ChannelState) knownState {
	for _, e := range state.Entries {
		key := fmt.Sprint(e.About.Seq(), " ", e.Name, " ", e.User)
		if k[key] = string(e.Value); e.Cleared {
			delete(k, key)
		}
	}
	for _, c := range state.Counts {
		key := fmt.Sprint(c.About.Seq(), " ", c.Name, " #")
		if k[key] = fmt.Sprint(c.Count); c.Count == 0 {
			delete(k, key)
		}
	}
	return k
}

func (k knownState) String() string {
	var all []string
	for _, key := range slices.Sorted(maps.Keys(k)) {
		all = append(all, key+"="+k[key])
	}
	return strings.Join(all, ", ")
}

func wantState(t *testing.T, peer *shardline.Peer, query shardline.StateQuery, want string) {
	t.Helper()
	query.Channel = "club"
	if got := (knownState{}).take(must(peer.State(t.Context(), query))(t)).String(); got != want {
		t.Errorf("%+v gave %q, not %q", query, got, want)
	}
}

// stateFollower reads a channel's state, and follows it until the test ends.
type stateFollower struct {
	mu      sync.Mutex
	known   knownState
	answers int
	err     error
}

func followState(t *testing.T, peer *shardline.Peer, query shardline.StateQuery) *stateFollower {
	query.Channel = "club"
	first := must(peer.State(t.Context(), query))(t)
	f := &stateFollower{known: knownState{}.take(first)}
	go func() {
		for changes, err := range peer.FollowState(t.Context(), query, first.Cursor) {
			f.mu.Lock()
			f.known, f.answers, f.err = f.known.take(changes), f.answers+1, err
			f.mu.Unlock()
		}
	}()
	return f
}

func (f *stateFollower) want(t *testing.T, after time.Duration, want string) (answers int, err error) {
	t.Helper()
	time.Sleep(after)
	f.mu.Lock()
	defer f.mu.Unlock()
	if got := f.known.String(); got != want {
		t.Errorf("after %v a follower has %q, not %q: %v", after, got, want, f.err)
	}
	return f.answers, f.err
}

func TestTheLastWriteWinsAndARetryWritesNothing(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		ada, mood := n.Peer(t, holding(n, "ada", memberRights)), shardline.StateKey{Name: "mood"}
		wantUnderK := func(device *shardline.Peer, value string, want error, options ...shardline.SendOption) {
			t.Helper()
			if err := device.SetState(t.Context(), "club", mood, []byte(value), append(options, shardline.WithKey("k"))...); !errors.Is(err, want) {
				t.Errorf("%q under the used key gave %v, not %v", value, err, want)
			}
		}
		set(t, ada, mood, "first", shardline.WithKey("k"))
		set(t, ada, mood, "between")
		set(t, ada, mood, "second")
		for _, wait := range []time.Duration{0, time.Second} {
			time.Sleep(wait)
			set(t, ada, mood, "first", shardline.WithKey("k"))
			set(t, agent, mood, "first", shardline.WithKey("k"), shardline.As("ada"))
			wantUnderK(ada, "other", shardline.ErrKeyReused)
			wantUnderK(agent, "other", shardline.ErrKeyReused, shardline.As("ada"))
			wantState(t, agent, shardline.StateQuery{}, "0 mood ada=second")
		}
		must(0, ada.ClearState(t.Context(), "club", mood, shardline.WithKey("c")))(t)
		time.Sleep(time.Second)
		wantUnderK(ada, "first", nil)
		wantUnderK(ada, "other", shardline.ErrKeyReused)
		wantUnderK(agent, "first", shardline.ErrSuperseded, shardline.As("ada"))
		wantUnderK(agent, "other", shardline.ErrSuperseded, shardline.As("ada"))
		wantState(t, agent, shardline.StateQuery{}, "")
		set(t, ada, mood, "")
		must(0, ada.ClearState(t.Context(), "club", mood, shardline.WithKey("c")))(t)
		wantState(t, agent, shardline.StateQuery{}, "0 mood ada=")
	})
}

func TestARetryOfAnUnsavedWriteDoesNotOverwriteALaterOne(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		write := func(name, value string) error {
			return agent.SetState(t.Context(), "club", shardline.StateKey{Name: name}, []byte(value), shardline.WithKey(value))
		}
		isolate(n, "bridge-0", "bridge-1")
		time.Sleep(10 * time.Second) // A leader that has yet to step down would log the first write.
		for _, name := range []string{"alone", "overtaken", "racing"} {
			if write(name, "first") == nil {
				t.Fatal("a write was saved without a quorum")
			}
		}
		time.Sleep(time.Minute)
		n.Cables.Heal()
		time.Sleep(30 * time.Second)
		wantState(t, agent, shardline.StateQuery{}, "")
		must(0, errors.Join(write("overtaken", "second"), write("overtaken", "first"), write("overtaken", "first"), write("alone", "first")))(t)
		later := make(chan error)
		go func() { later <- write("racing", "second") }()
		time.Sleep(time.Millisecond)
		must(0, errors.Join(write("racing", "first"), <-later))(t)
		wantState(t, agent, shardline.StateQuery{}, "0 alone backend=first, 0 overtaken backend=second, 0 racing backend=second")
	})
}

func TestStateNeedsTheChannelsRights(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		ada, topic := n.Peer(t, holding(n, "ada", memberRights)), shardline.StateKey{Name: "topic", Shared: true}
		outsider := n.Peer(t, holding(n, "eve", access.Grant{Read: access.Scope{Channels: []string{"other"}}}))
		_, read := outsider.State(t.Context(), shardline.StateQuery{Channel: "club"})
		for what, err := range map[string]error{
			"a member's shared entry": ada.SetState(t.Context(), "club", topic, nil),
			"one for a member":        agent.ClearState(t.Context(), "club", topic, shardline.As("ada")),
			"an outsider's entry":     outsider.SetState(t.Context(), "club", shardline.StateKey{Name: "mood"}, nil),
			"an outsider's read":      read,
		} {
			if !isDenial(err) {
				t.Errorf("%s gave %v", what, err)
			}
		}
		follower := followState(t, ada, shardline.StateQuery{})
		set(t, agent, topic, "chess")
		_, _ = follower.want(t, time.Second, "0 topic =chess")
		must(0, revoke(t, n, agent, "ada"))(t)
		set(t, agent, topic, "secret")
		if _, err := follower.want(t, 40*time.Second, "0 topic =chess"); !isDenial(err) {
			t.Errorf("a revoked follower got %v", err)
		}
	})
}

func TestAReaderOfSharedEntriesGetsNoUsersEntryOfTheSameName(t *testing.T) {
	withAgent(t, func(t *testing.T, _ *testnet.Network, agent *shardline.Peer) {
		follower := followState(t, agent, shardline.StateQuery{Shared: true})
		set(t, agent, shardline.StateKey{Name: "topic", Shared: true}, "chess")
		for _, name := range []string{"topic", "pin"} {
			set(t, agent, shardline.StateKey{Name: name}, "spam", shardline.As("eve"))
		}
		_, _ = follower.want(t, time.Second, "0 topic =chess")
		wantState(t, agent, shardline.StateQuery{Shared: true}, "0 topic =chess")
	})
}

func TestExceptionsAndRevocationsUnderAPrefixCoverState(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		rights, mood := memberRights, shardline.StateKey{Name: "mood"}
		rights.Except = &access.Scope{Prefixes: []string{"cl"}}
		excepted, kicked := n.Peer(t, holding(n, "dan", rights)), n.Peer(t, holding(n, "eve", memberRights))
		follower := followState(t, kicked, shardline.StateQuery{})
		must(agent.Revoke(t.Context(), must(access.RevokeByAnyClock(n.Issuer, "eve", access.Extent{Prefix: new("cl")}, time.Now(), 0))(t)))(t)
		set(t, agent, mood, "secret")
		_, following := follower.want(t, 40*time.Second, "")
		outcomes := []error{following, agent.SetState(t.Context(), "club", mood, nil, shardline.As("eve"))}
		for _, peer := range []*shardline.Peer{excepted, kicked} {
			_, read := peer.State(t.Context(), shardline.StateQuery{Channel: "club"})
			outcomes = append(outcomes, read, peer.SetState(t.Context(), "club", mood, nil))
			must(0, peer.SetState(t.Context(), "other", mood, nil))(t)
		}
		for i, err := range outcomes {
			if !isDenial(err) {
				t.Errorf("call %d gave %v", i, err)
			}
		}
	})
}

func TestValuesOutlastTheRetentionButNotTheirMessages(t *testing.T) {
	t.Parallel()
	config := fourBridges
	config.Limits = func(limits *netmap.Limits) { limits.RetentionSeconds = 20 }
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		ada, bob := tailer(t, n, holding(n, "ada", memberRights)), n.Peer(t, holding(n, "bob", memberRights))
		acks := post(t, ada, "club", 1, 2)
		screen := shardline.StateQuery{About: []shardline.ID{acks[0].ID, acks[1].ID}, Count: true, User: "bob", Expand: "edit"}
		set(t, ada, shardline.StateKey{Name: "read"}, "1", shardline.WithKey("k"))
		set(t, ada, shardline.StateKey{Name: "read"}, "2")
		set(t, ada, shardline.StateKey{Name: "edit", About: acks[0].ID}, "better")
		set(t, ada, shardline.StateKey{Name: "like", About: acks[1].ID}, "")
		set(t, bob, shardline.StateKey{Name: "like", About: acks[1].ID}, "")
		wantState(t, bob, screen, "1 edit #=1, 1 edit ada=better, 2 like #=2, 2 like bob=")
		if deletion := must(ada.Delete(t.Context(), "club", acks[0].ID))(t); deletion.Seq != 3 {
			t.Errorf("the channel's third record has seq %d", deletion.Seq)
		}
		wantState(t, bob, screen, "2 like #=2, 2 like bob=")
		deleted := ada.SetState(t.Context(), "club", shardline.StateKey{Name: "edit", About: acks[0].ID}, nil)
		wantOnlyClubInTail(t, ada, 3)
		time.Sleep(30 * time.Second)
		expired := ada.SetState(t.Context(), "club", shardline.StateKey{Name: "edit", About: acks[1].ID}, nil)
		if !errors.Is(deleted, shardline.ErrInvalid) || !errors.Is(expired, shardline.ErrInvalid) {
			t.Errorf("entries about a deleted and an expired message gave %v and %v", deleted, expired)
		}
		wantState(t, bob, screen, "")
		set(t, ada, shardline.StateKey{Name: "read"}, "1", shardline.WithKey("k"))
		wantState(t, bob, shardline.StateQuery{}, "0 read ada=2")
	})
}

func wantOnlyClubInTail(t *testing.T, peer *shardline.Peer, want int) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var got []string
	for event, err := range must(peer.Tail(ctx, shardline.TailStart))(t).Events(ctx) {
		if err == nil && event.Kind == shardline.EventMessage {
			got = append(got, event.Message.Channel)
		}
	}
	if !slices.Equal(got, slices.Repeat([]string{"club"}, want)) {
		t.Errorf("a tail has messages of %q", got)
	}
}

func TestAUsersEntriesAreBounded(t *testing.T) {
	withAgent(t, func(t *testing.T, _ *testnet.Network, agent *shardline.Peer) {
		for about, limit := range map[shardline.ID]int{{}: shardline.MaxEntries, post(t, agent, "club", 1, 1)[0].ID: shardline.MaxEntriesAbout} {
			key := func(i int) shardline.StateKey { return shardline.StateKey{Name: fmt.Sprint(i), About: about} }
			as := shardline.As(fmt.Sprint("user-", limit))
			set(t, agent, key(0), "", as)
			var writers sync.WaitGroup
			var over atomic.Int32
			for i := 1; i < limit+5; i++ {
				time.Sleep(time.Millisecond)
				writers.Go(func() {
					if err := agent.SetState(t.Context(), "club", key(i), nil, as); errors.Is(err, shardline.ErrInvalid) {
						over.Add(1)
					}
				})
			}
			if writers.Wait(); over.Load() != 5 {
				t.Errorf("%d writes were over the limit of %d", over.Load(), limit)
			}
			set(t, agent, key(0), "again", as)
			must(0, agent.ClearState(t.Context(), "club", key(0), as))(t)
			set(t, agent, key(-1), "", as)
			set(t, agent, key(-2), strings.Repeat("x", shardline.MaxValueBytes))
		}
	})
}

func TestAFollowerGoesOnThroughEachBridgesFaults(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, fourBridges, func(t *testing.T, n *testnet.Network) {
		ada := n.Peer(t, holding(n, "ada", memberRights))
		var followers []*stateFollower
		for i := range 12 {
			followers = append(followers, followState(t, n.Peer(t, inShard(i%4)), shardline.StateQuery{}))
		}
		for i, b := range n.Map.Bridges {
			for j, fault := range []func(){func() { n.Cables.Freeze(b.Name) }, func() { isolate(n, b.Name) }, func() { n.Restart(t, i) }} {
				fault()
				value := fmt.Sprint("bridge ", i, " fault ", j)
				set(t, ada, shardline.StateKey{Name: "mood"}, value)
				time.Sleep(5 * time.Second)
				for _, follower := range followers {
					_, _ = follower.want(t, 0, "0 mood ada="+value)
				}
				n.Cables.Heal()
				time.Sleep(25 * time.Second)
			}
		}
	})
}

func TestAForceEndsEveryFollowerWithAReset(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		ada := n.Peer(t, holding(n, "ada", memberRights))
		set(t, ada, shardline.StateKey{Name: "mood"}, "kept")
		time.Sleep(time.Second)
		isolate(n, "bridge-0")
		time.Sleep(5 * time.Second)
		set(t, ada, shardline.StateKey{Name: "mood"}, "lost")
		follower := followState(t, ada, shardline.StateQuery{})
		force(t, n, 0, "bridge-0")
		if _, err := follower.want(t, 15*time.Second, "0 mood ada=lost"); !errors.Is(err, shardline.ErrStateReset) {
			t.Errorf("the follower got %v", err)
		}
		wantState(t, ada, shardline.StateQuery{}, "0 mood ada=kept")
	})
}

func TestAFloodOfReactionsComesAsMergedCountsAndDelaysNoPost(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		like := shardline.StateKey{Name: "like", About: post(t, agent, "club", 1, 1)[0].ID}
		var received atomic.Int64
		metered := n.Peer(t, func(options *shardline.Options) {
			options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := n.Cables.Dial(testnet.Peers)(ctx, address)
				return meteredConn{conn, &received}, err
			}
		})
		follower := followState(t, metered, shardline.StateQuery{Count: true})
		// A lead may go to its shard's first seat after 5 s, which holds a post up with or without a flood.
		time.Sleep(7 * time.Second)
		received.Store(0)
		var writers sync.WaitGroup
		for i := range 2500 {
			time.Sleep(4 * time.Millisecond)
			writers.Go(func() { _ = agent.SetState(t.Context(), "club", like, nil, shardline.As(fmt.Sprint("fan-", i))) })
			if i%100 == 0 {
				began := time.Now()
				if post(t, agent, "club", 2+i/100, 2+i/100); time.Since(began) > 100*time.Millisecond {
					t.Errorf("a post took %v", time.Since(began))
				}
			}
		}
		writers.Wait()
		if answers, _ := follower.want(t, time.Second, "1 like #=2500"); answers > 40 || received.Load() > 10_000 {
			t.Errorf("the follower got %d answers, in %d bytes", answers, received.Load())
		}
	})
}
