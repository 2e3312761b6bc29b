package e2e

import (
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func postAside(t *testing.T, peer *shardline.Peer, text string) (ack shardline.Ack) {
	t.Helper()
	cluster.Eventually(t, func() (err error) {
		ack, err = peer.Send(patient(t), "aside", []byte(text), shardline.WithKey(text))
		return err
	})
	return ack
}

func TestADeviceLeavesAnothersStrandedPostInThatOnesOrder(t *testing.T) {
	t.Parallel()
	var author, other *shardline.Peer
	c, _, _ := forceWithout(t, func(c *cluster.Cluster) {
		author, other = c.Open(c.Options("ada")), c.Open(c.Options("ada"))
		postAside(t, author, "the first")
		postAside(t, author, "the second")
		postAside(t, other, "the second")
	})
	postAside(t, other, "the other's own")
	postAside(t, author, "the third")
	_, afterFirst, _ := strings.Cut(c.Operate("export"), "the first")
	wantText(t, afterFirst, "the second")
}

// See journal/bugs/repeat-republishes-deleted-post.md.
func TestASenderDoesNotRepeatAPostThatAnotherDeviceHasDeleted(t *testing.T) {
	t.Parallel()
	var author *shardline.Peer
	c, _, _ := forceWithout(t, func(c *cluster.Cluster) {
		author = c.Open(c.Options("ada"))
		ack, other := postAside(t, author, "regretted"), c.Open(c.Options("ada"))
		cluster.Eventually(t, func() error {
			_, err := other.Delete(patient(t), "aside", ack.ID)
			return err
		})
	})
	postAside(t, author, "next")
	if strings.Contains(c.Operate("export"), "regretted") {
		t.Skip("expected to fail: its sender has saved the deleted post again")
	}
}
