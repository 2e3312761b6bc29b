package group

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func made(key string, boot uint64, ago time.Duration) *wire.Send {
	send := newSend("club", key, nil)
	send.Content.Boot, send.Content.MadeMs = boot, time.Now().Add(-ago).UnixMilli()
	return send
}

func TestAHomeWhoseClocksAreBehindTurnsAwayAnEarlierRunsAttempt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	const behind = 15 * time.Second
	stray := made("stray", 1, time.Second-behind)
	if ack := c.send(made("later", 2, -behind)); ack.Problem != nil {
		t.Fatal(ack)
	}
	c.stop(c.awaitLeader())
	refusal := c.send(stray)
	if refusal.Problem.GetCode() != wire.Code_CODE_EXPIRED {
		t.Fatal(refusal)
	}
	if stray.Content.MadeMs, stray.Content.ExpiresMs = refusal.TimeMs, refusal.TimeMs+10_000; c.send(stray).Problem != nil {
		t.Error("a run that lives gets no further with the time that it was told")
	}
}

func TestEveryLeaderTurnsAwayAnEarlierRunsAttempt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	stray := made("stray", 1, time.Second)
	if ack := c.send(made("later", 2, 0)); ack.Problem != nil {
		t.Fatal(ack)
	}
	var refusal *wire.Ack
	wantTurnedAway := func(by string) {
		if refusal = c.send(stray); refusal.Problem.GetCode() != wire.Code_CODE_EXPIRED {
			t.Fatalf("%s answered %v", by, refusal)
		}
	}
	wantTurnedAway("the leader")
	c.stop(c.awaitLeader())
	wantTurnedAway("the next leader")
	for _, n := range c.nodes {
		if n.host.Load() == nil {
			c.start(n)
		}
	}
	c.awaitCleared(c.nodes...)
	c.stop(c.nodes...)
	c.start(c.nodes...)
	wantTurnedAway("a restarted leader")
	if stray.Content.MadeMs, stray.Content.ExpiresMs = refusal.TimeMs, refusal.TimeMs+20_000; c.send(stray).Problem != nil {
		t.Error("a run that lives gets no further with the time that it was told")
	}
}
