package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestBehindTiesEachChannelOfAPipelineByItself(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 10 * time.Millisecond}
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		peer := network.Peer(t, func(o *shardline.Options) {
			o.Grant = network.Grant("ada", access.Scope{Prefixes: []string{"lobby"}}, time.Hour)
		})
		denied := peer.SendAsync("club", nil)
		<-denied.Done()
		wider := must(network.Grant("ada", access.Everything(), time.Hour)(t.Context(), peer.Status().Identity.String()))(t)
		must(0, peer.AddGrant(wider))(t)
		between := peer.SendAsync("lobby", nil, shardline.Behind(denied))
		whileOpen := peer.SendAsync("club", nil, shardline.Behind(between))
		if _, err := between.Wait(t.Context()); err != nil {
			t.Errorf("a send failed for another channel: %v", err)
		}
		for _, send := range []*shardline.Pending{whileOpen, peer.SendAsync("club", nil, shardline.Behind(between))} {
			if ack, err := send.Wait(t.Context()); !errors.As(err, new(*shardline.DeniedError)) {
				t.Errorf("behind a denied send, one came to %+v, %v", ack, err)
			}
		}
	})
}

func TestASendDoesNotOvertakeOneThatAClosedPeerTurnedAway(t *testing.T) {
	config := testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 10 * time.Millisecond}
	testnet.OnVirtualTime(t, config, func(t *testing.T, network *testnet.Network) {
		closed := network.Peer(t)
		_ = closed.Close()
		ack, err := network.Peer(t).Send(t.Context(), "club", nil, shardline.Behind(closed.SendAsync("club", nil)))
		if !errors.Is(err, shardline.ErrClosed) {
			t.Errorf("it came to %+v, %v", ack, err)
		}
	})
}
