package e2e

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// absentee has read all of a channel, and has kept every kind of place from which to go on.
type absentee struct {
	channel   string
	held      []shardline.ID
	positions map[string]shardline.Position
	tail      shardline.TailCursor
	stream    *cluster.Reader
}

// readAndLeave ends with a post to each of the other channels, whose IDs are places too.
func readAndLeave(t *testing.T, c *cluster.Cluster, channel string, others ...string) absentee {
	t.Helper()
	peer := openTailer(c)
	defer peer.Close()
	postSurely(t, peer, channel)
	postSurely(t, peer, channel)
	a := absentee{channel: channel}
	var cursor shardline.Cursor
	a.held, cursor = idsIn(t, peer, channel)
	a.positions = map[string]shardline.Position{"a cursor": shardline.At(cursor), "an ID": shardline.AfterID(a.held[len(a.held)-1])}
	for _, other := range others {
		after := shardline.AfterID(postSurely(t, peer, other))
		a.positions["an ID of "+other], a.positions["ends and an ID of "+other] = after, after.WithEnds(cursor.Ends)
	}
	_, a.tail = a.followTail(t, peer)
	c.Peers[0].Start()
	defer c.Peers[0].Wipe()
	defer c.Peers[0].Kill()
	a.stream = cluster.NewReader(t, c.Peers[0], url.Values{"channel": {channel}, "last": {"1000"}})
	awaitDeliveries(t, a.stream, len(a.held))
	a.stream.Leave()
	return a
}

func openTailer(c *cluster.Cluster) *shardline.Peer {
	return c.Open(c.OptionsWith("absentee", access.Grant{Read: access.Everything(), Post: access.Everything(), Tail: true}, time.Hour))
}

func postSurely(t *testing.T, peer *shardline.Peer, channel string) (id shardline.ID) {
	t.Helper()
	cluster.Eventually(t, func() error {
		ack, err := peer.Send(patient(t), channel, nil)
		id = ack.ID
		return err
	})
	return id
}

func idsIn(t *testing.T, peer *shardline.Peer, channel string) (ids []shardline.ID, last shardline.Cursor) {
	for message, err := range peer.History(patient(t), shardline.Query{Channel: channel}).Messages() {
		must(err)
		ids, last = append(ids, message.ID), message.Cursor()
	}
	return ids, last
}

func (a absentee) followTail(t *testing.T, peer *shardline.Peer) ([]shardline.ID, shardline.TailCursor) {
	tail, held := cluster.Must(peer.Tail(patient(t), a.tail)), slices.Clone(a.held)
	defer tail.Close()
	for event, err := range tail.Events(patient(t)) {
		must(err)
		switch {
		case event.Kind == shardline.EventCaughtUp:
			return held, tail.Cursor()
		case event.Kind == shardline.EventReset && event.Shard == peer.Home(a.channel):
			held = slices.DeleteFunc(held, func(id shardline.ID) bool { return id.Compare(event.Through) > 0 })
		case event.Kind == shardline.EventMessage && event.Message.Channel == a.channel:
			held = append(held, event.Message.ID)
		}
	}
	return held, tail.Cursor()
}

func (a absentee) subscribe(t *testing.T, peer *shardline.Peer, from shardline.Position, head shardline.ID) []shardline.ID {
	subscription, held := cluster.Must(peer.Subscribe(patient(t), map[string]shardline.Position{a.channel: from})), slices.Clone(a.held)
	defer subscription.Close()
	for event, err := range subscription.Events(patient(t)) {
		must(err)
		if event.Kind == shardline.EventReset {
			held = held[:min(int(event.Cursor.Seq), len(held))]
		}
		if event.Kind == shardline.EventMessage {
			held = append(held, event.Message.ID)
		}
		if event.Message.ID == head {
			break
		}
	}
	return held
}

func (a absentee) resumeStream(t *testing.T, peer *cluster.Node, head shardline.ID) []shardline.ID {
	a.stream.Resume(peer)
	cluster.Eventually(t, func() error {
		got := a.stream.Deliveries()
		return holds(got[len(got)-1].ID == head, "the stream has not come to the head")
	})
	held := slices.Clone(a.held)
	for _, reset := range a.stream.Notices(httpapi.EventReset) {
		held = held[:min(int(reset.Cursor.Seq), len(held))]
	}
	for _, delivery := range a.stream.Deliveries()[len(a.held):] {
		held = append(held, delivery.ID)
	}
	return held
}

// wantTheChannelOnReturn checks that from each of its places, each absentee ends with exactly the channel's messages.
func wantTheChannelOnReturn(t *testing.T, c *cluster.Cluster, absentees ...absentee) {
	t.Helper()
	peer := openTailer(c)
	head := postSurely(t, peer, absentees[0].channel)
	want, _ := idsIn(t, peer, absentees[0].channel)
	c.Peers[0].Start()
	for i, a := range absentees {
		copies := map[string][]shardline.ID{"an event's id": a.resumeStream(t, c.Peers[0], head)}
		copies["a tail's cursor"], _ = a.followTail(t, peer)
		for name, from := range a.positions {
			copies[name] = a.subscribe(t, peer, from, head)
		}
		for name, held := range copies {
			if !slices.Equal(held, want) {
				t.Errorf("from %s, reader %d ends with %v, and the channel has %v", name, i, outlineIDs(held), outlineIDs(want))
			}
		}
	}
}

func outlineIDs(ids []shardline.ID) (outlines []string) {
	for _, id := range ids {
		outlines = append(outlines, fmt.Sprintf("#%d/%d@%s", id.Seq(), id.Epoch(), id.Time().Format("05.000")))
	}
	return outlines
}

// The second restore leaves no trace of the first, whose epoch looks as if it had never begun.
func TestReadersOfEveryEpochOutlastRestoresFromAnOlderAndThenANewerBackup(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1})
	c.Peers[0].Kill()
	survivor, asides := c.Bridges[0], c.Channels("aside")
	var absentees []absentee
	read := func() { absentees = append(absentees, readAndLeave(t, c, c.Channels("talk")[0], asides...)) }
	force := func() {
		c.Operate("network", "force", "0", "1", "--survivor", survivor.Name, "--yes")
		eachNode(c.Bridges, (*cluster.Node).AwaitReady)
	}
	read()
	older := mustBackUp(t, c, survivor)
	force()
	read()
	newer := mustBackUp(t, c, survivor)
	read()
	for _, backup := range []string{older, newer} {
		putBack(c, map[*cluster.Node]string{survivor: backup})
		loseNotes(c, c.Bridges...)
		startWithTheMap(c)
		force()
		read()
	}
	wantTheChannelOnReturn(t, c, absentees...)
}
