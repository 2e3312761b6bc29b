package node

import (
	"context"
	"iter"

	"github.com/shardline/shardline"
)

func (d Device) setState(ctx context.Context, channel, name, value string) error {
	return d.SetState(ctx, channel, shardline.StateKey{Name: name}, []byte(value), shardline.WithKey(value))
}

func (d Device) state(ctx context.Context, channel string) (map[string]string, error) {
	state, err := d.State(ctx, shardline.StateQuery{Channel: channel})
	values := map[string]string{}
	for _, e := range state.Entries {
		values[e.Name] = string(e.Value)
	}
	return values, err
}

func (d Device) signal(ctx context.Context, channel string, payload []byte) error {
	return d.Signal(ctx, channel, payload, typingLifetime)
}

func (d Device) listen(ctx context.Context, channel string) iter.Seq[shardline.SignalEvent] {
	return func(yield func(shardline.SignalEvent) bool) {
		listener, err := d.Listen(channel)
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
