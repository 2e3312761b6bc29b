package gateway

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/bridge/fleet"
	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// announcePoll is how soon the bridges hear that the gateway has become ready.
	announcePoll = 100 * time.Millisecond
	redialWait   = 300 * time.Millisecond
	// A link to a gateway that has been silent for deadTime is dialled again, which finds a healed path sooner than TCP would.
	deadTime = 2 * time.Second
	// cutOffAfter is how long all bridges may be silent before the peers are asked to look around.
	cutOffAfter = 3 * fleet.CardEvery
)

// group finds the gateway's partners, and those whose partner it is, and carries the counts between them.
// It needs the hub's lock, except where a method takes that itself.
type group struct {
	gateway  *Gateway
	hub      *hub.Hub
	register fleet.Register
	partners fleet.Partners
	// fellows are the other members of all its groups, by name.
	fellows map[string]*fellow
	// told is the last card that it has sent, and turn counts them.
	told   *wire.Gateway
	toldAt time.Duration
	turn   int
}

type fellow struct {
	card *wire.Gateway
	// link carries this gateway's counts, and inbound the fellow's.
	link                      wire.LinkID
	inbound                   *link.Link
	metAt, dialledAt, heardAt time.Duration
}

func newGroup(g *Gateway) *group {
	return &group{gateway: g, hub: g.server.Hub, fellows: map[string]*fellow{}}
}

func (gr *group) ownCard() *wire.Gateway {
	card := proto.CloneOf(gr.gateway.card)
	card.Partners, card.Closed = slices.Clone(gr.partners[:]), len(gr.gateway.whyNotReady()) > 0
	return card
}

// keepAnnouncing takes the lock. Bridges answer cards even without a quorum, so their silence shows a cut.
func (gr *group) keepAnnouncing() {
	server := gr.gateway.server
	for ticks := time.Tick(announcePoll); ; {
		gr.hub.Do(hub.Live, func(now time.Duration) {
			gr.announce()
			server.Roster.SetCutOff(server.OutOfTouchFor() > cutOffAfter && !server.Trunks.HeardSince(now-cutOffAfter))
		})
		select {
		case <-ticks:
		case <-gr.hub.Context().Done():
			return
		}
	}
}

// announce sends the card if it is due or has changed. It also goes to each other bridge in turn, so that the gateway
// keeps links over which it hears where shard 0 has gone.
func (gr *group) announce() {
	server, card, now := gr.gateway.server, gr.ownCard(), gr.hub.Now()
	if now-gr.toldAt < fleet.CardEvery-announcePoll && proto.Equal(card, gr.told) {
		return
	}
	gr.told, gr.toldAt, gr.turn = card, now, gr.turn+1
	m := server.Maps.Current()
	bridges := append(slices.Clone(fleet.Registrars(m)), m.Bridges[(int(card.Id>>2)+gr.turn)%len(m.Bridges)].Name)
	for _, bridge := range slices.Compact(slices.Sorted(slices.Values(bridges))) {
		server.Trunks.Ask(bridge, card)
	}
}

// HearCards takes the lock. Groups change only here, so they stay as they are while no bridge answers.
func (gr *group) HearCards(cards []*wire.Gateway) {
	gr.hub.Queue(hub.Live, func(now time.Duration) {
		for _, card := range cards {
			if card.Credential == gr.gateway.card.Credential {
				gr.register.Take(now, card)
			}
		}
		gr.register.Take(now, gr.ownCard())
		gr.regroup(gr.heardOf(now))
		gr.announce()
	})
}

// heardOf returns the cards. One whose gateway reports here is as young as that report, whatever the bridges have heard.
func (gr *group) heardOf(now time.Duration) []*wire.Gateway {
	cards := gr.register.Cards(now)
	for _, card := range cards {
		if f := gr.fellows[card.Name]; f != nil && f.heardAt != 0 {
			card.AgeMs = min(card.AgeMs, uint32((now - f.heardAt).Milliseconds()))
		}
	}
	return cards
}

func (gr *group) regroup(cards []*wire.Gateway) {
	self, byID := gr.gateway.card, map[uint32]*wire.Gateway{}
	for _, card := range cards {
		byID[card.Id] = card
	}
	before := gr.partners
	gr.partners = fleet.Choose(self.Id, cards)
	groups := []roster.Group{{self, byID[gr.partners[0]], byID[gr.partners[1]]}}
	if gr.partners != before {
		gr.gateway.config.Logger.Info("changed its partners", "partners", namesOf(groups[0][1:]))
	}
	for _, owner := range cards {
		if theirs := fleet.PartnersOf(owner); owner.Id != self.Id && slices.Contains(theirs[:], self.Id) {
			groups = append(groups, roster.Group{owner, byID[theirs[0]], byID[theirs[1]]})
		}
	}
	gr.keepFellows(groups)
	gr.gateway.server.Roster.SetGroups(groups)
}

func namesOf(cards []*wire.Gateway) (names []string) {
	for _, card := range cards {
		if card != nil {
			names = append(names, card.Name)
		}
	}
	return names
}

func (gr *group) keepFellows(groups []roster.Group) {
	former := gr.fellows
	gr.fellows = map[string]*fellow{}
	for _, members := range groups {
		for _, card := range members {
			if card == nil || gr.fellows[card.Name] != nil {
				continue
			}
			if gr.fellows[card.Name] = former[card.Name]; former[card.Name] == nil {
				gr.fellows[card.Name] = &fellow{card: card, metAt: gr.hub.Now()}
			}
			delete(former, card.Name)
		}
	}
	for _, f := range former {
		gr.hub.Close(f.link, nil)
	}
}

// unheard returns those of some fellows that have long been silent.
func (gr *group) unheard(now time.Duration, names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		f := gr.fellows[name]
		return now-max(f.metAt, f.heardAt) < fleet.Silence+fleet.CardEvery
	})
}

// Tell sends a fellow a frame, if it can.
func (gr *group) Tell(name string, message wire.Message) {
	f, now := gr.fellows[name], gr.hub.Now()
	if f == nil {
		return
	}
	if !gr.hub.Has(f.link) && now-f.dialledAt >= redialWait || now-max(f.heardAt, f.dialledAt) > deadTime {
		gr.hub.Close(f.link, nil)
		f.link, f.dialledAt = gr.dial(f.card.Address), now
	}
	gr.hub.Send(f.link, message)
}

func (gr *group) dial(address string) wire.LinkID {
	g := gr.gateway
	id := gr.hub.Dial(func(ctx context.Context) (*link.Link, error) {
		return g.server.Endpoint.Dial(ctx, address, identity.Of(g.config.Key))
	}, func(wire.LinkID, *wire.Frame) error { return nil })
	gr.hub.Send(id, &wire.Hello{Version: wire.BridgeVersion, Network: g.config.Map.Network[:], Role: wire.Role_ROLE_GROUP, Gateway: g.card.Name})
	return id
}

// servePartner takes another gateway's counts until its link ends. It takes the lock.
func (gr *group) servePartner(l *link.Link, name string) {
	name, seats := strings.Clone(name), gr.gateway.server.Roster
	// One that has lost its power leaves its link open.
	silence := time.AfterFunc(2*deadTime, l.Close)
	defer silence.Stop()
	defer context.AfterFunc(gr.hub.Context(), l.Close)()
	_ = l.Serve(func(frame *wire.Frame) error {
		silence.Reset(2 * deadTime)
		gr.hub.Do(hub.Live, func(now time.Duration) {
			if f := gr.fellows[name]; f != nil && frame.GetCensus() != nil {
				f.heardAt, f.inbound = now, l
				seats.Census(now, name, frame.GetCensus())
			}
		})
		return nil
	})
	gr.hub.Do(hub.Live, func(time.Duration) {
		if f := gr.fellows[name]; f != nil && f.inbound == l {
			seats.BridgeDown(name)
		}
	})
}
