package feed

import (
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/home/intake"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// deposedSilence is longer than a leader that is still there takes to answer for what it has lost.
	deposedSilence = 500 * time.Millisecond
	// lostHint is time for the election that follows a leader's death.
	lostHint = 50 * time.Millisecond
	// A link's open attempts stay well within its queue, which the feeds share. Large ones stop first, so
	// that pictures shut out no text.
	openBytes, openBytesForLarge = 32 << 20, 12 << 20
	largeBytes                   = 8 << 10
)

// AttemptOf returns a peer's send as it goes to the home. It takes over the content, and names the sender in it.
func AttemptOf(send *wire.Send, user string, sender []byte, route wire.LinkID) *wire.Send {
	send.Content.User, send.Content.Sender = user, sender
	return &wire.Send{
		Attempt: send.Attempt, Content: send.Content, Epoch: send.Epoch, Term: send.Term, InDoubt: send.InDoubt, DueMs: send.DueMs,
		FormerId: send.FormerId[:min(len(send.FormerId), len(chain.ID{}))], ToldMs: send.ToldMs, AliveMs: send.AliveMs, Route: uint64(route),
		Patient: send.IsPatient(), Order: send.Order, DoubtedMs: send.DoubtedMs,
	}
}

// Attempts are those that a bridge has passed over one link, until they are answered. Answering the
// lost ones spares their senders the guess whether they are only queued.
type Attempts struct {
	// From and To name the bridges at the link's ends.
	From, To string

	open  ordered.Map[attemptName, passed]
	bytes int
	gate  intake.Gate
}

type attemptName struct{ attempt, route, via uint64 }

type passed struct {
	attemptName
	Destination
	bytes int
	at    time.Duration
}

// Destination is an attempt's home, and who was taken to lead that when it was passed on.
type Destination struct {
	Shard  uint32
	Leader string
}

// Pass notes an attempt that goes over the link.
func (a *Attempts) Pass(now time.Duration, to Destination, send *wire.Send) {
	name := attemptName{send.Attempt, send.Route, send.Via}
	a.bytes += send.HeldBytes() - a.open.Get(name).bytes
	a.open.Put(name, passed{name, to, send.HeldBytes(), now})
}

// oldestAt returns when the oldest of them was passed, or Never.
func (a *Attempts) oldestAt() time.Duration {
	oldest := wire.Never
	for _, p := range a.open.Values() {
		oldest = min(oldest, p.at)
	}
	return oldest
}

// Refusal returns the answer to an attempt for which the link has no room, or nil. Only a leader could refuse
// it otherwise, once it has queued for so long that its sender is in doubt.
func (a *Attempts) Refusal(now time.Duration, send *wire.Send, ofBusyLink bool) *wire.Ack {
	room := openBytesForLarge
	if send.HeldBytes() <= largeBytes {
		room = openBytes
	} else if send.PastRefusing() {
		room *= 2
	}
	if a.gate.Admits(now, send, ofBusyLink, a.work()) && a.bytes < room {
		return nil
	}
	// Those who were refused together must not come back together.
	const steps = 64
	hint := time.Second + 4*time.Second*time.Duration((send.Route*37+send.Attempt)%steps)/steps
	problem := wire.Problemf(wire.Code_CODE_OVERLOADED, "%s has more sends on their way to %s than that can take", a.From, a.To)
	return &wire.Ack{Attempt: send.Attempt, Route: send.Route, Via: send.Via, Channel: send.Content.Channel, Problem: problem.WithRetry(hint)}
}

func (a *Attempts) work() int { return a.open.Len()*intake.WorkOf(0) + a.bytes }

func (a *Attempts) close(name attemptName) {
	a.bytes -= a.open.Get(name).bytes
	a.open.Delete(name)
}

// Answer notes an ack that came over the link.
func (a *Attempts) Answer(ack *wire.Ack) {
	if !ack.Held {
		a.close(attemptName{ack.Attempt, ack.Route, ack.Via})
	}
}

// Lost answers all of them, for a link that has ended.
func (a *Attempts) Lost() []*wire.Ack { return a.giveUp(func(Destination) bool { return true }) }

// Deposed answers those on a silent link whose shards have since got a leader elsewhere. The link
// may yet bring a second answer, which a sender ignores.
func (a *Attempts) Deposed(silence time.Duration, leaderOf func(shard uint32) string) []*wire.Ack {
	if silence <= deposedSilence {
		return nil
	}
	return a.giveUp(func(to Destination) bool {
		leader := leaderOf(to.Shard)
		return leader != "" && leader != to.Leader && leader != a.To
	})
}

func (a *Attempts) giveUp(lost func(Destination) bool) (acks []*wire.Ack) {
	var problem *wire.Problem
	for p := range a.open.All {
		if !lost(p.Destination) {
			continue
		}
		if problem == nil {
			problem = wire.Problemf(wire.Code_CODE_UNKNOWN, "%s lost touch with %s", a.From, a.To).WithRetry(lostHint)
		}
		a.close(p.attemptName)
		acks = append(acks, &wire.Ack{Attempt: p.attempt, Route: p.route, Via: p.via, Problem: problem})
	}
	return acks
}
