package group

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	week    = 7 * 24 * time.Hour
	longAgo = 9 * week
)

// agedCluster has no retention. It begins longAgo, and reaches the present by a restart in each week.
type agedCluster struct {
	*cluster
	ago time.Duration
}

func startLongAgo(t *testing.T, nodes int) *agedCluster {
	c := &agedCluster{cluster: newCluster(t, nodes, 1)}
	for _, n := range c.nodes {
		n.fs, n.dir = vfs.Default, t.TempDir()
	}
	t.Cleanup(func() { c.stop(c.nodes...) })
	c.restartAt(longAgo)
	c.awaitLevel()
	return c
}

func (c *agedCluster) restartAt(ago time.Duration) {
	c.stop(c.nodes...)
	c.ago = ago
	for _, n := range c.nodes {
		n.skew.Store(int64(-ago))
	}
	c.start(c.nodes...)
	c.awaitCleared(c.nodes[:3]...)
}

func (c *agedCluster) saveAs(user string, content *wire.Content) chain.ID {
	c.t.Helper()
	send := newSend("club", content.Key, content.Payload)
	send.Content.Kind, send.Content.User, send.Content.Salt = content.Kind, user, make([]byte, chain.SaltBytes)
	send.Content.ExpiresMs -= c.ago.Milliseconds()
	ack := c.send(send)
	if ack.Problem != nil {
		c.t.Fatal(ack.Problem)
	}
	return chain.IDFromBytes(ack.Id)
}

// setMood takes the value for the send key too.
func (c *agedCluster) setMood(user, value string) chain.ID {
	c.t.Helper()
	return c.saveAs(user, keyed.Write{Name: "mood", Value: []byte(value)}.Content("club", value))
}

func (c *agedCluster) passWeeks(until time.Duration) {
	for c.ago > until {
		c.restartAt(c.ago - week)
		c.saveAs("ada", &wire.Content{Key: c.ago.String()})
	}
}

// trimThrough does what the seats do every trimRest, until all have let go of a record.
func (c *agedCluster) trimThrough(id chain.ID, seats ...*node) {
	c.t.Helper()
	c.await("the state log to be trimmed", func() (gone bool) {
		gone = true
		for _, n := range seats {
			s := n.host.Load().seat(0)
			must(0, s.trimState())
			gone = gone && must(s.disk.Find(apply.Name{Channel: wire.StateLog("club"), ID: id})) == nil
		}
		return gone
	})
}

func TestOverwritesLeaveEveryBridgeWithoutRetention(t *testing.T) {
	t.Parallel()
	c := startLongAgo(t, 4)
	post := c.saveAs("ada", &wire.Content{Key: "post"})
	c.saveAs("ada", &wire.Content{Kind: wire.Kind_KIND_DELETION, Key: "deletion", Payload: post[:]})
	c.setMood("bob", "lasting")
	var ids []chain.ID
	for i := range 20 {
		ids = append(ids, c.setMood("ada", fmt.Sprint(i)))
	}
	c.passWeeks(longAgo - 5*week)
	if c.setMood("ada", "0") != ids[0] {
		t.Fatal("a repeat after five weeks was saved again")
	}
	c.passWeeks(0)
	c.awaitTombstones(1, c.nodes...)
	c.trimThrough(ids[19], c.nodes[:3]...)
	c.wantState("mood/ada=19 mood/bob=lasting", c.nodes[:3]...)
	c.stop(c.nodes...)
	c.forceOnto(c.nodes[1:]...)
	c.wantState("mood/ada=19 mood/bob=lasting", c.nodes[1:]...)
	if !slices.ContainsFunc(c.nodes[3].tombstones(), func(t apply.Tombstone) bool { return t.Message.ID() == post }) {
		t.Error("the tombstone of a deleted post has gone too")
	}
}

func TestARestoreBringsNoValueBackThatWasSavedAgainAndThenCleared(t *testing.T) {
	t.Parallel()
	c := startLongAgo(t, 3)
	c.setMood("ada", "first")
	id := c.setMood("ada", "cleared")
	c.passWeeks(0)
	backup := filepath.Join(t.TempDir(), "backup")
	must(0, c.nodes[0].host.Load().Backup(t.Context(), backup))
	c.trimThrough(id, c.nodes...)
	c.write("ada", keyed.Write{Name: "mood", Clears: true})
	c.wantState("", c.nodes...)
	c.restoreFrom(c.nodes[0], backup, time.Now())
	c.wantState("", c.nodes...)
	c.stop(c.nodes...)
}

func TestOnlyAValueThatIsStillTheLatestIsSavedAgain(t *testing.T) {
	t.Parallel()
	c, log := startLongAgo(t, 3), wire.StateLog("club")
	var ids []chain.ID
	for _, user := range []string{"ada", "bob", "cy", "eve"} {
		ids = append(ids, c.setMood(user, "old"))
	}
	c.passWeeks(0)
	c.wantState("mood/ada=old mood/bob=old mood/cy=old mood/eve=old", c.nodes...)
	first := c.nodes[0].host.Load().seat(0).disk
	var old []store.OldValue
	for _, id := range ids {
		old = append(old, store.OldValue{Log: log, Record: must(first.Find(apply.Name{Channel: log, ID: id}))})
	}
	c.set("bob", "mood", "new")
	c.write("cy", keyed.Write{Name: "mood", Clears: true})
	c.erase("eve")
	c.await("a value to be saved again", func() bool {
		c.awaitLeader().host.Load().seat(0).saveAgain(old, true)
		return must(first.Head(log)).ID.Seq() > 7
	})
	c.wantState("mood/ada=old mood/bob=new", c.nodes...)
	if head := must(first.Head(log)); head.ID.Seq() != 8 {
		t.Errorf("the log has %d records", head.ID.Seq())
	}
}
