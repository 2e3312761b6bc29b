package node

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/lab/record"
	"github.com/shardline/shardline/test/rig/testnet"
)

func startActor(t *testing.T, limits func(*netmap.Limits)) *actor {
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3, Limits: limits})
	c := &cast{Process: &Process{}}
	c.Patience = time.Minute
	c.clock.Store(Clock{ZeroUnixMS: time.Now().Add(-time.Minute).UnixMilli()}.Start())
	a := newActor(c, Script{})
	a.session = &session{client: Device{network.Peer(t)}, ctx: context.Background()}
	return a
}

func TestAnUnknownOutcomeAfterARefusalDoesNotMoveTheClock(t *testing.T) {
	a := startActor(t, nil)
	p := &post{Post: record.Post{Channel: "club", Clock: 1000, Refusals: 1, Unknowns: 1}, key: "key", doubted: true}
	if (&lane{actor: a}).attempt(p, nil); p.Clock != 1000 {
		t.Errorf("the clock moved to %d ms", p.Clock)
	}
}

func TestAScreenfulThatIsNeverAnsweredIsInTheRecord(t *testing.T) {
	a := startActor(t, nil)
	a.cast.Screenful = 50
	if err := a.session.client.Close(); err != nil {
		t.Fatal(err)
	}
	a.fillScreen(a.session, []*stream{newStream("club", 0)}, 0)
	var reply Reply
	if a.report(&reply); len(reply.Peers[0].Reads) != 1 || reply.Peers[0].Reads[0].Answered {
		t.Errorf("the reads are %+v", reply.Peers[0].Reads)
	}
}

func TestEveryPostGoesToTheProductWhenItIsDue(t *testing.T) {
	a := startActor(t, func(l *netmap.Limits) { l.UserMessageRate, l.UserMessageBurst = 100, 5 })
	for i := range 100 {
		line := Line{Post: i}
		line.At, line.Channel, line.Bytes = a.clock().Now(), "club", 10
		a.send(line)
		a.mu.Lock()
		if p := a.posts[i]; p.pending == nil && p.Outcome != record.Saved {
			t.Errorf("the lab holds post %d", i)
		}
		a.mu.Unlock()
		time.Sleep(time.Millisecond)
	}
	a.settle()
	refused := 0
	for i, p := range a.posts {
		if refused += min(p.Refusals, 1); p.Seq != uint64(i+1) || p.Refusals == 0 && p.Clock != p.line.At {
			t.Errorf("post %d, due at %d, came to %+v", i, p.line.At, p.Post)
		}
	}
	if refused == 0 || len(a.failures) > 0 {
		t.Errorf("%d posts were refused, and the failures are %q", refused, a.failures)
	}
}
