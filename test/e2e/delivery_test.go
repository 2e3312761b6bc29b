package e2e

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestPostsFromEveryShardReachEverySubscriberOnce(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 4, Bridges: 4, Peers: 40})
	ledger, clubs := cluster.NewLedger(t), c.Channels("club")
	// Everyone is in the square. Each club has two or three members in every shard.
	joined := map[*cluster.Node][]string{}
	for i, peer := range c.Peers {
		joined[peer] = []string{"square", clubs[i/4%4]}
		ledger.Subscribe(peer, joined[peer]...)
	}
	// The square talks alone at first, so that the counters are its own.
	stop := ledger.Load(c.Peers[:4], []string{"square"}, 5*pace)
	ledger.AwaitPosts(160)
	stop()
	ledger.Check(c.Peers[0])
	fromPeers, deliveries := 0, len(ledger.Posts())*len(c.Peers)
	for _, peer := range c.Peers {
		fromPeers += int(statusOf(t, peer).Counters.FromPeers)
	}
	if t.Logf("%d of the square's %d deliveries came from peers", fromPeers, deliveries); fromPeers*2 <= deliveries {
		t.Error("most deliveries in a large channel must come from peers")
	}
	stop = ledger.Load(c.Peers[4:8], append(clubs, "square"), 5*pace)
	ledger.AwaitPosts(300)
	stop()
	t.Log("slowest delivery:", ledger.Check(c.Peers[:4]...))

	shardOf := map[shardline.Identity]int{}
	for _, peer := range c.Peers {
		status := statusOf(t, peer)
		if shardOf[status.Identity] = status.Shard; status.Shard != int(peer.Shards[0]) {
			t.Errorf("%s is in shard %d, and nodes.json says %v", peer.Name, status.Shard, peer.Shards)
		}
	}
	for _, peer := range c.Peers {
		status := statusOf(t, peer)
		if status.Counters.Unjoined > 0 || len(status.Channels) != len(joined[peer]) {
			t.Errorf("%s carries %v, and got %d payloads of channels that it had not joined", peer.Name, status.Channels, status.Counters.Unjoined)
		}
		for _, neighbour := range status.Neighbours {
			if shard, known := shardOf[neighbour.Identity]; !known || shard != status.Shard {
				t.Errorf("%s in shard %d has a link to %s in shard %d", peer.Name, status.Shard, neighbour.Identity, shard)
			}
		}
	}
}

// It runs alone, since a home that is short of processors rightly refuses the end of a burst.
func TestOneClientSendsSteadilyAndThenInABurst(t *testing.T) {
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 2})
	const steady, burst = 100, 1000
	reader := cluster.NewReader(t, c.Peers[1], url.Values{"channel": {"talk"}})
	dials := new(dialRecord)
	options := c.Options("talker")
	options.Dial = dials.dial
	client := c.Open(options)
	cluster.Eventually(t, func() error {
		if client.Status().Standby == "" {
			return fmt.Errorf("the client has no standby yet")
		}
		return nil
	})
	before := len(dials.addresses())

	var sends []*shardline.Pending
	for i := range steady + burst {
		sends = append(sends, client.SendAsync("talk", fmt.Append(nil, i)))
		if i < steady {
			time.Sleep(time.Second / 20)
		}
	}
	for i, send := range sends {
		if ack, err := send.Wait(patient(t)); err != nil || ack.Seq != uint64(i+1) {
			t.Fatalf("send %d has seq %d: %v", i+1, ack.Seq, err)
		}
	}
	if dialled := dials.addresses(); len(dialled) != before || client.Status().Links != 2 {
		t.Errorf("the client has %d links, and dialled %v while sending", client.Status().Links, dialled[before:])
	}
	awaitDeliveries(t, reader, len(sends))
	history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"talk"}})
	if len(history) != len(sends) || len(reader.Deliveries()) != len(sends) {
		t.Fatalf("history has %d messages and the reader %d, of %d", len(history), len(reader.Deliveries()), len(sends))
	}
	for i, delivery := range reader.Deliveries() {
		if want := fmt.Sprint(i); *delivery.Text != want || *history[i].Text != want {
			t.Fatalf("message %d is %q live and %q in history", i, *delivery.Text, *history[i].Text)
		}
	}
}

func TestAPeerThatWasAwayGetsExactlyWhatItMissed(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 4, Bridges: 4, Peers: 4})
	ledger, channels := cluster.NewLedger(t), c.Channels("room")
	phone, other := c.Peers[3], c.Peers[2]
	ledger.Post(c.Peers[0], channels[0])
	reader, unread := ledger.Subscribe(phone, channels...), ledger.Subscribe(phone, channels...)
	// This one has seen only its ready event.
	unread.Leave()
	stop := ledger.Load(c.Peers[:2], channels, pace)
	awaitDeliveries(t, reader, 50)

	phone.Kill()
	ledger.AwaitPosts(600)
	phone.Start()
	reader.Resume(phone)
	unread.Resume(other)
	ledger.AwaitPosts(200)
	// A place is good on any peer.
	reader.Resume(other)
	ledger.AwaitPosts(100)
	stop()

	ledger.Check(phone)
	if caughtUp := unread.Notices(httpapi.EventCaughtUp); len(caughtUp) < len(channels) {
		t.Errorf("want a caught_up event for each of %v, got %v", channels, caughtUp)
	}
	if statusOf(t, phone).Counters.FromHistory == 0 {
		t.Error("the returning peer fetched nothing from history")
	}
}
