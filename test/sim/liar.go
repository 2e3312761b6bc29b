package sim

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// liar is a relay that runs the honest cores, and tampers with what they send.
type liar struct {
	*peer
	lie  lie
	seen []*wire.Run
	// freeAt is when a trickling relay next lets a run go.
	freeAt time.Duration
}

// lie returns what is sent in a frame's place, if anything.
type lie func(l *liar, to *end, message wire.Message) wire.Message

var lies = []lie{withhold, trickle, dawdle, replay, alter, forge, misstateHeads, misstatePath, boast, refuse}

func (l *liar) send(to *end, message wire.Message) {
	if told := l.lie(l, to, message); told != nil {
		to.Send(told)
	}
}

// sendLate goes on after the lying has ended, but not after the last post, when the network must fall quiet.
func (l *liar) sendLate(wait time.Duration, to *end, message wire.Message) {
	l.after(wait, func() {
		if l.region.now <= l.world.Warmup+l.world.Duration {
			to.Send(message)
		}
	})
}

func withhold(_ *liar, _ *end, message wire.Message) wire.Message {
	if _, ok := message.(*wire.Run); ok {
		return nil
	}
	return message
}

func trickle(l *liar, to *end, message wire.Message) wire.Message {
	if _, ok := message.(*wire.Run); ok {
		l.freeAt = max(l.freeAt, l.region.now) + 90*time.Millisecond
		l.sendLate(l.freeAt-l.region.now, to, message)
	}
	return withhold(l, to, message)
}

func dawdle(l *liar, to *end, message wire.Message) wire.Message {
	if _, ok := message.(*wire.Run); ok {
		l.sendLate(600*time.Millisecond, to, message)
	}
	return withhold(l, to, message)
}

func replay(l *liar, _ *end, message wire.Message) wire.Message {
	if run, ok := message.(*wire.Run); ok {
		l.seen = append(l.seen, run)
		return l.seen[l.region.random.IntN(len(l.seen))]
	}
	return message
}

func alter(l *liar, _ *end, message wire.Message) wire.Message {
	if run, ok := message.(*wire.Run); ok {
		records := slices.Clone(run.Records)
		records[l.region.random.IntN(len(records))] ^= 1
		return &wire.Run{Channel: run.Channel, After: run.After, Previous: run.Previous, Records: records, Seal: run.Seal}
	}
	return message
}

// forge adds a well-formed message of its own under the last real seal.
func forge(_ *liar, _ *end, message wire.Message) wire.Message {
	if run, ok := message.(*wire.Run); ok {
		id := chain.NewID(0, 0, run.Seal.Epoch, must(chain.ParseRun(run)).Through()+1)
		records := chain.AppendRecord(slices.Clone(run.Records), chain.Fields{ID: id, User: "liar", Key: "forged"})
		return &wire.Run{Channel: run.Channel, After: run.After, Previous: run.Previous, Records: records, Seal: run.Seal}
	}
	return message
}

// misstateHeads claims to hold what does not exist, and sends none of it.
func misstateHeads(l *liar, to *end, message wire.Message) wire.Message {
	if have, ok := message.(*wire.Have); ok && to.inbound {
		claim := &wire.Have{}
		for _, head := range have.Heads {
			claim.Heads = append(claim.Heads, &wire.Head{Channel: head.Channel, Seq: math.MaxUint64})
		}
		return claim
	}
	return withhold(l, to, message)
}

// misstatePath passes for a root, which hides cycles and depth from its subtree.
func misstatePath(l *liar, _ *end, message wire.Message) wire.Message {
	if answer, ok := message.(*wire.Grafted); ok {
		return &wire.Grafted{Channel: answer.Channel, Path: []uint64{l.region.random.Uint64()}}
	}
	return message
}

// boast draws the bridge's introductions with endless room at the top, and then withholds.
func boast(l *liar, to *end, message wire.Message) wire.Message {
	if s, ok := message.(*wire.Standing); ok {
		return &wire.Standing{Channel: s.Channel, Eager: s.Eager, After: s.After, Depth: 1, Room: math.MaxInt32, LeafRoom: math.MaxInt32}
	}
	return withhold(l, to, message)
}

// refuse turns every child away, after it has paid for the dial.
func refuse(l *liar, to *end, message wire.Message) wire.Message {
	if answer, ok := message.(*wire.Grafted); ok {
		return &wire.Prune{Channel: answer.Channel}
	}
	return withhold(l, to, message)
}
