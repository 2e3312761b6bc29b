package serving

import (
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge/fleet"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// revocationTime is how soon a revocation is promised to stop its user.
	revocationTime = 2 * time.Second
	// A gateway shows the bridges a backend's lead again after reshowTime, which is far less than they remember it.
	reshowTime = 10 * time.Second
)

func (srv *Server) isGateway() bool { return srv.config.Gateway != nil }

// Enrols reports whether a key is a gateways' credential that has not been revoked.
func (srv *Server) Enrols(key identity.Key) bool {
	return srv.Maps.Current().Credential(key) != nil && srv.Maps.Heard().Credential(key) != nil
}

// HasBans reports whether the server may admit peers. It takes no lock.
func (srv *Server) HasBans() bool { return srv.Bans.InStep() && srv.inTouch() }

// OutOfTouchFor returns the time in which a gateway may have missed a revocation. It takes no lock.
func (srv *Server) OutOfTouchFor() time.Duration {
	return srv.Hub.Now() - time.Duration(srv.confirmedAt.Load())
}

// inTouch is always true of a bridge. A revocation waits for bridges, but for no gateway.
func (srv *Server) inTouch() bool { return !srv.isGateway() || srv.OutOfTouchFor() < revocationTime }

// namePartners tells a peer that a gateway is about to refuse where else to go.
func (srv *Server) namePartners(l *link.Link, hello *wire.Hello) {
	if srv.isGateway() && hello.Role == wire.Role_ROLE_PRIMARY {
		l.Queue(hub.Get(srv.Hub, hub.Behind, func(time.Duration) *wire.Partners { return srv.Roster.Partners() }))
	}
}

// tellHolders needs the lock.
func (srv *Server) tellHolders(gateway wire.LinkID) {
	if holders := srv.Maps.Current().Holders(); len(holders.Shards) > 0 {
		srv.Hub.Send(gateway, holders)
	}
}

// tellGatewaysHolders needs the lock.
func (srv *Server) tellGatewaysHolders() {
	for id, key := range srv.askers {
		if srv.Enrols(key) {
			srv.tellHolders(id)
		}
	}
}

// earlyGrants is the furthest lead of a grant that a gateway has lately shown the bridges.
type earlyGrants struct {
	mu      sync.Mutex
	lead    time.Duration
	shownAt time.Time
}

func (e *earlyGrants) isNews(lead time.Duration) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if lead <= e.lead && time.Since(e.shownAt) < reshowTime {
		return false
	}
	e.lead, e.shownAt = lead, time.Now()
	return true
}

// showIfEarly passes on a grant that shows a backend's clock to be ahead. A revocation must reach that far, and bridges
// take no gateway's word for it. It comes without the lock.
func (srv *Server) showIfEarly(token string, grant *access.Grant, holder identity.Key, now JudgingTime) {
	lead := grant.IssuedAt.Sub(now.Time)
	if !srv.isGateway() || lead <= 0 {
		return
	}
	if mayBeVoid := slices.ContainsFunc(srv.Roster.Bans.Of(grant.Subject), (*wire.Ban).GetAnyClock); !mayBeVoid && !srv.early.isNews(lead) {
		return
	}
	srv.Hub.Do(hub.Behind, func(time.Duration) {
		for _, bridge := range fleet.Registrars(srv.Maps.Current()) {
			srv.Trunks.Tell(bridge, &wire.EarlyGrant{Grant: token, Holder: holder[:]})
		}
	})
}

// TakeEarlyGrant does with a grant from a gateway all that showing it here would do to the revocations.
func (srv *Server) TakeEarlyGrant(early *wire.EarlyGrant) {
	holder, isKey := identity.FromBytes(early.Holder)
	at, known := srv.NetworkTime()
	if !isKey || !known {
		return
	}
	if grant, err := access.ParseGrant(early.Grant, srv.Maps.Heard(), holder, at.Time); err == nil {
		srv.Hub.Do(hub.Behind, func(now time.Duration) {
			srv.Roster.Clocks.Note(grant.IssuedAt.UnixMilli(), srv.Feeds.NetworkMs(now))
			srv.banEarlyGrants(now, grant.Subject, grant.IssuedAt.UnixMilli())
		})
	}
}
