package bridge

import (
	"encoding/json"
	"time"

	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// greet serves a link that is no peer's, in the role that it names.
func (b *Bridge) greet(l *link.Link, hello *wire.Hello, m *netmap.Map, isBridge bool) {
	switch role := hello.Role; {
	case role == wire.Role_ROLE_GROUP && isBridge:
		b.serveFellow(l, hello, m)
	case role == wire.Role_ROLE_STATUS && isBridge:
		b.tellStatus(l)
	case (role == wire.Role_ROLE_FEED || role == wire.Role_ROLE_PAGES) && isBridge:
		b.serveAsker(l, hello)
	case (role == wire.Role_ROLE_FEED || role == wire.Role_ROLE_PAGES) && b.server.Enrols(l.Remote):
		b.serveGateway(l, hello, m)
	case role == wire.Role_ROLE_BACKUP:
		b.serveBackup(l, hello, m)
	default:
		// A server that only a newer map names is a guest too. It passes that map on, and dials again.
		b.serveGuest(l, hello, m)
	}
}

// serveFellow keeps another bridge from the seats until this one has been shown its map, which comes ahead of its bans.
// Even a map with a lower version can have a fact that this bridge lacks.
func (b *Bridge) serveFellow(l *link.Link, hello *wire.Hello, m *netmap.Map) {
	if !m.Is(hello.MapVersion, hello.MapDigest) {
		if fetched := b.server.Bans.Fetch(m.WithKey(l.Remote).Name); !fetched {
			l.Close()
			return
		}
	}
	b.host.Accept(l, hello)
}

func (b *Bridge) serveGuest(l *link.Link, hello *wire.Hello, m *netmap.Map) {
	guest := b.server.WelcomeGuest(l, hello, m)
	rights, mandated := guest.Rights, guest.Mandated
	hangUp := time.AfterFunc(serving.GuestTime, l.Close)
	defer hangUp.Stop()
	defer b.maps.reserver.CompareAndSwap(l, nil)
	defer b.orders.endWith(l)
	_ = l.Serve(func(frame *wire.Frame) error {
		switch kind := frame.Kind.(type) {
		case *wire.Frame_Map:
			return guest.TakeMap(kind.Map)
		case *wire.Frame_Revoke:
			l.Send(b.revoker.revoke(kind.Revoke))
		case *wire.Frame_Inspect:
			if problem := guest.CheckOperator(); problem != nil {
				return problem
			}
			report, err := json.Marshal(b.inspect(l, mandated, kind.Inspect))
			l.Send(wire.Report(report))
			return err
		case *wire.Frame_Erase:
			return b.erase(l, mandated, rights, kind.Erase)
		case *wire.Frame_Import:
			if !mandated {
				return wire.Problemf(wire.Code_CODE_DENIED, "an import needs the network's key")
			}
			hangUp.Stop()
			l.Send(b.host.Import(b.server.Hub.Context(), kind.Import))
			hangUp.Reset(serving.GuestTime)
		case *wire.Frame_Recover:
			if !mandated {
				return wire.Problemf(wire.Code_CODE_DENIED, "recovering stranded posts needs the network's key")
			}
			hangUp.Stop()
			recovery{b}.serve(l, kind.Recover)
			hangUp.Reset(serving.GuestTime)
		}
		return nil
	})
}
