package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

var signalNetwork = testnet.Config{Shards: 2, Bridges: 5, RoundTrip: 40 * time.Millisecond}

func deviceOf(t *testing.T, network *testnet.Network, user string, shard int) *shardline.Peer {
	return network.Peer(t, inShard(shard), func(o *shardline.Options) { o.Grant = network.Grant(user, access.Everything(), time.Hour) })
}

// heardIn describes a listener's events for some time.
func heardIn(t *testing.T, listener *shardline.Listener, span time.Duration) (heard []string) {
	ctx, cancel := context.WithTimeout(t.Context(), span)
	defer cancel()
	for event, err := range listener.Events(ctx) {
		switch {
		case err != nil:
		case event.Kind == shardline.EventSignal:
			heard = append(heard, fmt.Sprintf("%s:%s", event.User, event.Payload))
		case event.Kind == shardline.EventSignalCount:
			heard = append(heard, fmt.Sprint(event.Count))
		default:
			heard = append(heard, string(event.Kind))
		}
	}
	return heard
}

func wantHeard(t *testing.T, listener *shardline.Listener, span time.Duration, want ...string) {
	t.Helper()
	if heard := heardIn(t, listener, span); !slices.Equal(heard, want) {
		t.Fatalf("heard %q, and not %q", heard, want)
	}
}

func signal(t *testing.T, peer *shardline.Peer, text string, lifetime time.Duration) {
	t.Helper()
	must(0, peer.Signal(t.Context(), "club", []byte(text), lifetime))(t)
}

func TestASignalIsReplacedWithdrawnAndOverAndNeverSaved(t *testing.T) {
	testnet.OnVirtualTime(t, signalNetwork, func(t *testing.T, network *testnet.Network) {
		ada, bob := deviceOf(t, network, "ada", 0), deviceOf(t, network, "bob", 1)
		early, slow := must(bob.Listen("club"))(t), must(bob.Listen("club"))(t)
		wantHeard(t, early, time.Second, "0")
		signal(t, ada, "typing", 0)
		wantHeard(t, early, time.Second, "ada:typing", "1")
		signal(t, ada, "idle", 0)
		wantHeard(t, early, time.Second, "ada:idle")
		wantHeard(t, slow, time.Second, "ada:idle", "1")
		wantHeard(t, must(ada.Listen("club"))(t), time.Second, "ada:idle", "1")
		signal(t, ada, "", 0)
		wantHeard(t, early, time.Second, "ada:", "0")
		signal(t, bob, "brief", 2*time.Second)
		wantHeard(t, early, 3*time.Second, "bob:brief", "1", "0")
		wantHeard(t, slow, time.Second, "ada:", "0")
		wantHeard(t, must(ada.Listen("club"))(t), time.Second, "0")
		if head := must(ada.Heads(t.Context(), []string{"club"}))(t)[0]; head.Seq != 0 {
			t.Errorf("the channel's head is %+v", head)
		}
	})
}

func TestSignalsOutlastTheLossOfEachBridgeAndComeOnce(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, signalNetwork, func(t *testing.T, network *testnet.Network) {
		ada, bob := deviceOf(t, network, "ada", 0), deviceOf(t, network, "bob", 1)
		listeners := []*shardline.Listener{must(ada.Listen("club"))(t), must(bob.Listen("club"))(t)}
		exchange := func(text string) {
			time.Sleep(8 * time.Second)
			signal(t, ada, text, time.Minute)
			for _, listener := range append(listeners, must(bob.Listen("club"))(t)) {
				heard := slices.DeleteFunc(heardIn(t, listener, time.Second), func(event string) bool { return !strings.Contains(event, ":") })
				if !slices.Equal(heard, []string{"ada:" + text}) {
					t.Fatalf("heard %q, and not %q", heard, text)
				}
			}
		}
		for i, bridge := range network.Map.Bridges {
			network.Cables.Cut(func(from, to string) bool { return from == bridge.Name || to == bridge.Name })
			exchange("without " + bridge.Name)
			network.Cables.Heal()
			exchange("with " + bridge.Name)
			network.Restart(t, i)
			exchange("restarted " + bridge.Name)
		}
	})
}

func TestACrowdsSignalsComeAsACountAndSamples(t *testing.T) {
	withAgent(t, func(t *testing.T, network *testnet.Network, agent *shardline.Peer) {
		for user := range 100 {
			must(0, agent.Signal(t.Context(), "club", []byte("here"), time.Minute, shardline.As(fmt.Sprint("user-", user))))(t)
		}
		time.Sleep(time.Second)
		wantHeard(t, must(network.Peer(t).Listen("club"))(t), time.Second, "user-97:here", "user-98:here", "user-99:here", "100")
	})
}

func TestSignalsNeedRightsAndKeepToTheirLimits(t *testing.T) {
	testnet.OnVirtualTime(t, signalNetwork, func(t *testing.T, network *testnet.Network) {
		ada := deviceOf(t, network, "ada", 0)
		stranger := network.Peer(t, func(o *shardline.Options) {
			o.Grant = network.Grant("stranger", access.Scope{Channels: []string{"lobby"}}, time.Hour)
		})
		signal(t, ada, "secret", time.Minute)
		wantHeard(t, must(stranger.Listen("club"))(t), time.Second, "denied")
		for what, err := range map[string]error{
			"a stranger's":  stranger.Signal(t.Context(), "club", []byte("hello"), 0),
			"an impostor's": ada.Signal(t.Context(), "club", []byte("hello"), 0, shardline.As("bob")),
		} {
			if !errors.As(err, new(*shardline.DeniedError)) {
				t.Errorf("%s signal got %v", what, err)
			}
		}
		large, long := ada.Signal(t.Context(), "club", make([]byte, 257), 0), ada.Signal(t.Context(), "club", nil, time.Hour)
		if !errors.Is(large, shardline.ErrTooLarge) || !errors.Is(long, shardline.ErrInvalid) {
			t.Errorf("a large signal got %v, and a long one %v", large, long)
		}
		var err error
		taken := 0
		for ; err == nil && taken < 100; taken++ {
			err = ada.Signal(t.Context(), "club", make([]byte, 256), 0)
		}
		if !errors.As(err, new(*shardline.RefusedError)) || taken < 50 {
			t.Errorf("after %d signals a flood got %v", taken, err)
		}
	})
}

func TestARevokedListenerHearsNoMore(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, signalNetwork, func(t *testing.T, network *testnet.Network) {
		var token string
		ada, eve := deviceOf(t, network, "ada", 0), network.Peer(t, func(o *shardline.Options) {
			o.Grant = func(ctx context.Context, identity string) (_ string, err error) {
				if token == "" {
					token, err = network.Grant("eve", access.Everything(), time.Hour)(ctx, identity)
				}
				return token, err
			}
		})
		listener := must(eve.Listen("club"))(t)
		wantHeard(t, listener, 2*time.Second, "0")
		must(0, revoke(t, network, ada, "eve"))(t)
		signal(t, ada, "secret", time.Minute)
		heard := slices.DeleteFunc(heardIn(t, listener, 40*time.Second), func(event string) bool { return event == "stalled" })
		if err := eve.Signal(t.Context(), "club", []byte("hello"), 0); !slices.Equal(heard, []string{"denied"}) || err == nil {
			t.Errorf("she heard %q, and her signal got %v", heard, err)
		}
	})
}

func TestSignalsFollowExceptionsAndRevocationsUnderAPrefix(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		allBut := access.Scope{Prefixes: []string{""}, Except: &access.Scope{Prefixes: []string{"cl"}}}
		blocked := n.Peer(t, holding(n, "bob", access.Grant{Read: allBut, Post: allBut}))
		muted := n.Peer(t, holding(n, "carol", access.Grant{Read: access.Everything(), Post: allBut}))
		eve := n.Peer(t, holding(n, "eve", access.Grant{Read: access.Everything(), Post: access.Everything()}))
		kicked := must(eve.Listen("club"))(t)
		wantHeard(t, kicked, 2*time.Second, "0")
		must(agent.Revoke(t.Context(), must(access.RevokeByAnyClock(n.Issuer, "eve", access.Extent{Prefix: new("cl")}, time.Now(), 0))(t)))(t)
		signal(t, agent, "secret", time.Minute)
		for who, err := range map[string]error{
			"a blocked user":               blocked.Signal(t.Context(), "club", []byte("hello"), time.Minute),
			"a muted user":                 muted.Signal(t.Context(), "club", []byte("hello"), time.Minute),
			"a kicked user":                eve.Signal(t.Context(), "club", []byte("hello"), time.Minute),
			"a backend as the kicked user": agent.Signal(t.Context(), "club", []byte("hello"), time.Minute, shardline.As("eve")),
		} {
			if !isDenial(err) {
				t.Errorf("the signal of %s got %v", who, err)
			}
		}
		wantHeard(t, must(muted.Listen("club"))(t), 2*time.Second, "backend:secret", "1")
		for _, listener := range []*shardline.Listener{kicked, must(blocked.Listen("club"))(t)} {
			heard := slices.DeleteFunc(heardIn(t, listener, 10*time.Second), func(event string) bool { return event == "stalled" })
			if !slices.Equal(heard, []string{"denied"}) {
				t.Errorf("a user who is shut out heard %q", heard)
			}
		}
	})
}

func TestAWatchCountsTheUsersWhoAreOnline(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, signalNetwork, func(t *testing.T, network *testnet.Network) {
		watchFrom := func(peer *shardline.Peer) *shardline.Watch {
			return must(peer.Watch([]string{"club"}, shardline.WatchOptions{Online: true}))(t)
		}
		own, online := watchFrom(deviceOf(t, network, "ada", 0)), 0
		wantOnline := func(want int, within time.Duration) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			for event, err := range own.Events(ctx) {
				if err == nil && event.Kind == shardline.EventOnline {
					online = event.Online
				}
			}
			if online != want {
				t.Fatalf("%d are online, and not %d", online, want)
			}
		}
		wantOnline(1, time.Second)
		phone, desk, carol := deviceOf(t, network, "bob", 0), deviceOf(t, network, "bob", 1), watchFrom(deviceOf(t, network, "carol", 1))
		watchFrom(phone)
		watchFrom(desk)
		must(deviceOf(t, network, "lurker", 1).Watch([]string{"club"}, shardline.WatchOptions{}))(t)
		wantOnline(3, 3*time.Second)
		for i := range network.Map.Bridges {
			network.Restart(t, i)
			wantOnline(3, 10*time.Second)
		}
		carol.Remove("club")
		must(0, phone.Close())(t)
		wantOnline(2, 3*time.Second)
		lost := desk.Status().Bridge
		network.Cables.Cut(func(from, to string) bool { return from == lost || to == lost })
		must(0, desk.Close())(t)
		wantOnline(1, 10*time.Second)
	})
}

func TestASlowReadersWatchGetsItsCountsBesideBusyHeads(t *testing.T) {
	testnet.OnVirtualTime(t, signalNetwork, func(t *testing.T, network *testnet.Network) {
		ada, bob := deviceOf(t, network, "ada", 0), deviceOf(t, network, "bob", 1)
		channels, counted := []string{"a", "b", "c"}, map[string]bool{}
		w, events := must(bob.Watch(channels, shardline.WatchOptions{Online: true}))(t), 0
		for event, err := range w.Events(t.Context()) {
			if must(0, err)(t); event.Kind == shardline.EventOnline {
				counted[event.Channel] = true
			}
			if events++; events == 4*len(channels) {
				break
			}
			for _, channel := range channels {
				must(ada.Send(t.Context(), channel, nil))(t)
			}
			time.Sleep(5 * time.Second)
		}
		if len(counted) != len(channels) {
			t.Errorf("only %v had a count", counted)
		}
	})
}

func TestSignalsOutlastARollingRestart(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 40 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		// The crowd is more than a board shows.
		const crowd = 70
		agent := network.Peer(t, holding(network, "backend", access.Grant{Post: access.Everything(), ActFor: true}))
		signal(t, agent, "here", time.Minute)
		for i := range crowd {
			must(0, agent.Signal(t.Context(), "square", []byte("here"), time.Minute, shardline.As(fmt.Sprint("user-", i))))(t)
		}
		for i := range network.Bridges {
			time.Sleep(3 * time.Second)
			network.Restart(t, i)
			network.AwaitReady(t)
		}
		bob := network.Peer(t)
		wantHeard(t, must(bob.Listen("club"))(t), 3*time.Second, "backend:here", "1")
		if heard := heardIn(t, must(bob.Listen("square"))(t), 3*time.Second); !slices.Contains(heard, fmt.Sprint(crowd)) {
			t.Errorf("in the crowd he heard %q", heard)
		}
	})
}

func TestSignalsOutlastTheMoveOfASeatToARunningBridge(t *testing.T) {
	healingNetwork(t, 4, func(t *testing.T, network *testnet.Network) {
		signal(t, deviceOf(t, network, "ada", 0), "here", time.Minute)
		time.Sleep(time.Second)
		must(0, network.Bridges[0].Close())(t)
		awaitHeldBy(t, network.Bridges[1:])
		time.Sleep(5 * time.Second)
		heir := network.Map.Bridges[3].Name
		network.Cables.Cut(func(from, to string) bool { return from == testnet.Peers && to != heir })
		wantHeard(t, must(network.Peer(t).Listen("club"))(t), 3*time.Second, "ada:here", "1")
	})
}
