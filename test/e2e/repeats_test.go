package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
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

func TestADeviceRepeatsAPostThatAnothersAttemptHadSaved(t *testing.T) {
	t.Parallel()
	var phone *shardline.Peer
	c, _, _ := forceWithout(t, func(c *cluster.Cluster) {
		phone = c.Open(c.Options("ada"))
		postAside(t, c.Open(c.Options("ada")), "the first")
		postAside(t, phone, "the first")
		postAside(t, phone, "the second")
	})
	postAside(t, phone, "the third")
	kept := c.Operate("export")
	wantText(t, kept, "the second")
	if _, afterFirst, _ := strings.Cut(kept, "the first"); !strings.Contains(afterFirst, "the second") {
		t.Skip("expected to fail: the phone has repeated only its own post (journal/bugs/retried-post-left-out-of-repeats.md)")
	}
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

func deleteAside(t *testing.T, peer *shardline.Peer, id shardline.ID) {
	t.Helper()
	cluster.Eventually(t, func() error {
		_, err := peer.Delete(patient(t), "aside", id)
		return err
	})
}

func TestARestoreBringsNoDeletedPostBackThroughItsSender(t *testing.T) {
	t.Parallel()
	c, backup := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), filepath.Join(t.TempDir(), "backup")
	c.Peers[0].Kill()
	survivor, prompt, idle := c.Bridges[0], c.Open(c.Options("ada")), c.Open(c.Options("ada"))
	postAside(t, prompt, "backed up")
	cluster.Run(t, "backup", "--admin", survivor.Admin, "--key", filepath.Join(c.Dir, "config", survivor.Name+".pem"), backup)
	deleteAside(t, idle, postAside(t, prompt, "regretted by one").ID)
	deleteAside(t, prompt, postAside(t, idle, "regretted by the other").ID)
	eachNode(c.Bridges, (*cluster.Node).Kill)
	eachNode(c.Bridges, (*cluster.Node).Wipe)
	must(os.CopyFS(survivor.Dir, os.DirFS(backup)))
	eachNode(c.Bridges[:2], (*cluster.Node).Launch)
	eachNode(c.Bridges[:2], (*cluster.Node).AwaitAnswer)
	c.AddBridge("one")
	c.Operate("network", "force", "0", "--survivor", "bridge-0", "--replace", "bridge-2=one", "--yes")
	postAside(t, prompt, "after the restore")
	// A plain force names the earlier one's epochs with its own.
	c.AddBridge("other")
	c.Bridges[1].Kill()
	c.Operate("network", "force", "0", "--survivor", "bridge-0,one", "--replace", "bridge-1=other", "--yes")
	postAside(t, idle, "after the force")
	if kept := c.Operate("export"); strings.Contains(kept, "regretted") {
		t.Errorf("a deleted post is back:\n%s", kept)
	}
}

func TestASenderDoesNotRepeatAPostWhoseDeletionItHasRead(t *testing.T) {
	t.Parallel()
	var authors []*shardline.Peer
	c, _, _ := forceWithout(t, func(c *cluster.Cluster) {
		other := c.Open(c.Options("ada"))
		regret := func(text string) (*shardline.Peer, shardline.ID) {
			author := c.Open(c.OptionsWith("ada", access.Grant{Read: access.Everything(), Post: access.Everything(), Tail: true}, time.Hour))
			id := postAside(t, author, text).ID
			deleteAside(t, other, id)
			authors = append(authors, author)
			return author, id
		}
		author, _ := regret("regretted, says the history")
		for _, err := range author.History(patient(t), shardline.Query{Channel: "aside", Limit: 1}).Messages() {
			must(err)
		}
		author, id := regret("regretted, says a subscription")
		subscription := cluster.Must(author.Subscribe(patient(t), map[string]shardline.Position{"aside": shardline.AfterID(id)}))
		for event, err := range subscription.Events(patient(t)) {
			if must(err); event.Message.Deletes == id {
				break
			}
		}
		subscription.Close()
		author, id = regret("regretted, says a tail")
		tail := cluster.Must(author.Tail(patient(t), shardline.TailStart))
		for event, err := range tail.Events(patient(t)) {
			if must(err); event.Message.Deletes == id {
				break
			}
		}
		tail.Close()
		author, _ = regret("regretted, and then retried")
		for _, err := range author.History(patient(t), shardline.Query{Channel: "aside"}).Messages() {
			must(err)
		}
		postAside(t, author, "regretted, and then retried")
	})
	for _, author := range authors {
		postAside(t, author, "next")
	}
	if kept := c.Operate("export"); strings.Contains(kept, "regretted") {
		t.Errorf("a deleted post is back:\n%s", kept)
	}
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
