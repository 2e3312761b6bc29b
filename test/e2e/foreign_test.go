package e2e

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestARollbackResetsEveryChannelOfAReaderAfterOneShardsID(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1})
	r := &rollback{Cluster: c, t: t, seats: c.Bridges, channels: c.Channels("talk"), snapshots: t.TempDir(), saved: map[string][]shardline.ID{}}
	r.writer = r.Open(r.Options("writer"))
	r.post("kept", func(string) int { return keptPosts })
	r.snapshot(len(r.seats))
	r.post("lost", func(string) int { return lostPosts })
	held := maps.Clone(r.saved)
	// The other channel's last message is earlier, so this is a place in both.
	last := held[r.channels[1]][keptPosts+lostPosts-1]
	r.restore(len(r.seats))
	r.post("new", func(string) int { return 2 })

	direct, stored := newCopy("after the ID"), newCopy("from the positions of one that read nothing")
	for _, channel := range r.channels {
		direct.ids[channel], direct.cursors[channel] = append(direct.ids[channel], held[channel]...), shardline.AfterID(last)
		stored.ids[channel] = append(stored.ids[channel], held[channel]...)
	}
	unread := cluster.Must(r.writer.Subscribe(patient(t), direct.cursors))
	stored.cursors = unread.Positions()
	unread.Close()
	r.subscribe(direct, r.writer)
	r.subscribe(stored, r.writer)
	streamed, _ := r.stream("a stream", r.Peers[0], held, last.String())
	r.await([]*localCopy{direct, stored, streamed}, 0)

	// This names no channel of the ID's own home.
	wantReset := func(when string) {
		history := r.writer.History(patient(t), shardline.Query{Channel: r.channels[0], After: last})
		var ids []shardline.ID
		for message, err := range history.Messages() {
			must(err)
			ids = append(ids, message.ID)
		}
		if reset := history.End().Reset; reset == nil || reset.Seq != 0 || !slices.Equal(ids, r.saved[r.channels[0]]) {
			t.Errorf("%s, a history after the other shard's ID got %v, and the reset %v", when, ids, reset)
		}
	}
	wantReset("with no force")

	home := r.Map().Shards[last.Shard()]
	for forces := range chain.MaxEnds + 1 {
		r.Operate("network", "force", fmt.Sprint(last.Shard()), "--survivor", strings.Join(home.Seats[:], ","), "--yes")
		wantReset(fmt.Sprintf("after force %d of the ID's own shard", forces+1))
	}
}

// The ID's shard saves nothing between the rollback and its force, so the force alone would explain the ID's loss.
func TestAForceThatCutsAnIDOffHidesNoRollbackOfAnotherShard(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1})
	r := &rollback{Cluster: c, t: t, seats: c.Bridges, channels: c.Channels("talk"), snapshots: t.TempDir(), saved: map[string][]shardline.ID{}}
	r.writer = r.Open(r.Options("writer"))
	r.post("kept", func(string) int { return keptPosts })
	r.snapshot(len(r.seats))
	r.post("lost", func(string) int { return lostPosts })
	last, survivor := r.saved[r.channels[1]][keptPosts+lostPosts-1], r.seats[0].Name
	eachNode(r.seats, (*cluster.Node).Kill)
	r.putBack(len(r.seats))
	signAlone(c.Dir, operate.Force([]uint32{1}, []string{survivor}))
	startWithTheMap(c)
	r.Operate("network", "force", "1", "--survivor", survivor, "--empty", "--yes")
	r.post("new", func(string) int { return 1 })
	history, end := cluster.History(t, c.Peers[0], url.Values{"channel": r.channels[:1], "after": {last.String()}})
	if end.Reset == nil || end.Reset.Seq != 0 || len(history) != keptPosts+1 {
		t.Errorf("a history after the other shard's lost ID got %d messages, and the reset %v", len(history), end.Reset)
	}
}

func TestARestoreWhoseForceWasCutShortResetsAReaderAfterAnotherShardsLostID(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1})
	channels, writer, survivor := c.Channels("talk"), c.Open(c.Options("ada")), c.Leader(0)
	postSurely(t, writer, channels[0])
	backup := mustBackUp(t, c, survivor)
	postSurely(t, writer, channels[0])
	lost := postSurely(t, writer, channels[1])
	postSurely(t, writer, channels[0])
	putBack(c, map[*cluster.Node]string{survivor: backup})
	startWithTheMap(c)
	for range 2 {
		survey := cluster.Must(cluster.Must(operate.Open(c.Dir)).Survey(patient(t), ""))
		signAlone(c.Dir, survey.ForceFromBest([]uint32{0, 1}, []string{survivor.Name}))
		eachNode(c.Bridges, (*cluster.Node).Kill)
		startWithTheMap(c)
	}
	c.Operate("network", "force", "0", "1", "--survivor", survivor.Name, "--yes")
	postSurely(t, writer, channels[0])
	history, end := cluster.History(t, c.Peers[0], url.Values{"channel": channels[:1], "after": {lost.String()}})
	if end.Reset == nil || end.Reset.Seq != 0 || len(history) != 2 {
		t.Errorf("want a reset to the start, the backup's post and the one since the force, got %v and %+v", end.Reset, history)
	}
}
