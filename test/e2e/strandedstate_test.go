package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestARecoveryBringsBackWritesToStateAndOverwritesNoLaterOne(t *testing.T) {
	t.Parallel()
	var peer *shardline.Peer
	var post shardline.Ack
	set := func(name, value string, about shardline.ID) {
		cluster.Eventually(t, func() error {
			return peer.SetState(patient(t), "aside", shardline.StateKey{Name: name, About: about}, []byte(value))
		})
	}
	unset := func(name string, about shardline.ID) {
		cluster.Eventually(t, func() error {
			return peer.ClearState(patient(t), "aside", shardline.StateKey{Name: name, About: about})
		})
	}
	want := func(about []shardline.ID, entries ...string) {
		t.Helper()
		var got []string
		for _, entry := range cluster.Must(peer.State(patient(t), shardline.StateQuery{Channel: "aside", About: about})).Entries {
			got = append(got, fmt.Sprintf("%s=%s", entry.Name, entry.Value))
		}
		if !slices.Equal(got, entries) {
			t.Errorf("the state is %q, not %q", got, entries)
		}
	}
	c, unseated, _ := forceWithout(t, func(c *cluster.Cluster) {
		peer = c.Open(c.Options("ada"))
		for _, name := range []string{"kept", "replaced there", "replaced since", "cleared there", "cleared since"} {
			set(name, "far", shardline.ID{})
		}
		set("replaced there", "far again", shardline.ID{})
		unset("cleared there", shardline.ID{})
		cluster.Eventually(t, func() (err error) {
			post, err = peer.Send(patient(t), "aside", []byte("stranded"), shardline.WithKey("stranded"))
			return err
		})
		set("reaction", "far", post.ID)
		set("taken back", "far", post.ID)
	})
	set("replaced since", "near", shardline.ID{})
	unset("cleared since", shardline.ID{})
	eachNode(unseated, (*cluster.Node).Launch)
	wantText(t, recoverIn(c), "aside (state)")
	want(nil, "replaced since=near")
	wantNoText(t, recoverIn(c, "--yes"), "still has")
	c.AwaitHealthy()
	want(nil, "kept=far", "replaced since=near", "replaced there=far again")
	for message, err := range peer.History(patient(t), shardline.Query{Channel: "aside"}).Messages() {
		if must(err); message.FirstID == post.ID {
			post.ID = message.ID
		}
	}
	unset("taken back", post.ID)
	want([]shardline.ID{post.ID}, "reaction=far")
}

// Only the first copy of the post is saved. The retry's ID leads to that once the bridges with the retry have been told so.
func TestOneRecoverySavesAnEntryAboutAStrandedRetryInAFurtherRound(t *testing.T) {
	t.Parallel()
	var peer *shardline.Peer
	var post shardline.Ack
	send := func() {
		cluster.Eventually(t, func() (err error) {
			post, err = peer.Send(patient(t), "aside", []byte("stranded twice"), shardline.WithKey("k"))
			return err
		})
	}
	c, unseated, seats := forceWithout(t, func(c *cluster.Cluster) {
		peer = c.Open(c.Options("ada"))
		send()
	})
	first, heirs := post.ID, []*cluster.Node{seats[0], c.AddBridge("third"), c.AddBridge("fourth")}
	eachNode(seats, (*cluster.Node).AwaitReady)
	eachNode(heirs, (*cluster.Node).Kill)
	send()
	cluster.Eventually(t, func() error {
		return peer.SetState(patient(t), "aside", shardline.StateKey{Name: "reaction", About: post.ID}, []byte("liked"))
	})
	eachNode(seats[1:], (*cluster.Node).Kill)
	eachNode(heirs, (*cluster.Node).StartHeld)
	c.Operate("network", "force", "0", "--survivor", "bridge-0", "--replace", "one=third,other=fourth", "--yes")
	eachNode(slices.Concat(unseated, seats[1:]), (*cluster.Node).Launch)

	if said := recoverIn(c, "--yes"); strings.Count(said, "saved 1 stranded post") != 2 || strings.Contains(said, "still has") {
		t.Errorf("want the post in one round and its entry in the next, got:\n%s", said)
	}
	var about []shardline.ID
	for message, err := range peer.History(patient(t), shardline.Query{Channel: "aside"}).Messages() {
		if must(err); message.FirstID == first {
			about = append(about, message.ID)
		}
	}
	if got := cluster.Must(peer.State(patient(t), shardline.StateQuery{Channel: "aside", About: about})).Entries; len(about) != 1 || len(got) != 1 || string(got[0].Value) != "liked" {
		t.Errorf("the posts %v have the entries %+v", about, got)
	}
}
