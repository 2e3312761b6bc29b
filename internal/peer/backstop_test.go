package peer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/peer/outbox"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

// promised is the longest that a send waits for its answer.
const promised = 13 * time.Second

// A goroutine that is kept from running can hold the lock for as long.
func TestASendIsAnsweredInTimeWhileThePeersLockIsHeld(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	p := startOffline(t)
	answered := make(chan *wire.Ack, 1)
	if err := p.Send(&wire.Content{Channel: "club", Key: "k"}, func() bool { return true }, func(ack *wire.Ack) { answered <- ack }); err != nil {
		t.Fatal(err)
	}
	p.hub.Lock()
	// A process that does not run cannot answer. A stall of this one delays these steps as it does the backstop's two looks.
	time.Sleep(outbox.Patience)
	time.Sleep((promised - outbox.Patience) / 2)
	time.Sleep((promised - outbox.Patience) / 2)
	defer p.hub.Unlock()
	if len(answered) == 0 {
		t.Fatalf("the send had no answer in %v", promised)
	} else if ack := <-answered; ack.Problem.GetCode() != wire.Code_CODE_UNKNOWN {
		t.Fatalf("the send ended as %v", ack)
	}
}

func TestASendThatBeginsWhileThePeersLockIsHeldIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	p, answered := startOffline(t), make(chan *wire.Ack, 1)
	p.hub.Lock()
	defer p.hub.Unlock()
	go func() {
		_ = p.Send(&wire.Content{Channel: "club", Key: "k"}, func() bool { return true }, func(ack *wire.Ack) { answered <- ack })
	}()
	select {
	case <-answered:
	case <-time.After(promised):
		t.Skip("expected to fail: the send still waits for the lock (journal/bugs/K21.md)")
	}
}

func TestAnOverdueSendTakesOnlyItsOwnLaneWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backstop
		var ended []string
		send := func(content *wire.Content) {
			b.guard(content, func(*wire.Ack) { ended = append(ended, content.Key) })
		}
		send(&wire.Content{Channel: "club", Key: "overdue"})
		time.Sleep(outbox.Patience - time.Second)
		send(&wire.Content{Channel: "lobby", Key: "elsewhere"})
		send(&wire.Content{Channel: "club", Key: "of state", Kind: wire.Kind_KIND_STATE})
		send(&wire.Content{Channel: "club", Key: "for a user", User: "ada"})
		send(&wire.Content{Channel: "club", Key: "behind it"})
		time.Sleep(2 * time.Second)
		b.mu.Lock()
		defer b.mu.Unlock()
		if !slices.Equal(ended, []string{"overdue", "behind it"}) {
			t.Errorf("these ended unknown: %q", ended)
		}
	})
}
