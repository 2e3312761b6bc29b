package group

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAFollowerConfirmsOnlyAfterApplying(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for i := range 200 {
		id, n := c.save("club", fmt.Sprint(i), nil), c.nodes[i%3]
		reached := make(chan uint64, 1)
		n.host.Load().Confirm(0, func(confirmation Confirmation, problem *wire.Problem) {
			n.mu.Lock()
			defer n.mu.Unlock()
			if problem != nil {
				close(reached)
				return
			}
			if off := time.Since(time.UnixMilli(confirmation.TimeMs)).Abs(); off > 10*time.Second {
				t.Errorf("group time is %v off", off)
			}
			reached <- n.applied["club"].Through()
		})
		if seq, confirmed := <-reached; confirmed && seq != id.Seq() {
			t.Fatalf("%s confirmed at seq %d, after %d was acknowledged", n.name, seq, id.Seq())
		}
	}
	head, _, problem := c.awaitLeader().host.Load().Head("club")
	if head.Through() != 200 || head.Len() != 0 || problem != nil {
		t.Errorf("the head is at %d: %v", head.Through(), problem)
	}
}

func TestCommittedTimeMovesOnlyWhenAskedFor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.await("the first seat to lead", func() bool { return c.leader(0) == c.nodes[0] })
	c.save("club", "a", nil)
	follower, idle := c.nodes[2], c.nodes[0].host.Load().Status()[0]
	for began := time.Now(); time.Since(began) < 2*recentTime; time.Sleep(50 * time.Millisecond) {
		follower.host.Load().Confirm(0, func(Confirmation, *wire.Problem) {})
	}
	if now := c.nodes[0].host.Load().Status()[0]; now.Term == idle.Term && now.Applied != idle.Applied {
		t.Errorf("an idle shard went from entry %d to %d", idle.Applied, now.Applied)
	}
	asked := time.Now()
	if span := c.locate(follower, &wire.Query{Channel: "club"}); span.CompleteUntilMs < asked.Add(-recentTime).UnixMilli() {
		t.Errorf("an open-ended answer is complete only until %v before it was asked for", asked.Sub(time.UnixMilli(span.CompleteUntilMs)))
	}
	until := time.Now().Add(500 * time.Millisecond)
	before := chain.FirstIDAt(until)
	if span := c.locate(follower, &wire.Query{Channel: "club", BeforeId: before[:]}); span.CompleteUntilMs <= until.UnixMilli() || span.Through != 1 {
		t.Errorf("a query until %d gave %v", until.UnixMilli(), span)
	}
	if id := c.save("club", "b", nil); id.Compare(before) < 0 {
		t.Errorf("%v was saved in a range that was complete", id)
	}
}

func TestBadQueriesFailAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for query, code := range map[*wire.Query]wire.Code{
		{Channel: "club", AfterId: []byte("short")}:              wire.Code_CODE_INVALID,
		{Channel: "club", After: &wire.Cursor{Seq: 1, Epoch: 1}}: wire.Code_CODE_UNAVAILABLE,
		{Channel: "club"}: wire.Code_CODE_UNSPECIFIED,
	} {
		if span := c.locate(c.nodes[1], query); span.Problem.GetCode() != code {
			t.Errorf("%v gave %v", query, span)
		}
	}
}

func TestRetentionRemovesOldMessagesAndSaysSo(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	c.stop(c.nodes[2])
	time.Sleep(time.Second) // The leader keeps its log for a seat that it has just heard from.
	old := c.fill("club")
	gone := old[len(old)-1].Seq()
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
	for _, n := range c.nodes[:2] {
		c.await("the messages to expire", func() bool { return c.locate(n, &wire.Query{Channel: "club"}).ExpiredThrough == gone })
		// Queries leave them out before the sweep has removed them.
		c.await("their sweep", func() bool {
			_, problem := n.host.Load().Page("club", 0, gone-1, gone)
			return problem.GetCode() == wire.Code_CODE_UNAVAILABLE
		})
	}
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 0 })
	c.start(c.nodes[2])
	c.awaitCleared(c.nodes...)
	// The send key went with its message.
	fresh := c.save("club", "0", []byte("another payload"))
	c.wantHistory("club", []chain.ID{fresh}, c.nodes...)
	for _, n := range c.nodes {
		if span := c.locate(n, &wire.Query{Channel: "club"}); span.ExpiredThrough != gone || span.After.Seq != gone || span.Through != gone+1 {
			t.Errorf("%s: %v", n.name, span)
		}
		if _, problem := n.host.Load().Page("club", 0, 0, gone); problem.GetCode() != wire.Code_CODE_UNAVAILABLE {
			t.Errorf("%s: an expired page: %v", n.name, problem)
		}
	}
}
