package e2e

import (
	"fmt"
	"slices"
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
