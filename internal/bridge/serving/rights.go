package serving

import (
	"time"

	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// rightsInForce returns rights less what is void, and what to tell their holder of that. It needs the lock.
func (srv *Server) rightsInForce(now time.Duration, rights access.Rights) (access.Rights, []*wire.Rejected) {
	srv.banEarlyGrants(now, rights.User, rights.DatesMs()...)
	return srv.Roster.InForce(rights)
}

func (srv *Server) banEarlyGrants(now time.Duration, user string, datesMs ...int64) {
	if srv.Feeds.KnowsTime() {
		srv.Bans.add(now, srv.Roster.Bans.ForEarlyGrants(user, datesMs, srv.Feeds.NetworkMs(now)))
	}
}

// InForce returns what is left of a guest's rights at this moment.
func (srv *Server) InForce(rights access.Rights) access.Rights {
	srv.Hub.Do(hub.Behind, func(now time.Duration) { rights, _ = srv.rightsInForce(now, rights) })
	return rights
}

// GuestRights checks the grants of a link that is no peer's.
func (srv *Server) GuestRights(holder identity.Key, tokens []string, now JudgingTime) access.Rights {
	rights, _ := srv.rightsOf(holder, tokens, now, new(strangeGrants), nil)
	return rights
}

// plainlyMay judges by the published rights and time, without the lock. Only its yes is final: a denial is made under
// the lock, where it is noted, and stays behind the rejection that explains it.
func (s *session) plainlyMay(check func(rights *access.Rights, networkMs int64) *wire.Problem) bool {
	// A ban is in the rights before the time that has brought it back is published, so the time is read first.
	networkMs := s.server.clock.Load().NetworkMs(s.server.Hub.Now())
	rights := s.rights.Load()
	return rights != nil && check(rights, networkMs) == nil
}
