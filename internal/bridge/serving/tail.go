package serving

import (
	"cmp"
	"context"
	"time"

	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// startTail passes a peer's request on to a seat of the shard, and its answer back.
func (s *session) startTail(id wire.LinkID, request *wire.Tail) {
	problem := s.checkTail(id)
	if problem == nil && int(request.Shard) >= len(s.server.Maps.Current().Shards) {
		problem = wire.Problemf(wire.Code_CODE_INVALID, "there is no shard %d", request.Shard)
	}
	if err := keyed.CheckTail(request); problem == nil && err != nil {
		problem = wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	if problem == nil {
		s.server.Hub.Do(hub.Intake, func(now time.Duration) { problem = s.server.Feeds.Stalled(now, request.Shard) })
	}
	if problem = cmp.Or(problem, s.checkRoomToAsk()); problem != nil {
		s.reply(&wire.ReadEnd{Id: request.Id, Problem: problem})
		return
	}
	s.tailing.Add(1)
	go func() {
		defer s.tailing.Add(-1)
		frame, problem := askSource(s.ctx, s.server, request.Shard, func(ctx context.Context, seat string) (*wire.Frame, *wire.Problem) {
			return s.server.call(ctx, request.Shard, seat, wire.Role_ROLE_PAGES, func(call uint64) wire.Message {
				return &wire.Tail{Id: call, Shard: request.Shard, After: request.After, Bytes: s.tails.fit(request.Bytes), State: request.State, Listing: request.Listing}
			})
		})
		if problem == nil {
			problem = s.server.checkDate(request.Shard, chain.Stamp(frame.GetTailed().GetCommitted()).UnixMilli())
		}
		if problem == nil {
			// The right may have ended meanwhile.
			problem = s.checkTail(id)
		}
		answer := frame.GetTailed()
		if problem == nil && answer != nil {
			if request.Room > 0 && len(answer.Messages) > int(request.Room) {
				answer = &wire.Tailed{Next: request.After, More: true, Left: 1, Committed: answer.Committed, WithState: answer.WithState}
			}
			answer.Id = request.Id
			problem = s.sendTailed(answer)
		}
		if problem != nil || answer == nil {
			s.reply(&wire.ReadEnd{Id: request.Id, Problem: problem})
		}
	}()
}

func (s *session) checkRoomToAsk() *wire.Problem {
	if s.tailing.Load() >= maxRunning {
		return wire.Problemf(wire.Code_CODE_OVERLOADED, "the link has too many requests at once").WithRetry(StartingWait)
	}
	return nil
}

func (s *session) checkTail(id wire.LinkID) *wire.Problem {
	return s.checkRight(id, "tail", (*access.Rights).CheckTail)
}

// checkRight is for a right of no one channel.
func (s *session) checkRight(id wire.LinkID, action string, check func(*access.Rights, int64) *wire.Problem) *wire.Problem {
	if s.plainlyMay(check) {
		return nil
	}
	return hub.Get(s.server.Hub, hub.Intake, func(now time.Duration) *wire.Problem {
		rights, attached := s.server.Roster.Rights(now, id)
		if !attached {
			return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the link is closing")
		}
		problem := check(&rights, s.server.Feeds.NetworkMs(now))
		s.server.Roster.Note(id, action, "", problem)
		return problem
	})
}
