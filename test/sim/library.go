package sim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/bridge/crowd"
	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A bridge sends history at the bulk rate of a four-core machine, and a peer takes 50 Mbit/s.
	bridgeBytesPerSecond = 235_000_000
	peerBytesPerSecond   = 6_250_000
	messageBytes         = 1_130
	paceEvery            = 50 * time.Millisecond
)

// library stands for a bridge's history server. The real gate admits the reads, which then share
// the bridge's bandwidth. A page carries no records, and has its last seq in place of a hash.
type library struct {
	gate   crowd.Gate
	reads  []*answer
	pacing bool
}

type answer struct {
	to    *end
	id    uint64
	spans []*wire.Span
	// sent is how far each span has got, and left the messages still to go.
	sent      []uint64
	left      uint64
	allowance float64
	entered   time.Duration
	cancelled bool
}

func (l *library) cancel(from *end, id uint64) {
	for _, r := range l.reads {
		r.cancelled = r.cancelled || r.to == from && r.id == id
	}
}

// locate answers another bridge's question, on a quorum's word.
func (b *bridge) locate(from *end, request *wire.Locate) {
	b.home(request.Shard).Await(b.clock(), func(word *wire.Fresh, problem *wire.Problem) {
		if problem != nil {
			from.Send(&wire.ReadEnd{Id: request.Id, Problem: problem})
			return
		}
		found := &wire.Spans{Id: request.Id}
		for _, query := range request.Queries {
			span := &wire.Span{Problem: errUnavailable}
			if query.After.GetEpoch() <= word.Epoch {
				// A stall's scout has no cursor, and asks only for the head.
				head := must(b.disk(request.Shard).Head(query.Channel)).ID
				span = b.world.channels[query.Channel].span(cmp.Or(query.After, chain.CursorAt(head)), word.Epoch, head)
			}
			found.Spans = append(found.Spans, span)
		}
		from.Send(found)
	})
}

// span answers a query on a seat that has applied the channel through a head.
func (c *channel) span(cursor *wire.Cursor, epoch uint32, head chain.ID) *wire.Span {
	after := c.common(cursor, epoch)
	if head.Seq() < after {
		head = c.mark(epoch, after).ID
	}
	span := &wire.Span{
		After: chain.CursorAt(c.mark(epoch, after).ID), Through: head.Seq(), Epoch: epoch,
		HeadId: head[:], CompleteUntilMs: head.Stamp().UnixMilli(),
	}
	if after < cursor.Seq {
		span.ResetTo = span.After
	}
	return span
}

func (b *bridge) startRead(from *end, request *wire.Read) {
	r := &answer{to: from, id: request.Id, entered: wire.Never, spans: make([]*wire.Span, len(request.Queries))}
	open := len(request.Queries)
	for i, query := range request.Queries {
		b.feeds.Locate(b.clock(), b.world.channels[query.Channel].home.shard, []*wire.Query{query}, func(answer feed.Answer) {
			if r.spans[i] = (&wire.Span{Problem: answer.Problem}); answer.Problem == nil {
				r.spans[i] = answer.Spans[0]
			}
			if open--; open == 0 {
				b.admitRead(r, request)
			}
		})
	}
}

func (b *bridge) admitRead(r *answer, request *wire.Read) {
	l := &b.history
	for _, span := range r.spans {
		r.sent, r.left = append(r.sent, span.After.GetSeq()), r.left+span.Through-span.After.GetSeq()
	}
	if request.Window == 0 || request.Most > 0 && r.left > uint64(request.Most) {
		r.to.Send(&wire.Spans{Id: r.id, Spans: r.spans})
		r.to.Send(&wire.ReadEnd{Id: r.id})
		return
	}
	if r.left > crowd.SmallRead {
		wait, admitted := l.gate.Enter(b.clock())
		if !admitted {
			b.turnAway(r, wait)
			return
		}
		r.entered = b.clock()
	}
	r.to.Send(&wire.Spans{Id: r.id, Spans: r.spans})
	if l.reads = append(l.reads, r); !l.pacing {
		l.pacing = true
		b.after(b.world.RoundTrip, b.pace)
	}
}

func (b *bridge) turnAway(r *answer, wait time.Duration) {
	b.region.count().ReadsTurnedAway++
	r.to.Send(&wire.ReadEnd{Id: r.id, Problem: wire.Problemf(wire.Code_CODE_OVERLOADED, "busy").WithRetry(wait)})
}

func (b *bridge) pace() {
	l := &b.history
	if l.pacing = len(l.reads) > 0; !l.pacing {
		return
	}
	share := float64(min(bridgeBytesPerSecond/len(l.reads), peerBytesPerSecond)) * paceEvery.Seconds() / messageBytes
	l.reads = slices.DeleteFunc(l.reads, func(r *answer) bool {
		ended := r.cancelled || r.to.closed || b.sendPages(r, share)
		if ended && r.entered != wire.Never {
			l.gate.Leave(b.clock(), r.entered)
		}
		return ended
	})
	b.after(paceEvery, b.pace)
}

// sendPages sends a read's share of messages, and reports whether that ends the read.
func (b *bridge) sendPages(r *answer, share float64) bool {
	r.allowance += share
	for i, span := range r.spans {
		// The last spans get what the first ones leave, so a short one waits for no long one.
		count := min(span.Through-r.sent[i], uint64(r.allowance)/uint64(len(r.spans)-i))
		if i == len(r.spans)-1 || r.left == span.Through-r.sent[i] {
			count = min(span.Through-r.sent[i], uint64(r.allowance))
		}
		if count > 0 {
			r.sent[i], r.left, r.allowance = r.sent[i]+count, r.left-count, r.allowance-float64(count)
			named := &wire.Run{After: r.sent[i] - count, Previous: binary.BigEndian.AppendUint64(nil, r.sent[i])}
			r.to.Send(&wire.Page{Id: r.id, Query: uint32(i), Run: named})
		}
	}
	if r.left == 0 {
		r.to.Send(&wire.ReadEnd{Id: r.id})
		return true
	}
	wait, yield := b.history.gate.Yield(b.clock(), r.entered)
	if yield {
		b.turnAway(r, wait)
	}
	return yield
}
