package bridge

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// guestTime bounds a link that needs no grant.
const guestTime = 30 * time.Second

// WebHandler takes browsers' WebSocket links.
func (b *Bridge) WebHandler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if l, err := link.AcceptWebSocket(b.hub.Context(), w, r, identity.Of(b.config.Key), b.sendersPort()); err == nil {
			defer context.AfterFunc(b.hub.Context(), l.Close)()
			b.greet(l)
		}
	})
}

// greet reads a link's Hello, and serves it in the role that it names.
func (b *Bridge) greet(l *link.Link) {
	l.Restrict(b.strangers)
	l.Suspect()
	hello := l.ReadHello(b.notary.Network)
	if hello == nil {
		return
	}
	m := b.netmap.Load()
	isBridge := m.WithKey(l.Remote) != nil && b.heard.Load().WithKey(l.Remote) != nil
	if isBridge {
		l.Trust()
	}
	if isBridge && l.Remote != identity.Of(b.config.Key) {
		l.ScheduleAsTrunk(b.scheduler)
	}
	switch {
	case hello.Role == wire.Role_ROLE_GROUP && isBridge:
		b.serveFellow(l, hello, m)
		return
	case hello.Role == wire.Role_ROLE_STATUS && isBridge:
		b.tellStatus(l)
		return
	case hello.Role == wire.Role_ROLE_BACKUP:
		b.serveBackup(l, hello, m)
		return
	}
	if hello.Role == wire.Role_ROLE_GUEST && slices.ContainsFunc(m.Shards, netmap.Shard.Healed) {
		// A guest hangs up once it has the map.
		l.Send(m.Holders())
	}
	isAsker := hello.Role == wire.Role_ROLE_FEED || hello.Role == wire.Role_ROLE_PAGES
	if !m.Is(hello.MapVersion, hello.MapDigest) && (!isAsker || !isBridge) {
		l.Send(wire.SignedMap(m.NewsAfter(hello.MapVersion)))
	}
	switch role := hello.Role; {
	case role == wire.Role_ROLE_PRIMARY || role == wire.Role_ROLE_STANDBY:
		l.Schedule(b.scheduler)
		b.servePeer(l, hello, m)
	case isBridge && isAsker:
		b.serveAsker(l, hello)
	default:
		// That includes a bridge that only a newer map names. It passes the map on, and dials again.
		b.serveGuest(l, hello)
	}
}

// serveFellow keeps another bridge from the seats until this one has been shown its map, which comes ahead of its bans.
// Even a map with a lower version can have a fact that this bridge lacks.
func (b *Bridge) serveFellow(l *link.Link, hello *wire.Hello, m *netmap.Map) {
	if !m.Is(hello.MapVersion, hello.MapDigest) {
		if fetched := b.fetchBans(m.WithKey(l.Remote).Name); !fetched {
			l.Close()
			return
		}
	}
	b.host.Accept(l, hello)
}

// guestClock falls back on the bridge's own, since an operator must be able to look at a bridge that reaches no quorum.
func (b *Bridge) guestClock() time.Time {
	if now, known := b.networkTime(); known {
		return now
	}
	return time.Now()
}

// inForce returns what is left of a guest's rights at this moment.
func (b *Bridge) inForce(rights access.Rights) access.Rights {
	b.hub.DoBehind(func(now time.Duration) { rights, _ = b.rightsInForce(now, rights) })
	return rights
}

// checkOperator trusts the bridge's own clock only for a guest that has the issuer's key, and so gains nothing by an expired grant.
func (b *Bridge) checkOperator(rights access.Rights, issuerPresent bool) *wire.Problem {
	_, knowsTime := b.networkTime()
	switch {
	case b.inForce(rights).OperateUntil() <= b.guestClock().UnixMilli():
		return wire.Problemf(wire.Code_CODE_DENIED, "inspecting a bridge needs an operator's grant")
	case !knowsTime && !issuerPresent:
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has not reached a quorum yet, so it cannot tell whether the grant has ended", b.name).WithRetry(startingWait)
	}
	return nil
}

func (b *Bridge) serveGuest(l *link.Link, hello *wire.Hello) {
	now := b.guestClock()
	rights, _ := b.rightsOf(l.Remote, hello.Grants, now, new(strangeGrants))
	mandated := access.Mandated(hello.Grants, b.notary.Network, l.Remote)
	present := rights.OperateUntil() > 0 && access.IssuerPresent(hello.Grants, b.heard.Load().Issuers, l.Remote)
	if mandated || b.checkOperator(rights, present) == nil {
		l.Trust()
	}
	l.Send(&wire.Welcome{TimeMs: now.UnixMilli(), User: rights.User})
	// The Hello may be large, so it is not kept.
	onlyGuest, maps := hello.Role == wire.Role_ROLE_GUEST, new(mapAllowance)
	hangUp := time.AfterFunc(guestTime, l.Close)
	defer hangUp.Stop()
	defer b.reserver.CompareAndSwap(l, nil)
	defer b.orders.endWith(l)
	_ = l.Serve(func(frame *wire.Frame) error {
		switch kind := frame.Kind.(type) {
		case *wire.Frame_Map:
			if mandated {
				return b.receiveMap(l, kind.Map)
			}
			if err := b.receiveStrangersMap(l, maps, kind.Map); err != nil || onlyGuest {
				return err
			}
			return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "dial again")
		case *wire.Frame_Revoke:
			l.Send(b.revoke(kind.Revoke))
		case *wire.Frame_Inspect:
			if problem := b.checkOperator(rights, present); !mandated && problem != nil {
				return problem
			}
			report, err := json.Marshal(b.inspect(l, mandated, kind.Inspect))
			l.Send(wire.Report(report))
			return err
		case *wire.Frame_Erase:
			return b.erase(l, mandated, rights, kind.Erase)
		case *wire.Frame_Recover:
			if !mandated {
				return wire.Problemf(wire.Code_CODE_DENIED, "recovering stranded posts needs the network's key")
			}
			hangUp.Stop()
			recovery{b}.serve(l, kind.Recover)
			hangUp.Reset(guestTime)
		}
		return nil
	})
}
