package serving

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

var errUnanswered = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the bridge has stopped waiting for the channel's home")

// homes is the history server's way to every channel's home.
type homes struct {
	server *Server
	pageSeals
}

func (h homes) Locate(_ context.Context, queries []*wire.Query) []history.Located {
	ctx := h.server.Hub.Context()
	// The peer waits for little more than one call, so a home that it has not asked for gets only what is left of that.
	brief, cancel := context.WithTimeout(ctx, feed.CallTime)
	defer cancel()
	spans := h.locate(ctx, queries)
	h.askAsOwn(ctx, queries, spans, h.lostIDs(brief, queries, spans))
	return spans
}

func (h homes) locate(ctx context.Context, queries []*wire.Query) []history.Located {
	srv, m := h.server, h.server.Maps.Current()
	byHome := map[uint32][]int{}
	for i, query := range queries {
		shard := m.Home(query.Channel)
		byHome[shard] = append(byHome[shard], i)
	}
	spans := slices.Repeat([]history.Located{{Span: &wire.Span{Problem: errUnanswered}}}, len(queries))
	answers := make(chan func(), len(byHome))
	srv.Hub.Do(hub.Behind, func(now time.Duration) {
		for shard, indices := range byHome {
			own := make([]*wire.Query, len(indices))
			for n, i := range indices {
				if own[n] = queries[i]; own[n].BeforeIsGuess {
					own[n] = proto.CloneOf(own[n])
					own[n].AskedMs = srv.Feeds.NetworkMs(now)
				}
			}
			if !m.HasSeat(srv.name, shard) {
				// If pages are to follow, their link is dialled while the ranges are found.
				srv.Trunks.To(srv.Feeds.Source(shard), wire.Role_ROLE_PAGES)
			}
			srv.Feeds.Locate(now, shard, own, func(answer feed.Answer) {
				answers <- func() {
					if answer.Problem == nil {
						answer.Problem = srv.checkDate(shard, dateOf(answer.Spans))
					}
					answer.Problem = srv.withElection(shard, answer.Problem)
					for n, i := range indices {
						spans[i] = srv.spanOf(m, shard, own[n], answer, n)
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
func (srv *Server) checkDate(shard uint32, dateMs int64) *wire.Problem {
	if srv.clock.Load().Expects(srv.Hub.Now(), dateMs) {
		return nil
	}
	return hub.Get(srv.Hub, hub.Behind, func(now time.Duration) *wire.Problem { return srv.Feeds.CheckDate(now, shard, dateMs) })
}

func dateOf(spans []*wire.Span) (dateMs int64) {
	for _, span := range spans {
		dateMs = max(dateMs, span.CompleteUntilMs)
	}
	return dateMs
}

// withElection returns a copy of a home's problem that tells the peer how long to hold up its other channels,
// and where a subscription from "now" must begin.
func (srv *Server) withElection(shard uint32, problem *wire.Problem) *wire.Problem {
	if problem == nil {
		return nil
	}
	problem = proto.CloneOf(problem)
	srv.Hub.Do(hub.Behind, func(now time.Duration) {
		problem.ElectingMs = uint32(srv.Feeds.Electing(now, shard).Milliseconds())
		problem.Committed = uint64(srv.Feeds.Committed(shard))
	})
	return problem
}

func (srv *Server) spanOf(m *netmap.Map, shard uint32, query *wire.Query, answer feed.Answer, n int) history.Located {
	if answer.Problem != nil {
		return history.Located{Span: &wire.Span{Problem: answer.Problem}}
	}
	span := answer.Spans[n]
	if span.Problem == nil && span.Epoch != m.Shards[shard].Epoch {
		return history.Located{Span: &wire.Span{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "shard %d is changing its epoch", shard)}}
	}
	if span.ResetTo != nil && span.Epoch == query.After.GetEpoch() {
		srv.local.Marks.NoteLostCursor(shard, query.Channel)
	}
	located := history.Located{Span: span, Via: answer.Via, Revision: span.Revision}
	span.Revision = 0
	return located
}

func (h homes) Recall(ranges ...history.Range) [][]chain.Run {
	runs := make([][]chain.Run, len(ranges))
	h.server.Hub.Do(hub.Behind, func(time.Duration) {
		for i, r := range ranges {
			runs[i] = h.server.Roster.Recall(r.Channel, r.Epoch, r.Head, r.After, r.Through)
		}
	})
	return runs
}

func (h homes) Fetch(view history.View, after, through uint64) (chain.Run, *wire.Problem) {
	srv := h.server
	if locator := srv.locator(view.Via); locator != "" {
		if run, problem := h.fetchPage(view, locator, after, through); problem != nil || srv.locator(view.Via) != "" {
			return run, problem
		}
	}
	return chain.Run{}, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has lost the seat that located the read", srv.name)
}

// locator names the bridge whose seat gave a span over a link, or is empty once that has ended.
func (srv *Server) locator(via wire.LinkID) string {
	if names := srv.trunkNames.Load(); names != nil {
		return (*names)[via]
	}
	return ""
}

// confirm has a seat show on a quorum's word that it has applied all that was acknowledged before the call.
func (h homes) confirm(ctx context.Context, seat, channel string) *wire.Problem {
	found := h.Locate(ctx, []*wire.Query{{Channel: channel}})[0]
	if found.Problem == nil && h.server.locator(found.Via) != seat {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has changed its seat", h.server.name)
	}
	return found.Problem
}

// fetchPage trusts only the locator at once. Any other seat may have a message and lack its deletion.
func (h homes) fetchPage(view history.View, locator string, after, through uint64) (chain.Run, *wire.Problem) {
	srv, channel, epoch := h.server, view.Channel, view.Epoch
	shard := srv.Maps.Current().Home(channel)
	if locator == srv.name {
		if run, problem := srv.local.Seats.Page(channel, epoch, after, through); problem == nil {
			return run, nil
		}
	}
	frame, problem := askSource(srv.Hub.Context(), srv, shard, func(ctx context.Context, seat string) (*wire.Frame, *wire.Problem) {
		if seat != locator {
			if problem := h.confirm(ctx, seat, channel); problem != nil {
				return nil, problem
			}
		}
		return srv.call(ctx, shard, seat, wire.Role_ROLE_PAGES, func(id uint64) wire.Message {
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
