package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestABridgeWhoseOwnSeatIsBehindServesNoDeletedPayload(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, Limits: unlimited, RoundTrip: 10 * time.Millisecond}
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		peer := network.Peer(t)
		// The deletion is to be in a later page than its message.
		first := post(t, peer, "club", 1, 200)[0]
		leader := network.Leader(t, 0)
		behind := network.Map.Bridges[slices.IndexFunc(network.Map.Bridges, func(b netmap.Bridge) bool { return b.Name != leader })].Name
		parted := func(from, to string) bool { return from == leader && to == behind || from == behind && to == leader }
		time.Sleep(time.Second)
		network.Cables.Cut(parted)
		time.Sleep(5 * time.Second)
		must(peer.Delete(t.Context(), "club", first.ID))(t)

		network.Cables.Cut(func(from, to string) bool {
			return parted(from, to) || from == testnet.Peers && to != behind || to == testnet.Peers && from != behind
		})
		time.Sleep(15 * time.Second)
		read := 0
		for message, err := range peer.History(t.Context(), shardline.Query{Channel: "club", Limit: 1}).Messages() {
			if read++; err != nil || len(message.Payload) > 0 {
				t.Errorf("through %s, the deleted message is %q, %v", peer.Status().Bridge, message.Payload, err)
			}
		}
		if read != 1 {
			t.Errorf("%d messages were read", read)
		}
		network.Cables.Heal()
	})
}

func TestOnlyAProvenRetryIsSavedUnderADeletedMessagesKey(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 10 * time.Millisecond}
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		device := func(key []byte) *shardline.Peer {
			return network.Peer(t, func(o *shardline.Options) {
				o.Identity, o.Grant = key, network.Grant("ada", access.Everything(), time.Hour)
			})
		}
		send := func(peer *shardline.Peer, text string) (shardline.Ack, error) {
			return peer.Send(t.Context(), "club", []byte(text), shardline.WithKey("order"))
		}
		key := identity.Generate()
		phone := device(key)
		first := must(send(phone, "Monday"))(t)
		must(phone.Delete(t.Context(), "club", first.ID))(t)
		_ = phone.Close()
		time.Sleep(2 * time.Minute)
		phone = device(key)
		if again := must(send(phone, "Monday"))(t); again.ID != first.ID {
			t.Errorf("the retry got %+v", again)
		}
		for text, peer := range map[string]*shardline.Peer{"Friday": phone, "Monday": device(nil)} {
			ack, err := send(peer, text)
			if deleted, ok := errors.AsType[*shardline.KeyDeletedError](err); !ok || deleted.ID != first.ID || !errors.Is(err, shardline.ErrKeyReused) {
				t.Errorf("%s came to %+v, %v", text, ack, err)
			}
		}
	})
}

func TestARepeatedDeletionGetsTheFirstAck(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 10 * time.Millisecond}
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		peer := network.Peer(t)
		id := post(t, peer, "club", 1, 1)[0].ID
		if first, again := must(peer.Delete(t.Context(), "club", id))(t), must(peer.Delete(t.Context(), "club", id))(t); again.ID != first.ID {
			t.Errorf("the deletion got %+v, and its repeat %+v", first, again)
		}
	})
}

func TestDeletionsThatFailUseUpNoLimit(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 10 * time.Millisecond}
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		posts, stranger := post(t, network.Peer(t), "club", 1, 150), network.Peer(t)
		began, errs := time.Now(), make(chan error)
		for _, ack := range posts {
			go func() {
				_, err := stranger.Delete(t.Context(), "club", ack.ID)
				errs <- err
			}()
		}
		denied := 0
		for range posts {
			if errors.As(<-errs, new(*shardline.DeniedError)) {
				denied++
			}
		}
		if took := time.Since(began); denied != len(posts) || took > time.Second {
			t.Errorf("%d were denied, in %v", denied, took)
		}
	})
}

func TestADeletionTakesNoKeyFromPosts(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 10 * time.Millisecond}
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		peer := network.Peer(t)
		announce := func(id shardline.ID) {
			must(peer.Send(t.Context(), "club", []byte("removed"), shardline.WithKey("delete "+id.String())))(t)
		}
		posts := post(t, peer, "club", 1, 2)
		announce(posts[0].ID)
		must(peer.Delete(t.Context(), "club", posts[0].ID))(t)
		must(peer.Delete(t.Context(), "club", posts[1].ID))(t)
		announce(posts[1].ID)
	})
}
