package serving

import (
	"time"

	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/proto/wire"
)

// JudgingTime is the time that grants are judged by. While that is in dispute, the right one may be as early as Earliest.
type JudgingTime struct {
	time.Time
	Earliest time.Time
}

// publishClock follows each turn at the lock, so a look-up sees the time with the bans that it has brought back.
func (srv *Server) publishClock() {
	if clock := srv.Feeds.Clock(); clock != *srv.clock.Load() {
		srv.clock.Store(new(clock))
	}
	if srv.isGateway() {
		srv.confirmedAt.Store(int64(srv.Feeds.ConfirmedAt()))
	}
}

// NetworkTime is known once a home has told it. It takes no lock.
func (srv *Server) NetworkTime() (at JudgingTime, known bool) {
	clock, now := srv.clock.Load(), srv.Hub.Now()
	return JudgingTime{time.UnixMilli(clock.NetworkMs(now)), time.UnixMilli(clock.EarliestMs(now))}, clock.Known()
}

// Judge returns a check's denial only if it holds by both times.
func (srv *Server) Judge(at JudgingTime, check func(nowMs int64) *wire.Problem) *wire.Problem {
	denial := check(at.UnixMilli())
	if denial != nil && check(at.Earliest.UnixMilli()) == nil {
		return roster.TimeInDispute(srv.name)
	}
	return denial
}

// GuestClock falls back on the bridge's own, since an operator must be able to look at a bridge that reaches no quorum.
func (srv *Server) GuestClock() JudgingTime {
	if now, known := srv.NetworkTime(); known {
		return now
	}
	own := time.Now()
	return JudgingTime{Time: own, Earliest: own}
}
