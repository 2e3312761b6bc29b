package serving

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// GuestTime bounds a link that needs no grant.
const GuestTime = 30 * time.Second

// Guest is a link that has come for the map, or is an operator's.
type Guest struct {
	Rights access.Rights
	// Mandated is whether the network's key vouches for it.
	Mandated bool

	server *Server
	link   *link.Link
	// issuerPresent is whether it has the issuer's key, and onlyGuest whether it has asked for no other role.
	issuerPresent, onlyGuest bool
	maps                     MapAllowance
}

// WelcomeGuest shows a link the map, and checks its grants. The Hello may be large, so it is not kept.
func (srv *Server) WelcomeGuest(l *link.Link, hello *wire.Hello, m *netmap.Map) *Guest {
	g := &Guest{server: srv, link: l, onlyGuest: hello.Role == wire.Role_ROLE_GUEST}
	if g.onlyGuest && slices.ContainsFunc(m.Shards, netmap.Shard.Healed) {
		// A guest hangs up once it has the map.
		l.Send(m.Holders())
	}
	ShowMap(l, hello, m)
	now := srv.GuestClock()
	g.Rights, g.Mandated = srv.GuestRights(l.Remote, hello.Grants, now), access.Mandated(hello.Grants, m.Network, l.Remote)
	g.issuerPresent = g.Rights.OperateUntil() > 0 && access.IssuerPresent(hello.Grants, srv.Maps.Heard().Issuers, l.Remote)
	if g.CheckOperator() == nil {
		l.Trust()
	}
	l.Send(&wire.Welcome{TimeMs: now.UnixMilli(), User: g.Rights.User})
	return g
}

// TakeMap merges the guest's facts. One that has asked for another role may have it now, and is told to dial again.
func (g *Guest) TakeMap(text string) error {
	if g.Mandated {
		return g.server.Maps.Receive(g.link, text)
	}
	if err := g.server.Maps.ReceiveStrangers(g.link, &g.maps, text); err != nil || g.onlyGuest {
		return err
	}
	return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "dial again")
}

// CheckOperator says why the guest may not inspect the server. It trusts the server's own clock only for a guest that has
// the issuer's key, and so gains nothing by an expired grant.
func (g *Guest) CheckOperator() *wire.Problem {
	if g.Mandated {
		return nil
	}
	srv := g.server
	_, knowsTime := srv.NetworkTime()
	switch untilMs, now := srv.InForce(g.Rights).OperateUntil(), srv.GuestClock(); {
	case untilMs <= now.Earliest.UnixMilli():
		return wire.Problemf(wire.Code_CODE_DENIED, "inspecting a bridge needs an operator's grant")
	case untilMs <= now.UnixMilli() && !g.issuerPresent:
		return roster.TimeInDispute(srv.name)
	case !knowsTime && !g.issuerPresent:
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has not reached a quorum yet, so it cannot tell whether the grant has ended", srv.name).WithRetry(StartingWait)
	}
	return nil
}
