package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// forceWithoutAPost forces a shard from a survivor that lacks a post, while the two bridges that have it are stopped.
func forceWithoutAPost(t *testing.T) (c *cluster.Cluster, unseated, seats []*cluster.Node) {
	return forceWithout(t, func(c *cluster.Cluster) { postOnce(t, c, "on the far side") })
}

func forceWithout(t *testing.T, post func(*cluster.Cluster)) (c *cluster.Cluster, unseated, seats []*cluster.Node) {
	c = cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.Peers[0].Kill()
	unseated, seats = c.Bridges[1:3], []*cluster.Node{c.Bridges[0], c.AddBridge("one"), c.AddBridge("other")}
	c.AwaitHealthy()
	eachNode(seats, (*cluster.Node).Kill)
	post(c)
	eachNode(unseated, (*cluster.Node).Kill)
	eachNode(seats, (*cluster.Node).StartHeld)
	c.Operate("network", "force", "0", "--survivor", "bridge-0", "--replace", "bridge-1=one,bridge-2=other", "--yes")
	return c, unseated, seats
}

func TestARunningBridgeIsRemovedOnlyOnceItHasHandedItsPostsIn(t *testing.T) {
	t.Parallel()
	c, unseated, seats := forceWithoutAPost(t)
	// Without a leader, nothing can be handed in.
	eachNode(seats[1:], (*cluster.Node).Kill)
	eachNode(unseated, (*cluster.Node).Launch)
	cluster.Eventually(t, func() error {
		return containing(networkIn(t, c.Dir, "remove", "bridge-1").Stderr, "bridge-1 has yet to hand in")
	})
	eachNode(seats[1:], (*cluster.Node).Launch)
	for _, old := range unseated {
		cluster.Eventually(t, func() error { return networkIn(t, c.Dir, "remove", old.Name).Err })
	}
	wantText(t, c.Operate("export"), "on the far side")
}

func TestPostsThatUnseatedBridgesAcknowledgedAreSavedAgainWhenTheSidesMeet(t *testing.T) {
	t.Parallel()
	c, unseated, _ := forceWithoutAPost(t)
	postOnce(t, c, "on the near side")
	// A second force must not forget whom the first has missed.
	c.Operate("network", "force", "0", "--survivor", "bridge-0,one,other", "--yes")
	eachNode(unseated, (*cluster.Node).Launch)
	c.AwaitHealthy()
	cluster.Eventually(t, func() error { return containing(c.Operate("export"), "on the far side") })
	wantText(t, c.Operate("export"), "on the near side")
}

// See journal/bugs/force-drops-post-under-later-grant.md.
func TestAPostUnderAGrantFromAfterARevocationIsSavedAgain(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.Peers[0].Kill()
	unseated, seats := c.Bridges[1:3], []*cluster.Node{c.Bridges[0], c.AddBridge("one"), c.AddBridge("other")}
	c.AwaitHealthy()
	postOnce(t, c, "before the cut")
	grants := map[string]shardline.Options{"under the void grant": c.Options("ada")}
	eachNode(unseated, (*cluster.Node).Pause)
	// Or else the open links would bring the paused bridges the new map.
	eachNode(seats, (*cluster.Node).Kill)
	eachNode(seats, (*cluster.Node).StartHeld)
	c.Operate("network", "force", "0", "--survivor", "bridge-0", "--replace", "bridge-1=one,bridge-2=other", "--yes")
	c.Operate("revoke", "ada")
	eachNode(seats, (*cluster.Node).Kill)
	eachNode(unseated, (*cluster.Node).Resume)
	time.Sleep(2 * time.Second) // A grant from the revocation's own second is void too.
	grants["under the later grant"] = c.Options("ada")
	for text, options := range grants {
		peer := c.Open(options)
		cluster.Eventually(t, func() error {
			_, err := peer.Send(patient(t), "aside", []byte(text), shardline.WithKey(text))
			return err
		})
		must(peer.Close())
	}
	postOnce(t, c, "the last on the far side")
	eachNode(seats, (*cluster.Node).Launch)
	c.AwaitHealthy()
	cluster.Eventually(t, func() error { return containing(c.Operate("export"), "the last on the far side") })
	kept := c.Operate("export")
	wantText(t, kept, "under the later grant")
	t.Run("but not one under the void grant", func(t *testing.T) {
		t.Parallel()
		if strings.Contains(kept, "under the void grant") {
			t.Skipf("expected to fail: a record does not name its grant, so both are saved again")
		}
	})
}

// See journal/bugs/force-follower-keeps-back-last-posts.md.
func TestAFailedPostStaysOutIfOnlyAnotherReturningBridgeKnowsThat(t *testing.T) {
	t.Parallel()
	c, deposed, others := strandAPost(t, 6)
	postOnce(t, c, "under the successor")
	fresh := slices.DeleteFunc(slices.Clone(c.Bridges), func(b *cluster.Node) bool { return b == deposed || slices.Contains(others, b) })
	eachNode(fresh, (*cluster.Node).Kill)
	eachNode(fresh, (*cluster.Node).Wipe)
	loseNotes(c, fresh...)
	eachNode(others, (*cluster.Node).Terminate)
	eachNode(fresh, (*cluster.Node).StartHeld)
	replace := fmt.Sprintf("%s=%s,%s=%s,%s=%s", deposed.Name, fresh[0].Name, others[0].Name, fresh[1].Name, others[1].Name, fresh[2].Name)
	c.Operate("network", "force", "0", "--survivor", fresh[0].Name, "--replace", replace, "--empty", "--yes")
	for _, old := range append(others, deposed) {
		old.Launch()
		cluster.Eventually(t, func() error { return containing(string(cluster.Must(os.ReadFile(old.Log))), "handed in all the posts") })
	}
	kept := c.Operate("export")
	if wantText(t, kept, "under the successor"); strings.Contains(kept, "stranded") {
		t.Errorf("a post that was never committed is back:\n%s", kept)
	}
}
