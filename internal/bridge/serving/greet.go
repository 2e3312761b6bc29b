package serving

import (
	"context"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// WebHandler takes browsers' WebSocket links.
func (srv *Server) WebHandler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		self := identity.Of(srv.config.Key)
		challenge := &wire.Challenge{Bridge: self[:], SendersPort: srv.sendersPort(), Confirms: true, Gateway: srv.config.Gateway.Public()}
		if now, known := srv.NetworkTime(); known && srv.HasBans() {
			challenge.TimeMs = now.UnixMilli()
		}
		var proved *tokenProof
		l, err := link.AcceptWebSocket(srv.Hub.Context(), w, r, challenge, func(device identity.Key, proof *wire.Proof) bool {
			proved = srv.acceptProof(proof, device, link.ProofStatement(challenge))
			return proved != nil
		})
		if err == nil {
			defer context.AfterFunc(srv.Hub.Context(), l.Close)()
			srv.greetWith(l, proved)
		}
	})
}

// greet reads a link's Hello, and serves it if it is a peer's.
func (srv *Server) greet(l *link.Link) { srv.greetWith(l, nil) }

// greetWith takes the token that has stood in for a WebSocket's signature, if one has.
func (srv *Server) greetWith(l *link.Link, proved *tokenProof) {
	l.Restrict(srv.strangers)
	l.Suspect()
	hello := l.ReadHello(srv.notary.Network)
	if hello == nil {
		return
	}
	m := srv.Maps.Current()
	isBridge := m.WithKey(l.Remote) != nil && srv.Maps.Heard().WithKey(l.Remote) != nil
	isPeer := hello.Role == wire.Role_ROLE_PRIMARY || hello.Role == wire.Role_ROLE_STANDBY
	isServer := isBridge || srv.Enrols(l.Remote)
	if proved != nil && (isServer || !isPeer) {
		// Any bridge can make a token for any key, so one must never stand for a bridge or an operator.
		l.Refuse(wire.Problemf(wire.Code_CODE_INVALID, "only a peer may show a token"))
		return
	}
	if isServer {
		l.Trust()
	}
	if isServer && (srv.isGateway() || l.Remote != identity.Of(srv.config.Key)) {
		l.ScheduleAsTrunk(srv.Scheduler)
	}
	switch {
	case !srv.isGateway() && !isPeer:
		srv.local.Seats.Greet(l, hello, m, isBridge)
		return
	case !isPeer:
		srv.local.Fleet.GreetOther(l, hello, m)
		return
	case srv.isGateway() && !l.WebSocket:
		l.Refuse(wire.Problemf(wire.Code_CODE_INVALID, "%s is a gateway, and serves peers only over WebSockets", srv.name))
		return
	case srv.isGateway():
		hello.Shard, hello.DrawnBy = roster.OwnGroup, ""
	}
	ShowMap(l, hello, m)
	l.Schedule(srv.Scheduler)
	srv.servePeer(l, hello, m, proved)
}

// ShowMap sends what the sender of a Hello may lack of a map.
func ShowMap(l *link.Link, hello *wire.Hello, m *netmap.Map) {
	if !m.Is(hello.MapVersion, hello.MapDigest) {
		l.Send(wire.SignedMap(m.NewsAfter(hello.MapVersion)))
	}
}

// AddAsker gives another bridge or a gateway the facts, holders and bans that it lacks, and from then on each new fact and ban.
// The caller then passes the link to the hub's Serve.
func (srv *Server) AddAsker(l *link.Link, hello *wire.Hello, holders *wire.Vitals) wire.LinkID {
	return hub.Get(srv.Hub, hub.Live, func(time.Duration) wire.LinkID {
		id := srv.Hub.Add(l)
		srv.askers[id] = l.Remote
		// The map may have changed since the greeting. It goes whole, since news could miss a fact that must come before all else.
		if m := srv.Maps.Current(); !srv.Maps.Heard().Serves(l.Remote) {
			l.Close()
		} else if !m.Is(hello.MapVersion, hello.MapDigest) {
			srv.Hub.Send(id, wire.SignedMap(m.Signed))
		}
		if srv.Enrols(l.Remote) {
			srv.tellHolders(id)
		} else if len(holders.GetHealed()) > 0 {
			srv.Hub.Send(id, holders)
		}
		for _, news := range BanNews(srv.Roster.Bans.Lacking(hello.Bans.GetBuckets())) {
			srv.Hub.Send(id, news)
		}
		return id
	})
}
