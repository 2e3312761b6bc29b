package bridge

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

var errUnanswered = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the bridge has stopped waiting for the channel's home")

// homes is the history server's way to every channel's home.
type homes struct {
	bridge *Bridge
	access.Notary
}

func (h homes) Locate(_ context.Context, queries []*wire.Query) []history.Located {
	ctx := h.bridge.hub.Context()
	// The peer waits for little more than one call, so a home that it has not asked for gets only what is left of that.
	brief, cancel := context.WithTimeout(ctx, feed.CallTime)
	defer cancel()
	spans := h.locate(ctx, queries)
	h.askAsOwn(ctx, queries, spans, h.lostIDs(brief, queries, spans))
	return spans
}

func (h homes) locate(ctx context.Context, queries []*wire.Query) []history.Located {
	b, m := h.bridge, h.bridge.netmap.Load()
	byHome := map[uint32][]int{}
	for i, query := range queries {
		shard := m.Home(query.Channel)
		byHome[shard] = append(byHome[shard], i)
	}
	spans := slices.Repeat([]history.Located{{Span: &wire.Span{Problem: errUnanswered}}}, len(queries))
	answers := make(chan func(), len(byHome))
	b.hub.DoBehind(func(now time.Duration) {
		for shard, indices := range byHome {
			own := make([]*wire.Query, len(indices))
			for n, i := range indices {
				if own[n] = queries[i]; own[n].BeforeIsGuess {
					own[n] = proto.CloneOf(own[n])
					own[n].AskedMs = b.feeds.NetworkMs(now)
				}
			}
			if !m.HasSeat(b.name, shard) {
				// If pages are to follow, their link is dialled while the ranges are found.
				b.trunks.To(b.feeds.Source(shard), wire.Role_ROLE_PAGES)
			}
			b.feeds.Locate(now, shard, own, func(answer feed.Answer) {
				answers <- func() {
					if answer.Problem == nil {
						answer.Problem = b.checkDate(shard, dateOf(answer.Spans))
					}
					answer.Problem = b.withElection(shard, answer.Problem)
					for n, i := range indices {
						spans[i] = b.spanOf(m, shard, own[n], answer, n)
					}
				}
			})
		}
	})
	for range byHome {
		select {
		case take := <-answers:
			take()
		case <-ctx.Done():
			return spans
		}
	}
	return spans
}

// checkDate holds back a home's answer that is dated past the time by which this bridge would judge the reader's grant.
func (b *Bridge) checkDate(shard uint32, dateMs int64) (problem *wire.Problem) {
	b.hub.DoBehind(func(now time.Duration) { problem = b.feeds.CheckDate(now, shard, dateMs) })
	return problem
}

func dateOf(spans []*wire.Span) (dateMs int64) {
	for _, span := range spans {
		dateMs = max(dateMs, span.CompleteUntilMs)
	}
	return dateMs
}

// withElection returns a copy of a home's problem that tells the peer how long to hold up its other channels,
// and where a subscription from "now" must begin.
func (b *Bridge) withElection(shard uint32, problem *wire.Problem) *wire.Problem {
	if problem == nil {
		return nil
	}
	problem = proto.CloneOf(problem)
	b.hub.DoBehind(func(now time.Duration) {
		problem.ElectingMs = uint32(b.feeds.Electing(now, shard).Milliseconds())
		problem.Committed = uint64(b.feeds.Committed(shard))
	})
	return problem
}

func (b *Bridge) spanOf(m *netmap.Map, shard uint32, query *wire.Query, answer feed.Answer, n int) history.Located {
	if answer.Problem != nil {
		return history.Located{Span: &wire.Span{Problem: answer.Problem}}
	}
	span := answer.Spans[n]
	if span.Problem == nil && span.Epoch != m.Shards[shard].Epoch {
		return history.Located{Span: &wire.Span{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "shard %d is changing its epoch", shard)}}
	}
	if span.ResetTo != nil && span.Epoch == query.After.GetEpoch() {
		b.rollbacks.byPeer(shard, query.Channel)
	}
	located := history.Located{Span: span, Via: answer.Via, Revision: span.Revision}
	span.Revision = 0
	return located
}

func (h homes) Recall(view history.View, head chain.ID, after, through uint64) (runs []chain.Run) {
	h.bridge.hub.DoBehind(func(time.Duration) { runs = h.bridge.roster.Recall(view.Channel, view.Epoch, head, after, through) })
	return runs
}

func (h homes) Fetch(view history.View, after, through uint64) (chain.Run, *wire.Problem) {
	b := h.bridge
	if locator := b.locator(view.Via); locator != "" {
		if run, problem := h.fetchPage(view, locator, after, through); problem != nil || b.locator(view.Via) != "" {
			return run, problem
		}
	}
	return chain.Run{}, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has lost the seat that located the read", b.name)
}

// locator names the bridge whose seat gave a span over a link, or is empty once that has ended.
func (b *Bridge) locator(via wire.LinkID) (name string) {
	b.hub.DoBehind(func(time.Duration) {
		if t := b.trunks.Over(via); t != nil {
			name = t.To
		}
	})
	return name
}

// confirm has a seat show on a quorum's word that it has applied all that was acknowledged before the call.
func (h homes) confirm(ctx context.Context, seat, channel string) *wire.Problem {
	found := h.Locate(ctx, []*wire.Query{{Channel: channel}})[0]
	if found.Problem == nil && h.bridge.locator(found.Via) != seat {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has changed its seat", h.bridge.name)
	}
	return found.Problem
}

// fetchPage trusts only the locator at once. Any other seat may have a message and lack its deletion.
func (h homes) fetchPage(view history.View, locator string, after, through uint64) (chain.Run, *wire.Problem) {
	b, channel, epoch := h.bridge, view.Channel, view.Epoch
	shard := b.netmap.Load().Home(channel)
	if locator == b.name {
		if run, problem := b.host.Page(channel, epoch, after, through); problem == nil {
			return run, nil
		}
	}
	frame, problem := askSource(b.hub.Context(), b, shard, func(ctx context.Context, seat string) (*wire.Frame, *wire.Problem) {
		if seat != locator {
			if problem := h.confirm(ctx, seat, channel); problem != nil {
				return nil, problem
			}
		}
		return b.call(ctx, shard, seat, wire.Role_ROLE_PAGES, func(id uint64) wire.Message {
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
