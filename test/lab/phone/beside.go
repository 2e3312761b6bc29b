package phone

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/peer/listening"
	"github.com/shardline/shardline/internal/peer/outbox"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Beside its posts, a phone has signals and state.

// statePatience is how long the TypeScript client waits for one bridge's answer.
const statePatience = 3 * time.Second

var errNoBridge = errors.New("the phone has no bridge")

// Signal gives the primary a signal, and does not wait for its answer.
func (p *Phone) Signal(channel string, payload []byte, lifetime time.Duration) (err error) {
	p.step(func() {
		if !p.uplink.primary.isWelcomed() {
			err = errNoBridge
			return
		}
		stamp := p.uplink.networkMs(p.now) * 1000
		p.uplink.primary.send(&wire.Signal{Id: 1, Stamp: stamp, Channel: channel, Payload: payload, LifetimeMs: uint32(lifetime.Milliseconds())})
	})
	return err
}

// Listen yields a channel's signals until ctx ends.
func (p *Phone) Listen(ctx context.Context, channel string) iter.Seq[shardline.SignalEvent] {
	return func(yield func(shardline.SignalEvent) bool) {
		var listener *listening.Listener
		news := make(chan struct{}, 1)
		p.step(func() {
			listener = p.listenings.Open(false, func() {
				select {
				case news <- struct{}{}:
				default:
				}
			})
			_ = listener.Add(p.now, []string{channel}) // It fails only for thousands.
		})
		defer p.step(listener.Close)
		for ctx.Err() == nil {
			p.mu.Lock()
			e, ready := listener.Next(p.now)
			p.mu.Unlock()
			if !ready {
				select {
				case <-news:
				case <-ctx.Done():
				}
			} else if e.Kind == listening.Signal && !yield(shardline.SignalEvent{Kind: shardline.EventSignal, User: e.User, Payload: e.Payload}) {
				return
			}
		}
	}
}

// SetState gives one of the user's entries a value.
func (p *Phone) SetState(ctx context.Context, channel, name, value, key string) error {
	acks := make(chan *wire.Ack, 1)
	content := keyed.Write{Name: name, Value: []byte(value)}.Content(channel, key)
	p.step(func() { p.outbox.Add(p.now, &outbox.Send{Content: content, Done: func(ack *wire.Ack) { acks <- ack }}) })
	select {
	case ack := <-acks:
		if ack.Problem != nil {
			return ack.Problem
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// State asks the primary, once, for the first page of a channel's entries.
func (p *Phone) State(ctx context.Context, channel string) ([]*wire.StateEntry, error) {
	pages, id := make(chan *wire.StatePage, 1), uint64(0)
	p.step(func() {
		if primary := p.uplink.primary; primary != nil {
			p.reads.lastID++
			id, p.statePages[p.reads.lastID] = p.reads.lastID, pages
			primary.send(&wire.Read{Id: id, State: &wire.StateQuery{Channel: channel}})
		}
	})
	if id == 0 {
		return nil, errNoBridge
	}
	defer p.step(func() { delete(p.statePages, id) })
	select {
	case page := <-pages:
		return page.Entries, nil
	case <-time.After(statePatience):
		return nil, errors.New("the bridge gave no state")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *Phone) takeStatePage(page *wire.StatePage) {
	if pages, waits := p.statePages[page.Id]; waits {
		delete(p.statePages, page.Id)
		pages <- page
	}
}
