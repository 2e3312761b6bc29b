package bridge

import (
	"cmp"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/bridge/fleet"
	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/home/intake"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// GatewayStatus is a gateway as its last card describes it.
type GatewayStatus struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Credential is the signer of its key.
	Credential uint32 `json:"credential"`
	// SilentMs is the card's age. Left is set if the gateway fell silent while it was not ready, as after a drain.
	SilentMs uint32 `json:"silent_ms"`
	Left     bool   `json:"left,omitempty"`
}

// gateways keeps the lists that gateways share. The bridge itself decides nothing by them.
type gateways struct {
	mu       sync.Mutex
	register fleet.Register
	ledger   fleet.Ledger
	// links has the *gatewayLink by which each name's card comes.
	links sync.Map
}

// cards keeps one, if it is given, and returns all.
func (g *gateways) cards(now time.Duration, card *wire.Gateway) []*wire.Gateway {
	g.mu.Lock()
	defer g.mu.Unlock()
	if card != nil {
		g.register.Take(now, card)
	}
	return g.register.Cards(now)
}

func (g *gateways) status(now time.Duration) (all []GatewayStatus) {
	for _, card := range g.cards(now, nil) {
		all = append(all, GatewayStatus{
			Name: card.Name, Address: card.Address, Credential: card.Credential, SilentMs: card.AgeMs, Left: card.Closed && fleet.Silent(card),
		})
	}
	return all
}

func (g *gateways) total(now time.Duration, gateway string, report *wire.Usage, m *netmap.Map) []*wire.UserUsage {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.ledger.Take(now, gateway, report, serving.UserLimits(m))
}

// gatewayLink is a gateway's link to this bridge.
type gatewayLink struct {
	*asker
	maps      serving.MapAllowance
	questions questions
}

func (b *Bridge) serveGateway(l *link.Link, hello *wire.Hello, m *netmap.Map) {
	if chain.CheckName("name", hello.Gateway) != nil || m.Named(hello.Gateway) != nil {
		l.Refuse(wire.Problemf(wire.Code_CODE_INVALID, "a gateway needs a name that no bridge has"))
		return
	}
	g := &gatewayLink{asker: &asker{bridge: b, link: l, gateway: strings.Clone(hello.Gateway)}}
	g.serve(hello, g.receive)
	b.gateways.links.CompareAndDelete(g.gateway, g)
}

// receive takes only requests, so a gateway's word counts towards nothing that bridges decide. Any other frame is skipped.
func (g *gatewayLink) receive(id wire.LinkID, frame *wire.Frame) error {
	b := g.bridge
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Probe, *wire.Frame_Follow, *wire.Frame_Unfollow, *wire.Frame_Locate, *wire.Frame_Fetch, *wire.Frame_Tail, *wire.Frame_Pins, *wire.Frame_Presence:
		return g.asker.receive(id, frame)
	case *wire.Frame_Send:
		g.takeSend(id, kind.Send)
	case *wire.Frame_BanQuery:
		kind.BanQuery.Bans = nil
		return g.asker.receive(id, frame)
	case *wire.Frame_Ping:
		g.Send(feed.AnswerPing(kind.Ping, b.config.Clock()))
	case *wire.Frame_Map:
		return b.server.Maps.ReceiveStrangers(g.link, &g.maps, kind.Map)
	case *wire.Frame_EarlyGrant:
		b.server.TakeEarlyGrant(kind.EarlyGrant)
	case *wire.Frame_Present:
		g.questions.end(kind.Present.Id, kind.Present)
	case *wire.Frame_Card:
		b.gateways.links.Store(g.gateway, g)
		kind.Card.Name, kind.Card.Credential, kind.Card.AgeMs = g.gateway, g.link.Remote.Signer(), 0
		g.Send(&wire.Gateways{Cards: b.gateways.cards(b.server.Hub.Now(), kind.Card)})
	case *wire.Frame_Usage:
		if near := b.gateways.total(b.server.Hub.Now(), g.gateway, kind.Usage, b.server.Maps.Current()); len(near) > 0 {
			g.Send(&wire.Usage{Users: near})
		}
	}
	return nil
}

// takeSend repeats the gateway's own checks, since a send must never pass for a recovered post, or escape the revocations.
func (g *gatewayLink) takeSend(id wire.LinkID, send *wire.Send) {
	problem := cmp.Or(intake.CheckLevel(feature.Level, send.Content), intake.CheckSend(send.Content))
	if send.Warrant == nil {
		problem = wire.Problemf(wire.Code_CODE_INVALID, "a gateway's send needs a warrant")
	}
	if problem != nil {
		shard := g.bridge.server.Maps.Current().Home(send.Content.Channel)
		g.Send(&wire.Ack{Attempt: send.Attempt, Route: send.Route, Shard: shard, Problem: problem})
		return
	}
	g.take(id, send)
}
