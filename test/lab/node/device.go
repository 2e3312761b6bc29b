package node

import (
	"context"
	"iter"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/lab/phone"
)

// device is a native peer or a phone, from when it goes online until Close.
type device interface {
	Historian
	besidePosts
	// subscribe starts each channel at its cursor, or now if that is nil, and returns where they began.
	subscribe(ctx context.Context, from map[string]*shardline.Cursor) (subscription, map[string]shardline.Cursor, error)
	// watch yields the channels' heads until ctx ends.
	watch(ctx context.Context, channels []string) iter.Seq2[shardline.WatchEvent, error]
	// send takes the device's own earlier send as behind, or nil.
	send(channel, key string, payload []byte, behind pending) pending
	Status() shardline.Status
	Close() error
}

// Historian answers queries.
type Historian interface {
	// history shows see the answer's messages in ascending order.
	history(ctx context.Context, query shardline.Query, see func(*shardline.Message)) (shardline.End, error)
}

type subscription interface {
	Events(ctx context.Context) iter.Seq2[shardline.Event, error]
	Remove(channels ...string)
}

type pending interface {
	Wait(ctx context.Context) (shardline.Ack, error)
}

// Native is a peer of the public package.
type Native struct{ *shardline.Peer }

func (n Native) subscribe(ctx context.Context, from map[string]*shardline.Cursor) (subscription, map[string]shardline.Cursor, error) {
	positions := map[string]shardline.Position{}
	for channel, cursor := range from {
		positions[channel] = shardline.Now()
		if cursor != nil {
			positions[channel] = shardline.At(*cursor)
		}
	}
	begun, err := n.Subscribe(ctx, positions)
	if err != nil {
		return nil, nil, err
	}
	return begun, begun.Cursors(), nil
}

func (n Native) watch(ctx context.Context, channels []string) iter.Seq2[shardline.WatchEvent, error] {
	watch, err := n.Watch(channels, shardline.WatchOptions{})
	if err != nil {
		return func(yield func(shardline.WatchEvent, error) bool) { yield(shardline.WatchEvent{}, err) }
	}
	return watch.Events(ctx)
}

func (n Native) send(channel, key string, payload []byte, behind pending) pending {
	earlier, _ := behind.(*shardline.Pending)
	return n.SendAsync(channel, payload, shardline.WithKey(key), shardline.Behind(earlier))
}

func (n Native) history(ctx context.Context, query shardline.Query, see func(*shardline.Message)) (shardline.End, error) {
	history := n.History(ctx, query)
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

// onlinePhone is a phone between a Connect and a Disconnect.
type onlinePhone struct{ *phone.Phone }

func (p onlinePhone) subscribe(ctx context.Context, from map[string]*shardline.Cursor) (subscription, map[string]shardline.Cursor, error) {
	begun, err := p.Subscribe(ctx, from)
	if err != nil {
		return nil, nil, err
	}
	return begun, begun.Starts(), nil
}

func (p onlinePhone) watch(ctx context.Context, channels []string) iter.Seq2[shardline.WatchEvent, error] {
	return p.Watch(ctx, channels)
}

func (p onlinePhone) send(channel, key string, payload []byte, behind pending) pending {
	earlier, _ := behind.(*phone.Pending)
	return p.Send(channel, key, payload, earlier)
}

func (p onlinePhone) history(ctx context.Context, query shardline.Query, see func(*shardline.Message)) (shardline.End, error) {
	messages, end, err := p.History(ctx, query)
	for i := range messages {
		see(&messages[i])
	}
	return end, err
}

func (p onlinePhone) Close() error {
	p.Disconnect()
	return nil
}
