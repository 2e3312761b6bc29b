package group

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/shardline/shardline/internal/home/store"
)

// A search by old traces takes turns as long as its rests, and so half a core.
const traceSearchTurn = time.Second

// searchBeforeEpoch is a survivor's search, which takes no rests. The epoch would withhold the history that it has yet
// to try, so only the operator's order leaves the rest until then.
func (s *seat) searchBeforeEpoch() error {
	for search := s.disk.TraceSearch(); ; {
		_, err := search.Run(s.ctx, traceSearchTurn)
		if order := s.host.config.Order; !search.UnderWay() || order != nil && order(s.shard).SkipsSearch {
			return s.ctx.Err()
		}
		s.do(func() { s.core.SearchesTraces() })
		if err != nil {
			return err
		} else if s.check.Load() == nil {
			return errors.New("this seat is no longer the survivor")
		}
	}
}

// keepSearchingTraces runs in every seat of a forced shard, since each withholds what it has not tried itself.
func (h *Host) keepSearchingTraces(ctx context.Context) {
	searches := map[*seat]*store.TraceSearch{}
	for rest(ctx, traceSearchTurn) {
		maps.DeleteFunc(searches, func(s *seat, _ *store.TraceSearch) bool { return s.ctx.Err() != nil })
		for _, s := range *h.seats.Load() {
			if status := s.status(); !status.Cleared || status.Epoch == 0 {
				continue
			}
			if searches[s] == nil {
				searches[s] = s.disk.TraceSearch()
			}
			if more, err := s.searchTraces(ctx, searches[s]); more {
				rest(ctx, traceSearchTurn)
			} else if err != nil && ctx.Err() == nil {
				s.logger.Debug("the search for posts whose retries were deleted has to wait", "error", err)
			}
		}
	}
}

func (s *seat) searchTraces(ctx context.Context, search *store.TraceSearch) (more bool, _ error) {
	if _, running := s.enter(); !running {
		return false, nil
	}
	defer s.users.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	return search.Run(ctx, traceSearchTurn)
}
