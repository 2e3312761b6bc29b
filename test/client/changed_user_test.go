package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAnOpenSendIsNotSavedAsTheNextUsers(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		var signedIn atomic.Pointer[string]
		signedIn.Store(new("ada"))
		peer := n.Peer(t, func(o *shardline.Options) {
			o.Grant = func(ctx context.Context, identity string) (string, error) {
				return n.Grant(*signedIn.Load(), access.Everything(), 5*time.Second)(ctx, identity)
			}
		})
		n.Cables.Cut(func(from, to string) bool { return from == testnet.Peers || to == testnet.Peers })
		time.Sleep(30 * time.Second)
		open := peer.SendAsync("club", []byte("ada"))
		signedIn.Store(new("bob"))
		time.Sleep(6 * time.Second)
		n.Cables.Heal()
		<-open.Done()
		time.Sleep(time.Minute)
		must(peer.Send(t.Context(), "club", []byte("bob")))(t)
		for message, err := range n.Peer(t).History(t.Context(), shardline.Query{Channel: "club"}).Messages() {
			if must(message, err)(t).User != string(message.Payload) {
				t.Errorf("%s's post was saved as %s's", message.Payload, message.User)
			}
		}
	})
}
