package e2e

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAMessageSurvivesEitherBridgeInItsAck(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 4, Bridges: 4, Peers: 8})
	ledger, channels := cluster.NewLedger(t), c.Channels("room")
	subscribeAll(ledger, c.Peers, channels...)
	stop := ledger.Load(c.Peers[:4], channels, 5*pace)
	for saver := range 2 {
		post := ledger.Post(c.Peers[4], channels[saver])
		victim := c.Node(post.Ack.SavedBy[saver])
		victim.Kill()
		for _, peer := range c.Peers[4:] {
			history, _ := cluster.History(t, peer, url.Values{"channel": {post.Channel}})
			if uint64(len(history)) < post.Ack.Seq || history[post.Ack.Seq-1].ID != post.Ack.ID {
				t.Fatalf("with %s dead, %s does not find %+v", victim.Name, peer.Name, post.Ack)
			}
		}
		for _, channel := range channels {
			ledger.Post(c.Peers[5], channel)
		}
		ledger.AwaitPosts(100)
		if saver == 0 {
			victim.Start()
		}
	}
	stop()
	t.Log("slowest delivery:", ledger.Check(c.Peers[:4]...))
}

// It runs alone, since another test could take one of its ports while it is down.
func TestHistoryIsWholeAfterEverythingStops(t *testing.T) {
	c := cluster.Up(t, cluster.Size{Shards: 4, Bridges: 4, Peers: 4})
	ledger, channels := cluster.NewLedger(t), c.Channels("room")
	reader := ledger.Subscribe(c.Peers[0], channels...)
	for _, crash := range []bool{false, true} {
		stop := ledger.Load(c.Peers, channels, pace)
		ledger.AwaitPosts(200)
		stop()
		before := fmt.Sprint(c.Peers[0].Argv, c.Peers[0].Token)
		if crash {
			for _, node := range c.Nodes() {
				node.Kill()
			}
		}
		c.Stop()
		for _, node := range c.Nodes() {
			if node.Running() {
				t.Fatalf("%s has outlived up", node.Name)
			}
		}
		c.Start()
		if after := fmt.Sprint(c.Peers[0].Argv, c.Peers[0].Token); after != before {
			t.Errorf("a peer was %s, and came back as %s", before, after)
		}
		reader.Resume(c.Peers[1])
		ledger.Check(c.Peers...)
	}
	first := ledger.Posts()[0]
	if ack, err := first.Peer.Client.Send(patient(t), first.Channel, first.Key, []byte(first.Text())); err != nil || ack.ID != first.Ack.ID {
		t.Errorf("a repeat of the first send got %+v, not %+v: %v", ack, first.Ack, err)
	}
}
