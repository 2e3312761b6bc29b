package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// strandAPost leaves a post under the key "k" in the log of a dead leader alone. The other two seats go on.
func strandAPost(t *testing.T, bridges int) (c *cluster.Cluster, leader *cluster.Node, others []*cluster.Node) {
	c = cluster.Up(t, cluster.Size{Shards: 1, Bridges: bridges, Peers: 1})
	c.AllowCuts(cluster.Build(t, cluster.AuditProgram))
	// Any other leader would hand over to the first seat.
	leader = c.Node(c.Map().Shards[0].Seats[0])
	cluster.Eventually(t, func() error { return containing(c.Leader(0).Name, leader.Name) })
	options := c.Options("ada")
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if address != leader.Address {
			return nil, errors.New("this peer reaches only the leader")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	near := c.Open(options)
	cluster.Must(near.Send(patient(t), "talk", []byte("first")))
	c.Cut(leader, cluster.Cut{Mute: true, Deaf: true, Bridges: bridges - 1})
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if ack, err := near.Send(brief, "talk", []byte("stranded"), shardline.WithKey("k")); err == nil {
		t.Fatalf("a leader that is cut off has acknowledged %+v", ack)
	}
	must(near.Close())
	leader.Kill()
	return c, leader, slices.DeleteFunc(slices.Clone(c.Bridges), func(b *cluster.Node) bool { return b == leader || !c.Map().HasSeat(b.Name, 0) })
}

// forceFromTheOldLeader loses the other two hosts with all their notes, and returns what the command says.
func forceFromTheOldLeader(c *cluster.Cluster, leader *cluster.Node, others []*cluster.Node) string {
	eachNode(others, (*cluster.Node).Kill)
	eachNode(others, (*cluster.Node).Wipe)
	loseNotes(c, others...)
	for _, bridge := range c.Bridges {
		if bridge.Running() {
			bridge.Kill()
		}
		bridge.Launch()
	}
	eachNode(c.Bridges, (*cluster.Node).AwaitAnswer)
	defer c.AwaitHealthy()
	return c.Operate("network", "force", "0", "--survivor", leader.Name, "--yes")
}

func textsSince(t *testing.T, reader *cluster.Node, since time.Time) (texts []string, end httpapi.End) {
	cluster.Eventually(t, func() error { _, err := reader.Client.Heads(patient(t), "talk"); return err })
	history, end := cluster.History(t, reader, url.Values{"channel": {"talk"}, "since": {since.Format(time.RFC3339Nano)}})
	for _, message := range history {
		texts = append(texts, *message.Text)
	}
	return texts, end
}

func TestAReaderByTimeGetsAPostThatOnlyAForceHasSaved(t *testing.T) {
	t.Parallel()
	c, leader, others := strandAPost(t, 3)
	before, end := textsSince(t, c.Peers[0], time.Unix(0, 0))
	wantText(t, forceFromTheOldLeader(c, leader, others), "No bridge that answers knows")
	after, _ := textsSince(t, c.Peers[0], end.CompleteUntil)
	if !slices.Equal(before, []string{"first"}) || !slices.Equal(after, []string{"stranded"}) {
		t.Errorf("the reader got %q, and after the force %q", before, after)
	}
}

func TestAForceSavesNoSendThatFailedForItsKeyTwoElectionsAgo(t *testing.T) {
	t.Parallel()
	c, leader, others := strandAPost(t, 4)
	ada := c.Open(c.Options("ada"))
	send := func(text string) error {
		_, err := ada.Send(patient(t), "talk", []byte(text), shardline.WithKey("k"))
		return err
	}
	cluster.Eventually(t, func() error { return send("rival") })
	if send("stranded") == nil {
		t.Fatal("the key has named two payloads")
	}
	outsider := c.Bridges[slices.IndexFunc(c.Bridges, func(b *cluster.Node) bool { return !c.Map().HasSeat(b.Name, 0) })]
	markedTerm := func() uint64 {
		return cluster.Must(c.Network().Survey(t.Context(), "")).Of(outsider.Name).Status.Marks[0].Term
	}
	second := c.Leader(0)
	term := cluster.Must(c.Network().Survey(t.Context(), "")).Of(second.Name).Seat(0).Term
	cluster.Eventually(t, func() error { return holds(markedTerm() >= term, "the outsider has no mark of the second term") })
	// A leader that hears no follower steps down.
	follower := others[1-slices.Index(others, second)]
	follower.Pause()
	cluster.Eventually(t, func() error { _, err := second.Get("/readyz"); return holds(err != nil, "it still has its quorum") })
	follower.Resume()
	cluster.Eventually(t, func() error {
		past, _ := os.ReadFile(filepath.Join(outsider.Dir, "terms.1"))
		return containing("\n"+string(past), fmt.Sprintf("\n0 0 %d ", max(markedTerm(), term+1)))
	})
	wantText(t, forceFromTheOldLeader(c, leader, others), "entries are lost")
	if texts, _ := textsSince(t, c.Peers[0], time.Unix(0, 0)); !slices.Equal(texts, []string{"first"}) {
		t.Errorf("the channel has %q", texts)
	}
}

func holds(condition bool, otherwise string) error {
	if !condition {
		return errors.New(otherwise)
	}
	return nil
}

// The erasure comes from another copy of the folder, so the force cannot hand it over.
func TestAnErasureThatReturnsAfterAForceDeletesWhatOnlyTheForceHasSaved(t *testing.T) {
	t.Parallel()
	c, leader, others := strandAPost(t, 4)
	keeper := c.Bridges[slices.IndexFunc(c.Bridges, func(b *cluster.Node) bool { return !c.Map().HasSeat(b.Name, 0) })]
	textsSince(t, c.Peers[0], time.Unix(0, 0))
	cluster.Run(t, "erase", "ada", "--yes", "--dir", copyOfFolder(t, c))
	// Bridges merge their sets within seconds.
	time.Sleep(8 * time.Second)
	keeper.Interrupt()
	eachNode(others, (*cluster.Node).Kill)
	eachNode(others, (*cluster.Node).Wipe)
	loseNotes(c, others...)
	eachNode(append(others, leader), (*cluster.Node).Launch)
	c.Operate("network", "force", "0", "--survivor", leader.Name, "--yes")
	ada := c.Open(c.Options("ada"))
	cluster.Eventually(t, func() error { _, err := ada.Send(patient(t), "talk", []byte("since the force")); return err })
	keeper.Start()
	cluster.Eventually(t, func() error {
		kept := c.Operate("export")
		return holds(!strings.Contains(kept, `"first"`) && !strings.Contains(kept, "stranded"), kept)
	})
	wantText(t, c.Operate("export"), "since the force")
}
