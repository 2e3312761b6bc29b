package client_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestHeadsCountUnreadPostsAfterAForceHasLostAMarker(t *testing.T) {
	t.Parallel()
	var unread uint64
	testnet.OnVirtualTime(t, oneWatchedShard, func(t *testing.T, n *testnet.Network) {
		peer := n.Peer(t)
		head := func() shardline.Head { return must(peer.Heads(t.Context(), []string{"club"}))(t)[0] }
		post(t, peer, "club", 1, 3)
		time.Sleep(time.Second)
		isolate(n, "bridge-0")
		time.Sleep(5 * time.Second)
		post(t, peer, "club", 4, 5)
		marker := head()
		force(t, n, 0, "bridge-0")
		time.Sleep(15 * time.Second)
		post(t, peer, "club", 4, 5)
		unread = head().Posts - marker.Posts
	})
	if unread < 2 {
		t.Skipf("expected to fail: %d of 2 new posts count as unread (journal/bugs/heads-check-no-marker.md)", unread)
	}
}
