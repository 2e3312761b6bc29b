package e2e

import (
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAFinalStarIsNeverTakenForPartOfAName(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer := c.Peers[0]
	peer.Kill()
	regrant(t, c, peer, "--member", "dm/*")
	peer.Start()
	if _, err := peer.Client.Send(patient(t), "dm/bob/"+peer.Name, "", []byte("hello")); err != nil {
		t.Errorf("a post in the user's own conversation: %v", err)
	}
	_, err := peer.Client.Send(patient(t), "dm/bob/eve", "", []byte("uninvited"))
	wantDenied(t, "a post in others' conversation", err)

	wantFailure(t, cluster.Try(t, "", "network", "limit", "club/*", "--slow", "30s", "--dir", c.Dir), "--prefix")
	wantFailure(t, cluster.Try(t, "", "network", "limit", "club/*", "--prefix", "--slow", "30s", "--dir", c.Dir), "final *")
	// Earlier releases stored such limits.
	wantFailure(t, cluster.Try(t, "", "network", "limit", "club/*", "--remove", "--dir", c.Dir), "no limits to remove")
}
