package bridge

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

var kilobyte = make([]byte, 1024)

func queued(inDoubt bool, at time.Time) queuedSend {
	return queuedSend{Send: &wire.Send{Payload: kilobyte, InDoubt: inDoubt}, arrived: at}
}

func TestSendsInDoubtGoFirstAndAreNeverOverdue(t *testing.T) {
	var q sendQueue
	for i := range 200 {
		if idle := q.put(queued(i >= 100, time.Now())); idle != (i == 0) {
			t.Fatalf("at send %d, idle = %v", i, idle)
		}
	}
	turn := q.takeTurn()
	overdue := q.takeOverdue(func(queuedSend) bool { return true })
	if len(turn) != 100 || !turn[0].InDoubt || len(overdue) != 100 || overdue[99].InDoubt {
		t.Errorf("the turn took %d, and %d were overdue", len(turn), len(overdue))
	}
	if !q.done(turn) || q.done(overdue) {
		t.Error("the queue is not busy for just as long as it has sends")
	}
}

func TestALinkThatAlwaysClaimsDoubtIsNotBelieved(t *testing.T) {
	var q sendQueue
	const seconds = 20
	believed, start := 0, time.Now()
	for passed := time.Duration(0); passed < seconds*time.Second; passed += 100 * time.Microsecond {
		q.put(queued(true, start.Add(passed)))
		if turn := q.takeTurn(); turn[0].InDoubt {
			believed += turn[0].HeldBytes()
		}
	}
	if believed < doubtBytes || believed > doubtBytes+seconds*doubtBytesPerSecond {
		t.Errorf("%d bytes were passed on as in doubt", believed)
	}
}
