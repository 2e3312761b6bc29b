package node

import (
	"context"
	"iter"
	"slices"

	"github.com/shardline/shardline"
)

// Device is a native peer or a phone, from when it goes online until Close.
type Device struct{ *shardline.Peer }

// subscribe starts each channel at its cursor, or now if that is nil, and returns where they began.
func (d Device) subscribe(ctx context.Context, from map[string]*shardline.Cursor) (*shardline.Subscription, map[string]shardline.Cursor, error) {
	positions := map[string]shardline.Position{}
	for channel, cursor := range from {
		positions[channel] = shardline.Now()
		if cursor != nil {
			positions[channel] = shardline.At(*cursor)
		}
	}
	begun, err := d.Subscribe(ctx, positions)
	if err != nil {
		return nil, nil, err
	}
	return begun, begun.Cursors(), nil
}

func (d Device) watch(ctx context.Context, channels []string) iter.Seq2[shardline.WatchEvent, error] {
	watch, err := d.Watch(channels, shardline.WatchOptions{})
	if err != nil {
		return func(yield func(shardline.WatchEvent, error) bool) { yield(shardline.WatchEvent{}, err) }
	}
	return watch.Events(ctx)
}

func (d Device) send(channel, key string, payload []byte, behind *shardline.Pending) *shardline.Pending {
	return d.SendAsync(channel, payload, shardline.WithKey(key), shardline.Behind(behind))
}

// history shows see the answer's messages in ascending order.
func (d Device) history(ctx context.Context, query shardline.Query, see func(*shardline.Message)) (shardline.End, error) {
	history := d.History(ctx, query)
	var newestFirst []shardline.Message
	for message, err := range history.Messages() {
		switch {
		case err != nil:
			return shardline.End{}, err
		case query.Descending:
			newestFirst = append(newestFirst, message)
		default:
			see(&message)
		}
	}
	for _, message := range slices.Backward(newestFirst) {
		see(&message)
	}
	return history.End(), nil
}
