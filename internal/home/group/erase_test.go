package group

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func deletionOf(id chain.ID) *wire.Send {
	send := newSend("club", rand.Text(), id[:])
	send.Content.Kind = wire.Kind_KIND_DELETION
	return send
}

func TestAMessageGetsOneDeletionWhateverTheirKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	id := c.save("club", "k", nil)
	acks := make(chan *wire.Ack)
	for range 10 {
		go func() { acks <- c.trySave(t.Context(), 0, deletionOf(id)) }()
	}
	for range 10 {
		if ack := <-acks; ack.Problem != nil || len(ack.SavedBy) < 2 {
			t.Errorf("a deletion got %v", ack)
		}
	}
	if ack := c.send(deletionOf(id)); ack.Problem != nil || c.save("club", "next", nil).Seq() != 3 {
		t.Errorf("a later one got %v, and the channel has %d records", ack, len(c.history(c.awaitLeader(), "club")))
	}
}

// renameByForce saves a post in a channel, and has a force save one in "club" that was only in the survivor's log.
func renameByForce(t *testing.T, first string) (*cluster, chain.ID) {
	c := stalled{cluster: startCluster(t, 1)}
	c.survivor = c.nodes[0]
	c.wantHistory(first, []chain.ID{c.save(first, "first", nil)}, c.nodes...)
	c.stop(c.nodes...)
	c.logOnly(newSend("club", "renamed", []byte("secret")))
	c.force(c.survivor, false)
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	records := c.history(c.survivor, "club")
	return c.cluster, records[len(records)-1].ID()
}

func TestAMessageIsDeletedByItsIDOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	c, id := renameByForce(t, "club")
	var acks [2]*wire.Ack
	for i := range acks {
		send := deletionOf(chain.NewID(id.Stamp(), id.Shard(), 0, id.Seq()))
		send.Content.Key, send.Epoch = "delete", 1
		acks[i] = c.send(send)
	}
	if acks[0].Problem != nil || string(acks[1].Id) != string(acks[0].Id) {
		t.Fatalf("the deletion and its repeat got %v", acks)
	}
	if records := c.history(c.awaitLeader(), "club"); !records[1].Erased() || records[2].Deletes() != id {
		t.Errorf("the deletion names %v, and the message is %q", records[2].Deletes(), records[1].Payload())
	}
}

func TestEraseReportsADeletionThatWasInvalid(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save("club", "k", []byte("secret"))
	var answer *wire.Erased
	c.await("a leader's answer", func() bool {
		answer = c.awaitLeader().host.Load().Erase(t.Context(), strings.Repeat("x", chain.MaxNameBytes+1), &wire.Erase{User: "ada"})
		return answer.Problem == nil || answer.Problem.Permanent()
	})
	if answer.Problem == nil {
		t.Errorf("the message stays, and the answer is %v", answer)
	}
}

func TestARepeatedDeletionGetsTheFirstAckByEitherIDAndUnderARandomKey(t *testing.T) {
	t.Parallel()
	c, id := renameByForce(t, "elsewhere")
	former := chain.NewID(id.Stamp(), id.Shard(), 0, id.Seq())
	sends := []*wire.Send{deletionOf(former), deletionOf(id), deletionOf(id)}
	sends[0].Content.Key, sends[1].Content.Key = chain.DeletionKey(former), chain.DeletionKey(id)
	for i, send := range sends {
		send.Epoch = 1
		if ack := c.send(send); chain.IDFromBytes(ack.Id).Seq() != 2 {
			t.Errorf("call %d got %v", i, ack)
		}
	}
}

func TestARepeatedDeletionGetsTheFirstAckWhateverItsKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	id := c.save("club", "k", nil)
	first, again := c.send(deletionOf(id)), c.send(deletionOf(id))
	if first.Problem != nil || chain.IDFromBytes(first.Id).Seq() != 2 || string(again.Id) != string(first.Id) {
		t.Errorf("the deletion got %v, and its repeat %v", first, again)
	}
}

func TestAnErasureUnderClocksThatWereAheadReachesNoLaterPost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save("club", "first", nil)
	c.stepClocks(10 * time.Minute)
	var answer *wire.Erased
	c.await("an erasure by the wrong time", func() bool {
		answer = c.awaitLeader().host.Load().Erase(t.Context(), "operator", &wire.Erase{User: "eve"})
		return answer.Problem == nil && time.Until(time.UnixMilli(answer.Done.ThroughMs)) > time.Minute
	})
	c.stop(c.nodes...)
	c.stepClocks(0)
	c.start(c.nodes...)
	later := newSend("club", "later", nil)
	ack := c.send(later)
	if ack.Problem.GetCode() == wire.Code_CODE_EXPIRED {
		later.Content.ExpiresMs = ack.TimeMs + 20_000
		ack = c.send(later)
	}
	if ack.Problem != nil || len(ack.SavedBy) < 2 {
		t.Fatalf("the later post got %v", ack)
	}
	if early := answer.Done.ThroughMs - chain.IDFromBytes(ack.Id).Stamp().UnixMilli(); early >= 0 {
		t.Errorf("a later post is dated %d ms before the erasure: %v", early, ack)
	}
}
