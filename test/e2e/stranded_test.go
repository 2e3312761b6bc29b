package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/operate"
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

// recoverIn runs `network recover` on shard 0, once every bridge that runs has started.
func recoverIn(c *cluster.Cluster, flags ...string) string {
	for _, bridge := range c.Bridges {
		if bridge.Running() {
			bridge.AwaitAnswer()
		}
	}
	return c.Operate(append([]string{"network", "recover", "0"}, flags...)...)
}

// awaitNoneStranded waits until `network check` passes.
func awaitNoneStranded(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	cluster.Eventually(t, func() error {
		result := networkIn(t, c.Dir, "check")
		return holds(result.Err == nil, result.Stderr)
	})
}

func wantNoText(t *testing.T, output, text string) {
	t.Helper()
	if strings.Contains(output, text) {
		t.Errorf("%q is in:\n%s", text, output)
	}
}

func TestStrandedPostsAreShownEverywhereAndKeepTheirBridgesInTheMap(t *testing.T) {
	t.Parallel()
	c, unseated, seats := forceWithoutAPost(t)
	// Without a leader, nothing can be compared.
	eachNode(seats[1:], (*cluster.Node).Kill)
	eachNode(unseated, (*cluster.Node).Launch)
	eachNode(unseated, (*cluster.Node).AwaitAnswer)
	cluster.Eventually(t, func() error {
		return containing(networkIn(t, c.Dir, "remove", "bridge-1").Stderr, "bridge-1 has yet to compare")
	})
	eachNode(seats[1:], (*cluster.Node).Launch)
	for _, old := range unseated {
		told := old.Name + " has 1 stranded post of shard 0"
		cluster.Eventually(t, func() error { return containing(networkIn(t, c.Dir, "check").Stderr, told) })
		wantText(t, c.Operate("status"), told)
		wantText(t, cluster.Must(old.Get("/metrics")), `shardline_stranded_posts{shard="0"} 1`)
		wantFailure(t, networkIn(t, c.Dir, "remove", old.Name), told)
	}
	wantFailure(t, networkIn(t, c.Dir, "replace", "bridge-1", "one"), "bridge-1 has 1 stranded post")
	wantText(t, recoverIn(c), "repeat this with --yes to save 1 stranded post")
	wantNoText(t, c.Operate("export"), "on the far side")

	wantText(t, recoverIn(c, "--yes"), "saved 1 stranded post")
	wantText(t, recoverIn(c, "--yes"), "saved no stranded posts")
	awaitNoneStranded(t, c)
	for _, old := range unseated {
		wantText(t, cluster.Must(old.Get("/metrics")), `shardline_stranded_posts{shard="0"} 0`)
		c.Operate("network", "remove", old.Name)
	}
	if kept := c.Operate("export"); strings.Count(kept, `"text":"on the far side"`) != 1 || strings.Count(kept, `"first_id"`) != 1 {
		t.Errorf("the network has:\n%s", kept)
	}
}

func TestTwoRecoveriesAtOnceCountEachPostOnce(t *testing.T) {
	t.Parallel()
	const count = 40
	c, unseated, _ := forceWithout(t, func(c *cluster.Cluster) {
		peer := c.Open(c.Options("ada"))
		for i := range count {
			cluster.Eventually(t, func() error {
				_, err := peer.Send(patient(t), "aside", []byte("text"), shardline.WithKey(fmt.Sprint(i)))
				return err
			})
		}
	})
	eachNode(unseated, (*cluster.Node).Launch)
	wantText(t, recoverIn(c), "has 40 stranded posts")
	other := make(chan cluster.Result, 1)
	go func() { other <- networkIn(t, c.Dir, "recover", "0", "--yes") }()
	said := recoverIn(c, "--yes") + (<-other).Stdout
	wantText(t, said, "saved 40 stranded posts")
	wantText(t, said, "saved no stranded posts")
}

func TestARecoveryAfterASecondForceWaitsForEveryBridgeThatIsNotLeftOut(t *testing.T) {
	t.Parallel()
	c, unseated, _ := forceWithoutAPost(t)
	postOnce(t, c, "on the near side")
	wantText(t, c.Operate("network", "force", "0", "--survivor", "bridge-0,one,other", "--yes"), "bridge-1 has not said whether it has stranded posts")
	unseated[0].Launch()
	unseated[0].AwaitAnswer()
	wantFailure(t, networkIn(t, c.Dir, "recover", "0", "--yes"), "--without bridge-2")
	wantFailure(t, networkIn(t, c.Dir, "recover", "0", "--yes", "--without", "nobody"), "nobody")
	wantFailure(t, networkIn(t, c.Dir, "recover", "1", "--yes"), "no shard 1")
	keyless := copyOfFolder(t, c)
	must(os.Remove(filepath.Join(keyless, operate.NetworkKeyFile)))
	wantFailure(t, networkIn(t, keyless, "recover", "0", "--yes", "--without", "bridge-2"), operate.NetworkKeyFile)
	wantNoText(t, c.Operate("export"), "on the far side")

	wantText(t, recoverIn(c, "--yes", "--without", "bridge-2"), "saved 1 stranded post")
	unseated[1].Launch()
	wantText(t, recoverIn(c, "--yes"), "saved no stranded posts")
	awaitNoneStranded(t, c)
	kept := c.Operate("export")
	wantText(t, kept, "on the far side")
	wantText(t, kept, "on the near side")
}

func TestRecoveredPostsAreMarkedAndSortBeforeTheirSendersLaterOnes(t *testing.T) {
	t.Parallel()
	var peer *shardline.Peer
	acks := map[string]shardline.ID{}
	send := func(text string) {
		cluster.Eventually(t, func() error {
			ack, err := peer.Send(patient(t), "aside", []byte(text), shardline.WithKey(text))
			acks[text] = ack.ID
			return err
		})
	}
	remove := func(text string) {
		cluster.Eventually(t, func() error { _, err := peer.Delete(patient(t), "aside", acks[text]); return err })
	}
	c, unseated, _ := forceWithout(t, func(c *cluster.Cluster) {
		peer = c.Open(c.Options("ada"))
		for _, text := range []string{"first", "deleted on the far side", "deleted since", "second"} {
			send(text)
		}
		remove("deleted on the far side")
	})
	send("third")
	eachNode(unseated, (*cluster.Node).Launch)
	wantText(t, recoverIn(c, "--yes"), "saved 3 stranded posts")
	remove("deleted since")
	var got []string
	for message, err := range peer.History(patient(t), shardline.Query{Channel: "aside"}).Messages() {
		if must(err); len(message.Payload) > 0 {
			text := string(message.Payload)
			got = append(got, fmt.Sprint(text, " ", message.FirstID == acks[text], message.FirstID.IsZero()))
		}
	}
	if want := []string{"third false true", "first true false", "second true false"}; !slices.Equal(got, want) {
		t.Errorf("the history has %q", got)
	}
	if ids := []string{acks["first"].String(), acks["second"].String(), acks["third"].String()}; !slices.IsSorted(ids) {
		t.Errorf("the first IDs are %q", ids)
	}
}

func TestPostsThatAreGivenUpStayOutAfterARestart(t *testing.T) {
	t.Parallel()
	c, unseated, _ := forceWithoutAPost(t)
	eachNode(unseated, (*cluster.Node).Launch)
	wantText(t, recoverIn(c, "--give-up"), "nothing was changed")
	cluster.Eventually(t, func() error { return containing(networkIn(t, c.Dir, "check").Stderr, "1 stranded post") })
	wantText(t, recoverIn(c, "--give-up", "--yes"), "gave up 1 stranded post")
	eachNode(unseated, (*cluster.Node).Kill)
	eachNode(unseated, (*cluster.Node).Launch)
	awaitNoneStranded(t, c)
	wantText(t, recoverIn(c, "--yes"), "saved no stranded posts")
	wantNoText(t, c.Operate("export"), "on the far side")
}

func TestAPostWhoseKeyNamesAnotherStaysAndIsListed(t *testing.T) {
	t.Parallel()
	const user, channel = "eve\u202e,ada", "a\u202eside"
	post := func(c *cluster.Cluster, key, text string) {
		peer := c.Open(c.Options(user))
		cluster.Eventually(t, func() error {
			_, err := peer.Send(patient(t), channel, []byte(text), shardline.WithKey(key))
			return err
		})
		must(peer.Close())
	}
	c, unseated, _ := forceWithout(t, func(c *cluster.Cluster) {
		post(c, "k", "the key's first")
		post(c, "other", "behind it")
	})
	post(c, "k", "the key's second")
	eachNode(unseated, (*cluster.Node).Launch)
	said := recoverIn(c, "--yes", "--also", user)
	for _, text := range []string{`eve\u202e,ada`, `a\u202eside`, "its send key names another message", "saved 1 stranded post", "still has 1 stranded post"} {
		wantText(t, said, text)
	}
	wantNoText(t, said, "\u202e")
	cluster.Eventually(t, func() error { return containing(networkIn(t, c.Dir, "check").Stderr, "1 stranded post") })
	kept := c.Operate("export")
	wantText(t, kept, "behind it")
	wantNoText(t, kept, "the key's first")
}

func TestAForceCountsThePostsThatItsOwnSeatsHaveKept(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.Peers[0].Kill()
	c.Bridges[0].Kill()
	postOnce(t, c, "passed over")
	eachNode(c.Bridges[1:], (*cluster.Node).Kill)
	eachNode(c.Bridges, (*cluster.Node).StartHeld)
	said := c.Operate("network", "force", "0", "--survivor", "bridge-0", "--empty", "--yes")
	for _, name := range []string{"bridge-1", "bridge-2"} {
		// The force does not wait long for a slow seat.
		if !strings.Contains(said, name+" has 1 stranded post") {
			wantText(t, said, name+" has yet to compare")
		}
	}
	wantText(t, recoverIn(c, "--yes"), "saved 1 stranded post")
	wantText(t, c.Operate("export"), "passed over")
}

func TestTheFolderOfARetiredBridgeStillGivesItsStrandedPosts(t *testing.T) {
	t.Parallel()
	c, unseated, _ := forceWithoutAPost(t)
	for _, old := range unseated {
		wantText(t, c.Operate("network", "remove", old.Name), "may have posts that a force has stranded")
	}
	heir := c.AddBridge("heir")
	heir.Kill()
	must(os.RemoveAll(heir.Dir))
	must(os.Rename(unseated[0].Dir, heir.Dir))
	heir.Launch()
	wantText(t, recoverIn(c, "--yes"), "saved 1 stranded post")
	wantText(t, c.Operate("export"), "on the far side")
}

// See journal/bugs/force-drops-post-under-later-grant.md.
func TestPostsFromAfterARevocationReturnOnlyIfTheOperatorSaysSo(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.Peers[0].Kill()
	unseated, seats := c.Bridges[1:3], []*cluster.Node{c.Bridges[0], c.AddBridge("one"), c.AddBridge("other")}
	c.AwaitHealthy()
	postOnce(t, c, "before the cut")
	grants := map[string]shardline.Options{"under the void grant": c.Options("eve")}
	eachNode(unseated, (*cluster.Node).Pause)
	// Or else the open links would bring the paused bridges the new map.
	eachNode(seats, (*cluster.Node).Kill)
	eachNode(seats, (*cluster.Node).StartHeld)
	c.Operate("network", "force", "0", "--survivor", "bridge-0", "--replace", "bridge-1=one,bridge-2=other", "--yes")
	c.Operate("revoke", "eve")
	c.Operate("revoke", "bob")
	eachNode(seats, (*cluster.Node).Kill)
	eachNode(unseated, (*cluster.Node).Resume)
	time.Sleep(2 * time.Second) // A grant from the revocation's own second is void too.
	grants["under the later grant"] = c.Options("bob")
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
	wantText(t, recoverIn(c, "--yes"), "posted after the user was revoked")
	kept := c.Operate("export")
	wantText(t, kept, "the last on the far side")
	wantNoText(t, kept, "under the")
	wantText(t, recoverIn(c, "--yes", "--also", "bob"), "still has 1 stranded post")
	kept = c.Operate("export")
	wantText(t, kept, "under the later grant")
	wantNoText(t, kept, "under the void grant")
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
	// The deposed leader comes first, so that it sifts its copy before it can know of its successor.
	deposed.Launch()
	recoverIn(c, "--without", others[0].Name+","+others[1].Name)
	eachNode(others, (*cluster.Node).Launch)
	wantText(t, recoverIn(c, "--yes"), "kept back: doubtful")
	kept := c.Operate("export")
	wantText(t, kept, "under the successor")
	wantNoText(t, kept, "stranded")
	awaitNoneStranded(t, c)
	wantText(t, recoverIn(c, "--yes", "--also", "ada"), "saved 1 stranded post")
	wantText(t, c.Operate("export"), "stranded")
}

func TestALargeRecoveryKeepsItsOrderThoughItsLeaderIsKilled(t *testing.T) {
	t.Parallel()
	const count = 300
	payloadOf := func(i int) []byte {
		if i%25 == 0 {
			return bytes.Repeat([]byte{byte(i)}, shardline.MaxPayloadBytes)
		}
		return fmt.Append(nil, i)
	}
	var acked []shardline.ID
	c, unseated, seats := forceWithout(t, func(c *cluster.Cluster) {
		peers := []*shardline.Peer{c.Open(c.Options("ada")), c.Open(c.Options("bob")), c.Open(c.Options("cy"))}
		for i := range count {
			cluster.Eventually(t, func() error {
				ack, err := peers[i%len(peers)].Send(patient(t), "aside", payloadOf(i), shardline.WithKey(fmt.Sprint(i)))
				acked = append(acked[:i], ack.ID)
				return err
			})
		}
	})
	eachNode(unseated, (*cluster.Node).Launch)
	wantText(t, recoverIn(c), "has 300 stranded posts")
	reader, leader := c.Open(c.Options("reader")), c.Leader(0)
	subscription := cluster.Must(reader.Subscribe(patient(t), map[string]shardline.Position{"aside": shardline.Start()}))
	first := make(chan cluster.Result, 1)
	go func() { first <- networkIn(t, c.Dir, "recover", "0", "--yes") }()
	for event, err := range subscription.Events(patient(t)) {
		if must(err); event.Kind == shardline.EventMessage {
			break
		}
	}
	leader.Kill()
	leader.Launch()
	// That run may have failed, if the bridge was slow to return.
	if result := <-first; result.Err == nil {
		wantText(t, result.Stdout, "saved 300 stranded posts")
	}
	eachNode(seats, (*cluster.Node).AwaitReady)
	recoverIn(c, "--yes")
	awaitNoneStranded(t, c)
	var got []shardline.ID
	for message, err := range reader.History(patient(t), shardline.Query{Channel: "aside"}).Messages() {
		if must(err); !bytes.Equal(message.Payload, payloadOf(len(got))) {
			t.Fatalf("#%d has the key %s, and %d bytes", message.Seq, message.Key, len(message.Payload))
		}
		got = append(got, message.FirstID)
	}
	if !slices.Equal(got, acked) {
		t.Errorf("the first IDs of %d messages are not those of the %d acks", len(got), len(acked))
	}
}
