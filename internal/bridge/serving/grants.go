package serving

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// strangerBytes bounds the large frames that are arriving on all links that have shown no grant.
	strangerBytes = 16 << 20
	// peekBytes is a token that is cheap to decode, whoever has made it.
	peekBytes = 4 << 10
)

// strangeGrants are a link's grants that no issuer in a map has signed. The bridge may have missed
// the map that lists their issuer, and the peer shows each grant only once.
type strangeGrants struct {
	tokens []string
	bytes  int
	to     *netmap.Map
}

// parse also takes a grant that has ended only by the later of two times in dispute. No check lets that allow anything.
func (g *strangeGrants) parse(token string, m *netmap.Map, holder identity.Key, now JudgingTime, v *voucher) (*access.Grant, error) {
	grant, err := v.parseGrant(token, m, holder, now.Time)
	if err != nil && grant != nil && grant.ExpiresAt != nil && grant.ExpiresAt.After(now.Earliest) && !grant.ExpiresAt.After(now.Time) {
		grant, err = v.parseGrant(token, m, holder, grant.ExpiresAt.Add(-time.Millisecond))
	}
	if errors.Is(err, access.ErrUnknownIssuer) {
		if len(g.tokens) == 0 {
			g.to = m
		}
		g.tokens, g.bytes = append(g.tokens, strings.Clone(token)), g.bytes+len(token)
		for len(g.tokens) > access.MaxGrants || g.bytes > wire.MaxFrameBytes {
			g.bytes -= len(g.tokens[0])
			g.tokens = slices.Delete(g.tokens, 0, 1)
		}
	}
	return grant, err
}

// rightsOf checks a Hello's grants. One good grant is enough, and without one the rights name no user.
func (srv *Server) rightsOf(holder identity.Key, tokens []string, now JudgingTime, strange *strangeGrants, v *voucher) (rights access.Rights, rejected []*wire.Rejected) {
	for _, token := range tokens[max(len(tokens)-access.MaxGrants, 0):] {
		grant, err := strange.parse(token, srv.Maps.Heard(), holder, now, v)
		if err == nil {
			srv.showIfEarly(token, grant, holder, now)
			rights, err = rights.With(grant, now.Earliest.UnixMilli())
		}
		if err != nil {
			rejected = append(rejected, rejection(token, err))
			if grant == nil && len(token) <= peekBytes {
				// Its user is only a claim, as the reason says, but a backend with the wrong key is worth finding.
				grant, _ = access.Peek(token)
			}
			if grant != nil && chain.CheckName("user", grant.Subject) == nil {
				srv.noteShutOut(grant.Subject, holder, rejected[len(rejected)-1].Problem)
			}
		}
	}
	return rights, rejected
}

func (srv *Server) noteShutOut(user string, device identity.Key, problem *wire.Problem) {
	srv.incidents.note(roster.Incident{User: user, Device: device, Action: "connect", Code: problem.Code.Label(), Reason: problem.Detail})
}

func rejection(token string, err error) *wire.Rejected {
	return &wire.Rejected{Grant: access.Tag(token), Problem: wire.Problemf(wire.Code_CODE_DENIED, "%v", err)}
}

// shutOut is the answer to a Hello that has no good grant.
func (s *session) shutOut(hello *wire.Hello, rejected []*wire.Rejected) *wire.Problem {
	switch {
	case len(rejected) == 0:
		return wire.Problemf(wire.Code_CODE_DENIED, "the network is closed, and no grant was shown")
	case len(s.strange.tokens) > 0 && s.server.mayBeOld(s.strange.to, hello.MapVersion):
		// A denial would be final, though another bridge may know better.
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s does not know the grant's issuer, but its map may be old", s.server.name).WithRetry(StartingWait)
	}
	return rejected[len(rejected)-1].Problem
}

// putOut is the answer to a Hello of which grants have been withdrawn, or nil if it is let in with what is left. It needs the lock.
func (s *session) putOut(now time.Duration, hello *wire.Hello, shown, left access.Rights, withdrawn []*wire.Rejected) *wire.Problem {
	switch {
	case len(withdrawn) == 0:
		return nil
	case withdrawn[0].Revoked && s.server.Roster.CannotJudge(now, shown):
		return s.server.Roster.Unconfirmed()
	case left.Until() != 0:
		return nil
	case withdrawn[0].Revoked && hello.MapVersion > s.server.Maps.Heard().Version && shown.LosesToPending(s.server.Roster.Bans.Of(shown.User)):
		return s.server.Roster.Unconfirmed()
	}
	return withdrawn[0].Problem
}

// mayBeOld reports whether a peer has a newer map than m, or no home could have passed one on.
func (srv *Server) mayBeOld(m *netmap.Map, peersVersion uint64) bool {
	return hub.Get(srv.Hub, hub.Behind, func(now time.Duration) bool { return peersVersion > m.Version || srv.Roster.Stranded(now) })
}

// takeGrant leaves the link as it is if the grant is bad, since the earlier ones still hold.
func (s *session) takeGrant(id wire.LinkID, token string) {
	at, _ := s.server.NetworkTime()
	grant, err := s.strange.parse(token, s.server.Maps.Heard(), s.link.Remote, at, &s.voucher)
	if s.voucher.review(at.UnixMilli()); err == nil {
		s.server.showIfEarly(token, grant, s.link.Remote, at)
	}
	s.server.Hub.Do(hub.Behind, func(now time.Duration) {
		if err == nil {
			s.server.banEarlyGrants(now, grant.Subject, grant.IssuedAt.UnixMilli())
			err = s.server.Roster.Grant(now, id, grant)
		}
		if err != nil {
			s.server.Roster.Reject(id, rejection(token, err))
		}
	})
}

// reviewGrants tries the strange grants again if a new map has come.
func (s *session) reviewGrants(id wire.LinkID) {
	if tokens := s.strange.tokens; len(tokens) > 0 && s.strange.to != s.server.Maps.Heard() {
		s.strange = strangeGrants{}
		for _, token := range tokens {
			s.takeGrant(id, token)
		}
	}
}
