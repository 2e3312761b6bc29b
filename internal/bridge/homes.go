package bridge

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/access"
	"github.com/shardline/shardline/internal/chain"
	"github.com/shardline/shardline/internal/wire"
)

// callTime is shorter than a peer's wait for spans, so that one stalled home holds up no other.
const callTime = 2500 * time.Millisecond

// homes is the history server's way to every channel's home.
type homes struct {
	bridge *Bridge
	access.Notary
}

// call asks the seat that feeds this bridge with a shard, and waits for its one answer.
func (b *Bridge) call(ctx context.Context, shard uint32, role wire.Role, request func(id uint64) wire.Message) (*wire.Frame, *wire.Problem) {
	answer := make(chan *wire.Frame, 1)
	b.hub.LockBehind()
	b.trunks.lastCall++
	id, t := b.trunks.lastCall, b.trunks.byLink[b.trunkTo(b.feeds.Source(shard), role)]
	if t == nil {
		close(answer)
	} else {
		t.calls[id] = answer
		b.hub.Send(t.link, request(id))
	}
	b.hub.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	select {
	case frame := <-answer:
		if frame != nil {
			return frame, frame.GetReadEnd().GetProblem()
		}
	case <-ctx.Done():
		b.hub.LockBehind()
		if t != nil {
			delete(t.calls, id)
		}
		b.hub.Unlock()
	}
	return nil, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has no answer from shard %d", b.name, shard)
}

func (h homes) Locate(ctx context.Context, queries []*wire.Query) []*wire.Span {
	m := h.bridge.netmap.Load()
	byHome := map[uint32][]int{}
	for i, query := range queries {
		shard := m.Home(query.Channel)
		byHome[shard] = append(byHome[shard], i)
	}
	spans := make([]*wire.Span, len(queries))
	var calls sync.WaitGroup
	for shard, indices := range byHome {
		calls.Go(func() {
			own := make([]*wire.Query, len(indices))
			for n, i := range indices {
				own[n] = queries[i]
			}
			found, problem := h.bridge.locateAt(ctx, shard, own)
			for n, i := range indices {
				if n < len(found) && (found[n].Problem != nil || found[n].Epoch == m.Shards[shard].Epoch) {
					spans[i] = found[n]
				} else {
					spans[i] = &wire.Span{Problem: cmp.Or(problem, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "shard %d is changing its epoch", shard))}
				}
			}
		})
	}
	calls.Wait()
	return spans
}

func (b *Bridge) locateAt(ctx context.Context, shard uint32, queries []*wire.Query) ([]*wire.Span, *wire.Problem) {
	b.hub.Lock()
	source := b.feeds.Source(shard)
	if !b.netmap.Load().HasSeat(b.name, shard) {
		// If pages are to follow, their link is dialled while the ranges are found.
		b.trunkTo(source, wire.Role_ROLE_PAGES)
	}
	b.hub.Unlock()
	if source == b.name {
		// On the feed link, the answer would wait behind the first runs of channels just joined.
		ctx, cancel := context.WithTimeout(ctx, callTime)
		defer cancel()
		return b.host.Locate(ctx, shard, queries)
	}
	frame, problem := b.call(ctx, shard, wire.Role_ROLE_FEED, func(id uint64) wire.Message {
		return &wire.Locate{Id: id, Shard: shard, Queries: queries}
	})
	return frame.GetSpans().GetSpans(), problem
}

func (h homes) Fetch(channel string, epoch uint32, after, through uint64) (chain.Run, *wire.Problem) {
	b := h.bridge
	m := b.netmap.Load()
	shard := m.Home(channel)
	// Saved records never change, so this bridge's own seat will do if it has them.
	if m.HasSeat(b.name, shard) {
		if run, problem := b.host.Page(channel, epoch, after, through); problem == nil {
			return run, nil
		}
	}
	frame, problem := b.call(b.hub.Context(), shard, wire.Role_ROLE_PAGES, func(id uint64) wire.Message {
		return &wire.Fetch{Id: id, Channel: channel, Epoch: epoch, After: after, Through: through}
	})
	if problem != nil {
		return chain.Run{}, problem
	}
	run, err := chain.ParseRun(frame.GetPage().GetRun())
	if err != nil || run.After() != after || run.Len() == 0 {
		return chain.Run{}, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "shard %d sent a page that does not fit", shard)
	}
	return run, nil
}
