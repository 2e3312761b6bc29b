package sendsim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/peer/outbox"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// returner has no links until it is back.
type returner struct {
	*sender
	back bool
}

func (r *returner) Links() (wire.LinkID, wire.LinkID) {
	if !r.back {
		return 0, 0
	}
	return r.sender.Links()
}

func TestTheRepeatOfASendThatEndedUnknownAsItsCutHealedIsOnTime(t *testing.T) {
	t.Parallel()
	var slowest time.Duration
	for backAt := 8 * second; backAt < 12*second; backAt += 250 * ms {
		slowest = max(slowest, repeatAfterCut(t, backAt))
	}
	// Over such round trips a message's last reader has it about a second after its ack.
	if slowest+second > 5*second {
		t.Errorf("its ack took %v", slowest)
	}
}

// repeatAfterCut returns how long the repeat waits for its ack. The sender's links return before the
// first send ends unknown, and the attempts that it makes until then are lost too.
func repeatAfterCut(t *testing.T, backAt time.Duration) time.Duration {
	w := newWorld(scene{diskRate: 50 * mib, roundTrip: 300 * ms}, 1)
	s := &returner{sender: w.newSender("ada"), back: true}
	s.Outbox = outbox.New(s, s)
	s.CheckLinks(w.now)
	w.frozen = true
	s.post("club", kib, true)
	first := w.posts[0]
	link := func(at time.Duration, up bool) { w.at(at, func() { s.back = up; s.CheckLinks(w.now) }) }
	link(second, false)
	link(backAt, true)
	for first.ack == nil && w.now < 13*second {
		w.run(w.now + step)
	}
	if first.ack.GetProblem().GetCode() != wire.Code_CODE_UNKNOWN {
		t.Fatalf("the send in the cut got %v", first.ack)
	}
	w.frozen = false
	repeat := &post{at: w.now}
	s.Add(w.now, &outbox.Send{
		Content: &wire.Content{Channel: first.channel, Key: first.key, Salt: zeros[:chain.SaltBytes], Payload: zeros[:kib]},
		Done:    func(ack *wire.Ack) { repeat.ack, repeat.ended = ack, w.now },
	})
	if w.run(w.now + 13*second); repeat.ack == nil || repeat.ack.Problem != nil {
		t.Fatalf("the repeat got %v", repeat.ack)
	}
	return repeat.ended - repeat.at
}
