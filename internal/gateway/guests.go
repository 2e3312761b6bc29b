package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// mostRevocations are passed on at once, each within revokeTime.
	mostRevocations = 32
	revokeTime      = 5 * time.Second
)

// serveGuest gives a client the map, and an operator the status. It also takes a backend's revocation.
func (g *Gateway) serveGuest(l *link.Link, hello *wire.Hello, m *netmap.Map) {
	guest := g.server.WelcomeGuest(l, hello, m)
	defer time.AfterFunc(serving.GuestTime, l.Close).Stop()
	_ = l.Serve(func(frame *wire.Frame) error {
		switch kind := frame.Kind.(type) {
		case *wire.Frame_Map:
			return guest.TakeMap(kind.Map)
		case *wire.Frame_Revoke:
			l.Send(g.passOn(kind.Revoke))
		case *wire.Frame_Inspect:
			if problem := guest.CheckOperator(); problem != nil {
				return problem
			}
			status := g.status(kind.Inspect.Channel)
			if kind.Inspect.User != "" {
				status.User = g.server.UserStatus(kind.Inspect.User)
			}
			report, err := json.Marshal(status)
			l.Send(wire.Report(report))
			return err
		}
		return nil
	})
}

// passOn hands a revocation to any bridge, as a guest. The caller repeats it until the answers add up.
func (g *Gateway) passOn(request *wire.Revoke) *wire.Revoked {
	if problem := g.checkRevocation(request); problem != nil {
		return &wire.Revoked{Problem: problem}
	}
	select {
	case g.revoking <- struct{}{}:
		defer func() { <-g.revoking }()
	default:
		return &wire.Revoked{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s is passing on too many revocations", g.card.Name)}
	}
	m := g.server.Maps.Current()
	bridge := m.Bridges[rand.N(len(m.Bridges))]
	answer, err := g.askToRevoke(m, bridge, request)
	if err != nil {
		return &wire.Revoked{Problem: wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s has no answer from %s", g.card.Name, bridge.Name)}
	}
	return answer
}

// checkRevocation keeps strangers from reaching the bridges through a gateway.
func (g *Gateway) checkRevocation(request *wire.Revoke) *wire.Problem {
	now, knowsTime := g.server.NetworkTime()
	if !knowsTime || !g.server.HasBans() {
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s is out of touch with the bridges", g.card.Name)
	}
	return g.server.Judge(now, func(nowMs int64) *wire.Problem {
		if _, err := access.ParseRevocation(cmp.Or(request.Token, request.PrefixToken), g.server.Maps.Heard(), time.UnixMilli(nowMs)); err != nil {
			return wire.Problemf(wire.Code_CODE_DENIED, "%v", err)
		}
		return nil
	})
}

func (g *Gateway) askToRevoke(m *netmap.Map, bridge netmap.Bridge, request *wire.Revoke) (*wire.Revoked, error) {
	ctx, cancel := context.WithTimeout(g.server.Hub.Context(), revokeTime)
	defer cancel()
	l, err := g.server.Endpoint.Dial(ctx, bridge.Address, bridge.Key)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, l.Close)
	l.Queue(&wire.Hello{Version: wire.Version, Network: m.Network[:], Role: wire.Role_ROLE_GUEST, MapVersion: m.Version, MapDigest: m.Digest})
	l.Send(request)
	for {
		if frame, err := l.Read(); err != nil || frame.GetRevoked() != nil {
			return frame.GetRevoked(), err
		}
	}
}
