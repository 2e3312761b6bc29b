package e2e

import (
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// postsAside returns the channel's posts by their send keys.
func postsAside(t *testing.T, peer *shardline.Peer) (byKey map[string]shardline.Message) {
	t.Helper()
	cluster.Eventually(t, func() error {
		byKey = map[string]shardline.Message{}
		for message, err := range peer.History(patient(t), shardline.Query{Channel: "aside"}).Messages() {
			if err != nil {
				return err
			} else if _, twice := byKey[message.Key]; twice {
				t.Errorf("the history has %q twice", message.Key)
			} else if message.Deletes.IsZero() {
				byKey[message.Key] = message
			}
		}
		return nil
	})
	return byKey
}

func TestAPostThatTwoForcesStrandAnswersToItsKeyAndToEveryIDThatItHasHad(t *testing.T) {
	t.Parallel()
	var peer *shardline.Peer
	texts, first := []string{"by the first ID", "by the second ID", "kept"}, map[string]shardline.ID{}
	c, unseated, seats := forceWithout(t, func(c *cluster.Cluster) {
		peer = c.Open(c.Options("ada"))
		for _, text := range texts {
			first[text] = postAside(t, peer, text).ID
		}
	})
	postAside(t, peer, "between the forces")
	eachNode(unseated, (*cluster.Node).Launch)
	wantText(t, recoverIn(c), "3 stranded posts")
	seats[0].Kill()
	wantText(t, recoverIn(c, "--yes", "--without", "bridge-0"), "saved 3 stranded posts")
	second := postsAside(t, peer)

	// The bridges that had the posts first lose their disks, and with them every alias.
	eachNode(slices.Concat(unseated, seats[1:]), (*cluster.Node).Kill)
	eachNode(unseated, (*cluster.Node).Wipe)
	eachNode(append(slices.Clone(unseated), seats[0]), (*cluster.Node).StartHeld)
	c.Operate("network", "force", "0", "--survivor", "bridge-0", "--replace", "one=bridge-1,other=bridge-2", "--yes")
	if _, there := postsAside(t, peer)["kept"]; there {
		t.Fatal("the second force has stranded nothing")
	}
	eachNode(seats[1:], (*cluster.Node).Launch)
	recoverIn(c, "--yes")

	deleteAside(t, peer, first["by the first ID"])
	deleteAside(t, peer, second["by the second ID"].ID)
	last := postsAside(t, peer)
	for _, text := range texts {
		post := last[text]
		if post.FirstID != first[text] || post.ID.Epoch() != 2 || post.Deleted != (text != "kept") {
			t.Errorf("the post that was first %v is %+v", first[text], post)
		}
		if linked, err := peer.Message(patient(t), "aside", first[text]); err != nil || linked.ID != post.ID {
			t.Errorf("the first ID of %q finds %v, and not %v: %v", text, linked.ID, post.ID, err)
		}
		if retry := postAside(t, peer, text); retry.ID != post.ID {
			t.Errorf("the retry of %q got %v, and not %v", text, retry.ID, post.ID)
		}
	}
}

func TestEveryInterfaceMarksARecoveredPostAndNoOther(t *testing.T) {
	t.Parallel()
	var laptop, phone *shardline.Peer
	var stranded shardline.ID
	c, unseated, _ := forceWithout(t, func(c *cluster.Cluster) {
		laptop = c.Open(c.Options("ada"))
		phone = c.Open(c.OptionsWith("ada", access.Grant{Read: access.Everything(), Post: access.Everything(), Tail: true}, time.Hour))
		// The phone only retries what the laptop's attempt has saved.
		stranded = postAside(t, laptop, "stranded").ID
		postAside(t, phone, "stranded")
	})
	ordinary := postAside(t, phone, "ordinary").ID
	if stranded.Compare(ordinary) >= 0 {
		t.Errorf("%v does not sort before %v", stranded, ordinary)
	}
	subscription := cluster.Must(phone.Subscribe(patient(t), map[string]shardline.Position{"aside": shardline.Start()}))
	defer subscription.Close()
	eachNode(unseated, (*cluster.Node).Launch)
	wantText(t, recoverIn(c, "--yes"), "saved 1 stranded post")
	c.Peers[0].Start()
	tail := cluster.Must(phone.Tail(patient(t), shardline.TailStart))
	defer tail.Close()

	marks := map[string][]shardline.ID{}
	for event, err := range subscription.Events(patient(t)) {
		if must(err); event.Kind == shardline.EventMessage {
			if marks["a subscription"] = append(marks["a subscription"], event.Message.FirstID); event.Message.Seq == 2 {
				break
			}
		}
	}
	for event, err := range tail.Events(patient(t)) {
		if must(err); event.Message.Channel == "aside" {
			if marks["a tail"] = append(marks["a tail"], event.Message.FirstID); event.Message.Seq == 2 {
				break
			}
		}
	}
	overHTTP, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"aside"}})
	for _, message := range overHTTP {
		marks["HTTP"] = append(marks["HTTP"], message.FirstID)
	}
	for _, reader := range []string{"a subscription", "a tail", "HTTP"} {
		if !slices.Equal(marks[reader], []shardline.ID{{}, stranded}) {
			t.Errorf("%s has the first IDs %v, and the stranded post was %v", reader, marks[reader], stranded)
		}
	}
	exported := c.Operate("export")
	if wantText(t, exported, `"key":"stranded","first_id":"`+stranded.String()+`"`); strings.Count(exported, "first_id") != 1 {
		t.Errorf("the export marks another message:\n%s", exported)
	}
}

// See journal/bugs/force-returned-post-escapes-deletion.md.
func TestADeletionOfAStrandedPostFailsPlainlyUntilThePostOrItsRetryIsKnown(t *testing.T) {
	t.Parallel()
	var peer *shardline.Peer
	var stranded, retried shardline.ID
	c, unseated, _ := forceWithout(t, func(c *cluster.Cluster) {
		peer = c.Open(c.Options("ada"))
		stranded, retried = postAside(t, peer, "regretted").ID, postAside(t, peer, "regretted, and retried").ID
	})
	postAside(t, peer, "regretted, and retried")
	for _, id := range []shardline.ID{stranded, retried} {
		cluster.Eventually(t, func() error {
			_, err := peer.Delete(patient(t), "aside", id)
			if err == nil {
				t.Fatalf("the deletion of %v, which no bridge in reach knows, was acknowledged", id)
			}
			return containing(err.Error(), "delete it again once it is recovered")
		})
	}
	eachNode(unseated, (*cluster.Node).Launch)
	wantText(t, recoverIn(c, "--yes"), "saved 1 stranded post")
	deleteAside(t, peer, stranded)
	deleteAside(t, peer, retried)
	wantNoText(t, c.Operate("export"), `"text":"regretted`)
}
