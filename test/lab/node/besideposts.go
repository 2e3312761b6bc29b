package node

import (
	"context"
	"iter"

	"github.com/shardline/shardline"
)

// besidePosts is a device's state and signals.
type besidePosts interface {
	setState(ctx context.Context, channel, name, value string) error
	// state returns a channel's values by name.
	state(ctx context.Context, channel string) (map[string]string, error)
	signal(ctx context.Context, channel string, payload []byte) error
	// listen yields a channel's signals until ctx ends.
	listen(ctx context.Context, channel string) iter.Seq[shardline.SignalEvent]
}

func (n Native) setState(ctx context.Context, channel, name, value string) error {
	return n.SetState(ctx, channel, shardline.StateKey{Name: name}, []byte(value), shardline.WithKey(value))
}

func (n Native) state(ctx context.Context, channel string) (map[string]string, error) {
	state, err := n.State(ctx, shardline.StateQuery{Channel: channel})
	values := map[string]string{}
	for _, e := range state.Entries {
		values[e.Name] = string(e.Value)
	}
	return values, err
}

func (n Native) signal(ctx context.Context, channel string, payload []byte) error {
	return n.Signal(ctx, channel, payload, typingLifetime)
}

func (n Native) listen(ctx context.Context, channel string) iter.Seq[shardline.SignalEvent] {
	return func(yield func(shardline.SignalEvent) bool) {
		listener, err := n.Listen(channel)
		if err != nil {
			return // The peer has been closed.
		}
		defer listener.Close()
		for event, err := range listener.Events(ctx) {
			if err == nil && event.Kind == shardline.EventSignal && !yield(event) {
				return
			}
		}
	}
}

func (p onlinePhone) setState(ctx context.Context, channel, name, value string) error {
	return p.SetState(ctx, channel, name, value, value)
}

func (p onlinePhone) state(ctx context.Context, channel string) (map[string]string, error) {
	entries, err := p.State(ctx, channel)
	values := map[string]string{}
	for _, e := range entries {
		values[e.Name] = string(e.Value)
	}
	return values, err
}

func (p onlinePhone) signal(_ context.Context, channel string, payload []byte) error {
	return p.Signal(channel, payload, typingLifetime)
}

func (p onlinePhone) listen(ctx context.Context, channel string) iter.Seq[shardline.SignalEvent] {
	return p.Listen(ctx, channel)
}
