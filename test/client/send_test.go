package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestASendKeyNamesOneMessage(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 3})
	sameUser := func(o *shardline.Options) { o.Grant = network.Grant("ada", access.Everything(), time.Hour) }
	phone, laptop := network.Peer(t, sameUser, inShard(0)), network.Peer(t, sameUser, inShard(1))
	first := must(phone.Send(t.Context(), "club", []byte("hello"), shardline.WithKey("k")))(t)
	// The repeat and the clash sit in the middle of a pipeline, which must close up behind them.
	sends := []*shardline.Pending{
		laptop.SendAsync("club", []byte("before")),
		laptop.SendAsync("club", []byte("hello"), shardline.WithKey("k")),
		laptop.SendAsync("club", []byte("other"), shardline.WithKey("k")),
		laptop.SendAsync("club", []byte("after")),
	}
	if again := must(sends[1].Wait(t.Context()))(t); again.ID != first.ID || len(again.SavedBy) < 2 {
		t.Errorf("the repeat got %+v, the first %+v", again, first)
	}
	if _, err := sends[2].Wait(t.Context()); !errors.Is(err, shardline.ErrKeyReused) {
		t.Errorf("another payload under the key: %v", err)
	}
	if before, after := must(sends[0].Wait(t.Context()))(t), must(sends[3].Wait(t.Context()))(t); before.Seq != 2 || after.Seq != 3 {
		t.Errorf("the others got seqs %d and %d", before.Seq, after.Seq)
	}
}

// On the real clock, a busy machine can keep the last of them waiting for long enough to be refused.
func TestThousandsOfSendsAtOnceAreSavedInOrder(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: time.Millisecond, Limits: unlimited}, func(t *testing.T, network *testnet.Network) {
		peer, sends := network.Peer(t), make([]*shardline.Pending, 3000)
		for i := range sends {
			sends[i] = peer.SendAsync("club", payload("club", i+1))
		}
		for i, send := range sends {
			if ack := must(send.Wait(t.Context()))(t); ack.Seq != uint64(i+1) || len(ack.SavedBy) < 2 {
				t.Fatalf("send %d was acknowledged as %+v", i+1, ack)
			}
		}
	})
}

func TestARefusalEndsTheSendsBehindIt(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Limits: func(l *netmap.Limits) {
		l.UserMessageRate, l.UserMessageBurst = 1, 20
	}})
	peer := network.Peer(t)
	must(peer.Send(t.Context(), "warm-up", nil))(t)
	sends := []*shardline.Pending{peer.SendAsync("club", nil)}
	for range 99 {
		sends = append(sends, peer.SendAsync("club", nil, shardline.Behind(sends[len(sends)-1])))
	}
	var saved, refused uint64
	for i, send := range sends {
		ack, err := send.Wait(t.Context())
		if refusal, ok := errors.AsType[*shardline.RefusedError](err); ok && refusal.RetryAfter > 0 {
			refused++
		} else if saved++; err != nil || refused > 0 || ack.Seq != saved {
			t.Fatalf("send %d, after %d refusals: %+v, %v", i, refused, ack, err)
		}
	}
	if head := must(peer.Heads(t.Context(), []string{"club"}))(t)[0]; refused == 0 || head.Seq != saved {
		t.Errorf("%d saved and %d refused, and the head is %d", saved, refused, head.Seq)
	}
}

func TestBadInputNamesItsCause(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	dir := t.TempDir()
	peer := network.Peer(t, func(o *shardline.Options) {
		o.Dir, o.Grant = dir, network.Grant("ada", access.Scope{Prefixes: []string{"open-"}}, time.Hour)
	})
	send := func(channel string, bytes int) error {
		_, err := peer.Send(t.Context(), channel, make([]byte, bytes))
		return err
	}
	open := func(change func(*shardline.Options)) error {
		options := network.Options()
		change(&options)
		_, err := shardline.Open(testnet.Context(t), options)
		return err
	}
	_, denied := peer.Subscribe(t.Context(), map[string]shardline.Position{"closed-too": shardline.Now(), "closed": shardline.Now()})
	for want, err := range map[string]error{
		"channel name is empty":    send("", 1),
		"129 bytes":                send(strings.Repeat("x", 129), 1),
		"not UTF-8":                send("\xff", 1),
		"128 KiB":                  send("open-a", shardline.MaxPayloadBytes+1),
		`posting to "closed"`:      send("closed", 1),
		`reading "closed"`:         denied,
		"is not a public key":      open(func(o *shardline.Options) { o.Network = "abc" }),
		"wrong network key":        open(func(o *shardline.Options) { o.Network = identity.Of(identity.Generate()).String() }),
		"in use by another peer":   open(func(o *shardline.Options) { o.Dir = dir }),
		"there is no shard 7":      open(inShard(7)),
		"missing port":             open(func(o *shardline.Options) { o.Bridges = []string{"localhost"} }),
		"bad grant: it expired at": open(func(o *shardline.Options) { o.Grant = network.Grant("late", access.Everything(), -time.Hour) }),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error with %q, got %v", want, err)
		}
	}
	must(0, send("open-a", shardline.MaxPayloadBytes))(t)
	if joined := peer.Status().Channels; len(joined) != 0 {
		t.Errorf("a failed Subscribe left %+v joined", joined)
	}
}

func TestASendThatEndsByItselfBreaksNoChain(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 10 * time.Millisecond}
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		peer := network.Peer(t)
		must(peer.Send(t.Context(), "club", nil))(t)
		network.Cables.Cut(func(from, to string) bool { return from == testnet.Peers || to == testnet.Peers })
		lost := peer.SendAsync("club", nil)
		whileOpen := peer.SendAsync("club", make([]byte, shardline.MaxPayloadBytes+1), shardline.Behind(lost))
		<-lost.Done()
		afterwards := peer.SendAsync("club", nil, shardline.WithKey(""), shardline.Behind(whileOpen))
		network.Cables.Heal()
		for _, between := range []*shardline.Pending{whileOpen, afterwards} {
			ack, err := peer.Send(t.Context(), "club", nil, shardline.Behind(between))
			if _, unknown := errors.AsType[*shardline.UnknownError](err); !unknown {
				t.Errorf("behind a send that ended unknown, one came to %+v, %v", ack, err)
			}
		}
	})
}

func TestAnEarlierRunsAttemptIsNotSavedBehindTheNextRunsSend(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 10 * time.Millisecond}
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		runAt := func(bridge string) *shardline.Peer {
			for {
				peer := network.Peer(t, func(o *shardline.Options) { o.Grant = network.Grant("ada", access.Everything(), time.Hour) })
				if peer.Status().Bridge == bridge {
					return peer
				}
				_ = peer.Close()
			}
		}
		leader := network.Leader(t, 0)
		follower := network.Map.Bridges[slices.IndexFunc(network.Map.Bridges, func(b netmap.Bridge) bool { return b.Name != leader })].Name
		first, other, second := runAt(follower), runAt(follower), runAt(leader)
		post(t, first, "club", 1, 1)
		post(t, other, "club", 2, 2)
		network.Cables.Cut(func(from, to string) bool { return from == follower && to == leader })
		first.SendAsync("club", []byte("of the dead run"))
		live := other.SendAsync("club", payload("club", 4))
		time.Sleep(100 * time.Millisecond)
		_ = first.Close()
		post(t, second, "club", 3, 3)
		network.Cables.Heal()
		must(live.Wait(t.Context()))(t)
		time.Sleep(5 * time.Second)
		if head := must(other.Heads(t.Context(), []string{"club"}))(t)[0]; head.Seq != 4 {
			t.Errorf("the channel has %d messages", head.Seq)
		}
	})
}
