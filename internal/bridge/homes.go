package bridge

import (
	"cmp"
	"context"
	"sync"

	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// homes is the history server's way to every channel's home.
type homes struct {
	bridge *Bridge
	access.Notary
}

func (h homes) Locate(ctx context.Context, queries []*wire.Query) []history.Located {
	m := h.bridge.netmap.Load()
	byHome := map[uint32][]int{}
	for i, query := range queries {
		shard := m.Home(query.Channel)
		byHome[shard] = append(byHome[shard], i)
	}
	spans := make([]history.Located, len(queries))
	var calls sync.WaitGroup
	for shard, indices := range byHome {
		calls.Go(func() {
			own := make([]*wire.Query, len(indices))
			for n, i := range indices {
				own[n] = queries[i]
			}
			found, via, problem := h.bridge.locateAt(ctx, shard, own)
			for n, i := range indices {
				if n < len(found) && (found[n].Problem != nil || found[n].Epoch == m.Shards[shard].Epoch) {
					spans[i] = history.Located{Span: found[n], Via: via}
					if found[n].ResetTo != nil && found[n].Epoch == own[n].After.GetEpoch() {
						h.bridge.rollbacks.byPeer(shard, own[n].Channel)
					}
				} else {
					spans[i].Span = &wire.Span{Problem: cmp.Or(problem, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "shard %d is changing its epoch", shard))}
				}
			}
		})
	}
	calls.Wait()
	return spans
}

func (b *Bridge) locateAt(ctx context.Context, shard uint32, queries []*wire.Query) (spans []*wire.Span, via wire.LinkID, problem *wire.Problem) {
	spans, problem = askSource(ctx, b, shard, func(ctx context.Context, seat string) ([]*wire.Span, *wire.Problem) {
		if via = 0; seat == b.name {
			// On the feed link, the answer would wait behind the first runs of channels just joined.
			return b.host.Locate(ctx, shard, queries)
		}
		if !b.netmap.Load().HasSeat(b.name, shard) {
			// If pages are to follow, their link is dialled while the ranges are found.
			b.hub.Lock()
			b.trunkTo(seat, wire.Role_ROLE_PAGES)
			b.hub.Unlock()
		}
		frame, problem := b.call(ctx, shard, trunkName{seat, wire.Role_ROLE_FEED}, func(id uint64, over wire.LinkID) wire.Message {
			via = over
			return &wire.Locate{Id: id, Shard: shard, Queries: queries}
		})
		return frame.GetSpans().GetSpans(), problem
	})
	return spans, via, problem
}

func (h homes) Fetch(view history.View, after, through uint64) (chain.Run, *wire.Problem) {
	b := h.bridge
	run, problem := b.fetchPage(view.Channel, view.Epoch, after, through)
	if problem != nil || view.Via == 0 {
		return run, problem
	}
	b.hub.LockBehind()
	defer b.hub.Unlock()
	if b.trunks.byLink[view.Via] == nil {
		return chain.Run{}, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has lost the seat that located the read", b.name)
	}
	return run, nil
}

func (b *Bridge) fetchPage(channel string, epoch uint32, after, through uint64) (chain.Run, *wire.Problem) {
	m := b.netmap.Load()
	shard := m.Home(channel)
	// Saved records never change while a seat runs, so this bridge's own seat will do if it has them.
	if m.HasSeat(b.name, shard) {
		if run, problem := b.host.Page(channel, epoch, after, through); problem == nil {
			return run, nil
		}
	}
	frame, problem := askSource(b.hub.Context(), b, shard, func(ctx context.Context, seat string) (*wire.Frame, *wire.Problem) {
		return b.call(ctx, shard, trunkName{seat, wire.Role_ROLE_PAGES}, func(id uint64, _ wire.LinkID) wire.Message {
			return &wire.Fetch{Id: id, Channel: channel, Epoch: epoch, After: after, Through: through}
		})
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
