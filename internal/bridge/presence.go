package bridge

import (
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/bridge/fleet"
	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/proto/wire"
)

// gatewayTime leaves the bridge's own answer time to arrive.
const gatewayTime = wire.PresenceTime - 500*time.Millisecond

// presence answers another server's question about who is online here.
func (a *asker) presence(request *wire.Presence) {
	b, users := a.bridge, request.Users
	asks := []func() *wire.Present{func() *wire.Present { return b.server.Look(a.ctx, users) }}
	now := b.server.Hub.Now()
	var heardOf []uint32
	for _, card := range b.gateways.cards(now, nil) {
		if heardOf = append(heardOf, card.Id); request.AndGateways {
			asks = append(asks, func() *wire.Present { return b.gateways.ask(a.ctx, card, users) })
		}
	}
	answer := serving.Gather(len(users), asks)
	// A bridge that has just started may not have every gateway's card yet.
	answer.Partial = answer.Partial || request.AndGateways && now < fleet.Silence && len(b.server.Maps.Current().Credentials) > 0
	answer.Id, answer.Gateways = request.Id, heardOf
	a.link.Send(answer)
}

// ask returns nil if the gateway gives no answer. One that has drained and gone has no peers.
func (g *gateways) ask(ctx context.Context, card *wire.Gateway, users []string) *wire.Present {
	l, linked := g.links.Load(card.Name)
	switch {
	case linked && !fleet.Silent(card):
		return l.(*gatewayLink).ask(ctx, users)
	case card.Closed && !linked:
		return new(wire.Present)
	}
	return nil
}

// questions are those that await a gateway's answers.
type questions struct {
	mu   sync.Mutex
	last uint64
	open map[uint64]chan *wire.Present
}

func (q *questions) begin() (uint64, <-chan *wire.Present) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.last++; q.open == nil {
		q.open = map[uint64]chan *wire.Present{}
	}
	q.open[q.last] = make(chan *wire.Present, 1)
	return q.last, q.open[q.last]
}

func (q *questions) end(id uint64, answer *wire.Present) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if waiting := q.open[id]; waiting != nil {
		waiting <- answer
		delete(q.open, id)
	}
}

func (g *gatewayLink) ask(ctx context.Context, users []string) *wire.Present {
	id, answered := g.questions.begin()
	defer g.questions.end(id, nil)
	g.Send(&wire.Presence{Id: id, Users: users})
	select {
	case answer := <-answered:
		return answer
	case <-time.After(gatewayTime):
	case <-g.ctx.Done():
	case <-ctx.Done():
	}
	return nil
}
