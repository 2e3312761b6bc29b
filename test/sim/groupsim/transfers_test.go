package groupsim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// shortLog has every seat that misses a few messages need a snapshot.
var shortLog = weather{delay: ms, jitter: ms / 2, sync: ms, keepBytes: 1}

// beginSlowTransfer returns once the leader has begun a transfer to a seat that has missed some messages.
func (w *world) beginSlowTransfer(to *bridge, takes time.Duration) {
	w.isolate(to)
	w.run(2 * time.Second)
	for range 5 {
		w.save()
	}
	w.snapshots, w.transferTime = 0, takes
	w.reconnect()
	w.must(5*time.Second, "a transfer to begin", func() bool { return w.snapshots == 1 })
}

func TestTheEndOfATransferToASeatsLastHolderIsNotTakenForTheNewcomers(t *testing.T) {
	script(t, shortLog, func(w *world, _, _, c *bridge) {
		d := w.bridges[3]
		w.beginSlowTransfer(c, 5*time.Second)
		w.isolate(c)
		w.transferTime = 10 * time.Second
		w.publish(func(l *replica.Layout) { l.Keys[2] = d.key })
		w.spreadMap()
		w.must(15*time.Second, "d to be seated", func() bool { return w.holds(d) })
		if w.snapshots != 2 {
			broken("d was sent %d snapshots", w.snapshots-1)
		}
	})
}

func TestASeatThatRestartsDoesNotWaitForTheTransferToItsLastProcess(t *testing.T) {
	script(t, shortLog, func(w *world, _, _, c *bridge) {
		w.beginSlowTransfer(c, time.Hour)
		w.transferTime = 0
		c.crash()
		c.start()
		w.must(5*time.Second, "c to be cleared", func() bool { return c.status().Cleared })
	})
}

func TestADeposedLeaderCancelsItsTransfer(t *testing.T) {
	script(t, shortLog, func(w *world, a, b, c *bridge) {
		w.beginSlowTransfer(c, 10*time.Second)
		a.do(a.process, a.process.Core.Drain)
		w.must(5*time.Second, "b to lead", func() bool { return w.leader() == b })
		if len(a.process.Sending) > 0 {
			broken("a goes on with its transfer")
		}
	})
}

// This is the receiver's own guard, against a sender that went on after it was deposed.
func TestASnapshotIsOfNoLaterTermThanItsOffer(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		var offer *savepb.Envelope
		w.intercept = func(from, to *bridge, e *savepb.Envelope) bool {
			if from == a && to == c && e.GetRaft() != nil && offer == nil {
				offer = proto.CloneOf(e)
			}
			return from == c || to == c
		}
		w.save()
		offer.Kind = &savepb.Envelope_Offer{Offer: a.status().Term}
		a.do(a.process, a.process.Core.Drain)
		w.must(5*time.Second, "b to lead", func() bool { return w.leader() == b })
		w.save()
		w.run(50 * ms)
		c.do(c.process, func() { c.process.Install(a.key, offer, a.disk.Now()) })
		w.run(50 * ms)
		if hard := c.disk.Now().Hard; hard.BaseTerm > hard.Term {
			broken("the log ends in term %d, and the seat is in term %d", hard.BaseTerm, hard.Term)
		}
	})
}
