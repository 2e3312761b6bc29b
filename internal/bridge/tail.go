package bridge

import (
	"context"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// startTail passes a peer's request on to a seat of the shard, and its answer back.
func (s *session) startTail(id wire.LinkID, request *wire.Tail) {
	problem := s.checkTail(id)
	if problem == nil && int(request.Shard) >= len(s.netmap.Load().Shards) {
		problem = wire.Problemf(wire.Code_CODE_INVALID, "there is no shard %d", request.Shard)
	}
	if problem == nil {
		now := s.hub.LockBehind()
		problem = s.feeds.Stalled(now, request.Shard)
		s.hub.Unlock()
	}
	if problem == nil && s.tailing.Load() >= maxRunning {
		problem = wire.Problemf(wire.Code_CODE_OVERLOADED, "the link has too many requests at once").WithRetry(startingWait)
	}
	if problem != nil {
		s.reply(&wire.ReadEnd{Id: request.Id, Problem: problem})
		return
	}
	s.tailing.Add(1)
	go func() {
		defer s.tailing.Add(-1)
		frame, problem := askSource(s.ctx, s.Bridge, request.Shard, func(ctx context.Context, seat string) (*wire.Frame, *wire.Problem) {
			return s.call(ctx, request.Shard, seat, wire.Role_ROLE_PAGES, func(call uint64) wire.Message {
				return &wire.Tail{Id: call, Shard: request.Shard, After: request.After, Bytes: s.tails.fit(request.Bytes)}
			})
		})
		if problem == nil {
			problem = s.checkDate(request.Shard, chain.Stamp(frame.GetTailed().GetCommitted()).UnixMilli())
		}
		if problem == nil {
			// The right may have ended meanwhile.
			problem = s.checkTail(id)
		}
		answer := frame.GetTailed()
		if problem == nil && answer != nil {
			if request.Room > 0 && len(answer.Messages) > int(request.Room) {
				answer = &wire.Tailed{Next: request.After, More: true, Left: 1, Committed: answer.Committed}
			}
			answer.Id = request.Id
			problem = s.sendTailed(answer)
		}
		if problem != nil || answer == nil {
			s.reply(&wire.ReadEnd{Id: request.Id, Problem: problem})
		}
	}()
}

func (s *session) checkTail(id wire.LinkID) *wire.Problem {
	now := s.hub.LockBehind()
	defer s.hub.Unlock()
	rights, attached := s.roster.Rights(id)
	if !attached {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the link is closing")
	}
	problem := rights.CheckTail(s.feeds.NetworkMs(now))
	s.roster.Note(id, "tail", "", problem)
	return problem
}

func (a *asker) tail(request *wire.Tail) {
	ctx, cancel := context.WithTimeout(a.ctx, feed.CallTime)
	defer cancel()
	if answer, problem := a.host.Tail(ctx, request); problem != nil {
		a.link.Send(&wire.ReadEnd{Id: request.Id, Problem: problem})
	} else {
		answer.Id = request.Id
		a.link.Send(answer)
	}
}
