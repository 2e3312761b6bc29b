package group

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func (c *cluster) write(user string, w keyed.Write) chain.ID {
	c.t.Helper()
	send, content := newSend("club", "", nil), w.Content("club", rand.Text())
	send.Epoch, send.Content.User = c.netmap.Shards[0].Epoch, user
	send.Content.Kind, send.Content.Key, send.Content.Payload = content.Kind, content.Key, content.Payload
	ack := c.send(send)
	if ack.Problem != nil {
		c.t.Fatal(ack.Problem)
	}
	return chain.IDFromBytes(ack.Id)
}

func (c *cluster) set(user, name, value string) chain.ID {
	c.t.Helper()
	return c.write(user, keyed.Write{Name: name, Value: []byte(value)})
}

// wantState takes the entries about no message, each as name/user=value.
func (c *cluster) wantState(want string, nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		var got []string
		c.await(n.name+" to read the state", func() bool {
			page, problem := n.host.Load().State(c.t.Context(), &wire.StateQuery{Channel: "club"})
			for _, e := range page.GetEntries() {
				got = append(got, fmt.Sprintf("%s/%s=%s", e.Name, e.User, e.Value))
			}
			return problem == nil
		})
		if strings.Join(got, " ") != want {
			c.t.Errorf("%s has %q, not %q", n.name, got, want)
		}
	}
}

func TestEndedValuesLeaveSeatsFormerSeatsAndDamagedData(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 4)
	former, victim := c.nodes[1], c.nodes[2]
	deleted, expiring := c.save("club", "a", nil), c.save("club", "b", nil)
	c.write("ada", keyed.Write{Name: "edit", About: deleted, Value: []byte("ended: of a deleted post")})
	c.write("ada", keyed.Write{Name: "edit", About: expiring, Value: []byte("ended: of an expired post")})
	c.write("eve", keyed.Write{Name: "topic", Shared: true, Value: []byte("lasting topic")})
	c.set("eve", "mood", "ended: of an erased user")
	c.set("ada", "mood", "replaced")
	c.set("ada", "away", "ended: cleared")
	c.wantState("away/ada=ended: cleared mood/ada=replaced mood/eve=ended: of an erased user topic/=lasting topic", c.nodes[:3]...)
	c.stop(c.nodes...)
	victim.wreck()
	c.forceOnto(c.nodes[0], victim, c.nodes[3])
	aside := &node{dir: victim.dir + "/damaged-1"}
	if len(aside.filesWith("ended: ")) == 0 {
		t.Fatal("the search does not find the values")
	}
	c.set("ada", "mood", "calm")
	c.set("ada", "away", "ended: cleared later")
	c.write("ada", keyed.Write{Name: "away", Clears: true})
	c.set("eve", "mood", "ended: erased later")
	c.erase("eve")
	c.delete(deleted)
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
	c.awaitGone("ended: ", c.nodes[0], c.nodes[3], aside)
	c.awaitGone("replaced", c.nodes[0], c.nodes[3])
	c.start(former)
	c.awaitGone("ended: ", former)
	c.wantState("mood/ada=calm topic/=lasting topic", c.nodes[0], victim, c.nodes[3])
	if len(aside.filesWith("lasting topic")) == 0 || len(former.filesWith("lasting topic")) == 0 {
		t.Error("a value that lasts has been purged")
	}
}

func TestARestoreBringsBackAReplacedValueButNoClearedOrErasedOne(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	c.set("ada", "mood", "old")
	c.set("ada", "away", "cleared")
	c.set("eve", "mood", "erased")
	c.wantState("away/ada=cleared mood/ada=old mood/eve=erased", c.nodes[0])
	backup := filepath.Join(t.TempDir(), "backup")
	must(0, c.nodes[0].host.Load().Backup(t.Context(), backup))
	c.set("ada", "mood", "new")
	c.write("ada", keyed.Write{Name: "away", Clears: true})
	c.set("eve", "mood", "erased too")
	c.wantState("mood/ada=new mood/eve=erased too", c.nodes...)
	c.erase("eve")
	c.awaitTombstones(4, c.nodes...)
	c.restoreFrom(c.nodes[0], backup, time.Now())
	c.wantState("mood/ada=old", c.nodes...)
}

func TestEraseReportsAFailureForAValueThatIsOlderThanTheRetention(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	id := c.set("eve", "mood", "old")
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
	var answer *wire.Erased
	c.await("a leader to answer once the cutoff has passed the value", func() bool {
		host := c.awaitLeader().host.Load()
		passed := uint64(host.seat(0).disk.Cutoff().All) > uint64(id.Stamp())
		answer = host.Erase(t.Context(), strings.Repeat("x", chain.MaxNameBytes+1), &wire.Erase{User: "eve"})
		return passed && (answer.Problem == nil || answer.Problem.Permanent())
	})
	if answer.Problem == nil {
		t.Errorf("the value stays, and the answer is %v", answer)
	}
}

func TestAForceTakesNoReplacedValueForADeletedOne(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	c.set("ada", "mood", "old")
	c.wantState("mood/ada=old", c.nodes[0])
	backup := filepath.Join(t.TempDir(), "backup")
	must(0, c.nodes[0].host.Load().Backup(t.Context(), backup))
	c.set("ada", "mood", "new")
	c.wantState("mood/ada=new", c.nodes...)
	c.stop(c.nodes...)
	c.forceOnto(c.nodes...)
	if head := must(c.nodes[0].host.Load().seat(0).disk.Head(wire.StateLog("club"))); head.ID.Seq() != 2 {
		t.Errorf("after the force, the log of two writes has %d records", head.ID.Seq())
	}
	c.awaitTombstones(len(c.nodes[0].tombstones()), c.nodes...)
	c.restoreFrom(c.nodes[0], backup, time.Now())
	c.wantState("mood/ada=old", c.nodes...)
}
