package bridge

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// stay is the time for which one seat feeds this bridge with a home.
type stay struct {
	seat string
	over context.Context
	end  context.CancelFunc
}

// reviewStay ends a home's stay if its feed has moved. It needs the lock.
func (b *Bridge) reviewStay(shard uint32) {
	if s := b.stays[shard]; s != nil && s.seat != b.feeds.Source(shard) {
		s.end()
		delete(b.stays, shard)
	}
}

func (b *Bridge) stayAt(shard uint32) *stay {
	b.hub.Lock()
	defer b.hub.Unlock()
	if b.reviewStay(shard); b.stays[shard] == nil {
		s := &stay{seat: b.feeds.Source(shard)}
		s.over, s.end = context.WithCancel(context.Background())
		b.stays[shard] = s
	}
	return b.stays[shard]
}

// askSource asks the seat that feeds this bridge with a home. If the feed moves first, it asks the
// new seat instead, so a failed seat holds a read up no longer than it does the feed.
func askSource[T any](ctx context.Context, b *Bridge, shard uint32, ask func(ctx context.Context, seat string) (T, *wire.Problem)) (T, *wire.Problem) {
	ctx, cancel := context.WithTimeout(ctx, feed.CallTime)
	defer cancel()
	for {
		s := b.stayAt(shard)
		asking, giveUp := context.WithCancel(ctx)
		stop := context.AfterFunc(s.over, giveUp)
		answer, problem := ask(asking, s.seat)
		moved := !stop()
		if giveUp(); problem == nil || !moved || ctx.Err() != nil {
			return answer, problem
		}
	}
}

// calls are the requests that wait for their one answer, by ID. They need the lock.
type calls struct {
	last uint64
	open map[uint64]call
}

type call struct {
	over   *feed.Trunk
	answer chan<- *wire.Frame
}

func (c *calls) answer(over *feed.Trunk, id uint64, frame *wire.Frame) {
	if waiting := c.open[id]; waiting.over == over {
		waiting.answer <- frame
		delete(c.open, id)
	}
}

func (c *calls) endAll(over *feed.Trunk) {
	for id := range c.open {
		c.answer(over, id, nil)
	}
}

// call sends a request about a shard over a trunk, and waits for its one answer.
func (b *Bridge) call(ctx context.Context, shard uint32, bridge string, role wire.Role, request func(id uint64) wire.Message) (*wire.Frame, *wire.Problem) {
	answer := make(chan *wire.Frame, 1)
	var id uint64
	b.hub.DoBehind(func(now time.Duration) {
		b.calls.last++
		id = b.calls.last
		if t := b.trunks.To(bridge, role); t == nil {
			close(answer)
		} else {
			b.calls.open[id] = call{t, answer}
			t.Asked(now)
			b.hub.Send(t.Link, request(id))
		}
	})
	select {
	case frame := <-answer:
		if frame != nil {
			return frame, frame.GetReadEnd().GetProblem()
		}
	case <-ctx.Done():
		b.hub.DoBehind(func(time.Duration) { delete(b.calls.open, id) })
	}
	return nil, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has no answer from shard %d", b.name, shard)
}
