package serving

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/wire"
)

// stay is the time for which one seat feeds this bridge with a home.
type stay struct {
	seat string
	over context.Context
	end  context.CancelFunc
}

// ReviewStay ends a home's stay if its feed has moved. It needs the lock.
func (srv *Server) ReviewStay(shard uint32) {
	if s := srv.stays[shard]; s != nil && s.seat != srv.Feeds.Source(shard) {
		s.end()
		delete(srv.stays, shard)
	}
}

func (srv *Server) stayAt(shard uint32) *stay {
	return hub.Get(srv.Hub, hub.Live, func(time.Duration) *stay {
		if srv.ReviewStay(shard); srv.stays[shard] == nil {
			s := &stay{seat: srv.Feeds.Source(shard)}
			s.over, s.end = context.WithCancel(context.Background())
			srv.stays[shard] = s
		}
		return srv.stays[shard]
	})
}

// askSource asks the seat that feeds this bridge with a home. If the feed moves first, it asks the
// new seat instead, so a failed seat holds a read up no longer than it does the feed.
func askSource[T any](ctx context.Context, srv *Server, shard uint32, ask func(ctx context.Context, seat string) (T, *wire.Problem)) (T, *wire.Problem) {
	ctx, cancel := context.WithTimeout(ctx, feed.CallTime)
	defer cancel()
	for {
		s := srv.stayAt(shard)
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
func (srv *Server) call(ctx context.Context, shard uint32, bridge string, role wire.Role, request func(id uint64) wire.Message) (*wire.Frame, *wire.Problem) {
	answer := make(chan *wire.Frame, 1)
	var id uint64
	srv.Hub.Do(hub.Behind, func(now time.Duration) {
		srv.calls.last++
		id = srv.calls.last
		if t := srv.Trunks.To(bridge, role); t == nil {
			close(answer)
		} else {
			srv.calls.open[id] = call{t, answer}
			t.Asked(now)
			srv.Hub.Send(t.Link, request(id))
		}
	})
	select {
	case frame := <-answer:
		if frame != nil {
			return frame, frame.GetReadEnd().GetProblem()
		}
	case <-ctx.Done():
		srv.Hub.Do(hub.Behind, func(time.Duration) { delete(srv.calls.open, id) })
	}
	return nil, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has no answer from shard %d", srv.name, shard)
}
