package phone

import (
	"context"
	"iter"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Subscription yields each message of its channels once and in order. It queues them without a bound, so its reader
// must keep up. The phone's lock guards it.
type Subscription struct {
	phone    *Phone
	channels int
	starts   map[string]shardline.Cursor
	queue    []queued
	failure  error
	wake     chan struct{}
}

// queued is a run of a channel, or else an event.
type queued struct {
	channel string
	run     chain.Run
	event   *shardline.Event
}

// Subscribe follows channels, each from its cursor, or from now if that is nil. It returns once a read has found
// every place.
func (p *Phone) Subscribe(ctx context.Context, from map[string]*shardline.Cursor) (*Subscription, error) {
	s := &Subscription{phone: p, channels: len(from), starts: map[string]shardline.Cursor{}, wake: make(chan struct{}, 1)}
	p.step(func() {
		for channel, cursor := range from {
			f := &follower{channel: channel, subscription: s}
			if stored := p.subscriptions.places[channel]; cursor != nil && stored.cursor != nil && stored.cursor.Seq == cursor.Seq {
				f.place = stored
			} else if cursor != nil {
				f.cursor = &wire.Cursor{Seq: cursor.Seq, Epoch: cursor.Epoch, TimeMs: cursor.TimeMs}
			}
			p.subscriptions.followers = append(p.subscriptions.followers, f)
		}
	})
	if err := s.await(ctx, func() bool { return len(s.starts) == s.channels }); err != nil {
		p.step(func() { p.subscriptions.remove(func(f *follower) bool { return f.subscription == s }) })
		return nil, err
	}
	return s, nil
}

// await returns once ready, which runs under the lock, is true.
func (s *Subscription) await(ctx context.Context, ready func() bool) error {
	for {
		s.phone.mu.Lock()
		done, failure := ready(), s.failure
		s.phone.mu.Unlock()
		if done || failure != nil {
			return failure
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Starts returns where each channel began.
func (s *Subscription) Starts() map[string]shardline.Cursor { return s.starts }

// Remove leaves channels.
func (s *Subscription) Remove(channels ...string) {
	s.phone.step(func() {
		s.phone.subscriptions.remove(func(f *follower) bool { return f.subscription == s && slices.Contains(channels, f.channel) })
	})
}

// Events yields messages, resets and expiries until ctx ends or a channel fails, which it yields as an error.
func (s *Subscription) Events(ctx context.Context) iter.Seq2[shardline.Event, error] {
	return func(yield func(shardline.Event, error) bool) {
		for {
			if err := s.await(ctx, func() bool { return len(s.queue) > 0 }); err != nil {
				yield(shardline.Event{}, err)
				return
			}
			for _, next := range s.take() {
				if next.event != nil && !yield(*next.event, nil) {
					return
				}
				for message := range messagesOf(next.channel, next.run) {
					if !yield(shardline.Event{Kind: shardline.EventMessage, Channel: next.channel, Message: message}, nil) {
						return
					}
				}
			}
		}
	}
}

func (s *Subscription) take() []queued {
	s.phone.mu.Lock()
	defer s.phone.mu.Unlock()
	taken := s.queue
	s.queue = nil
	return taken
}

func messagesOf(channel string, run chain.Run) iter.Seq[shardline.Message] {
	return func(yield func(shardline.Message) bool) {
		for seq := run.After() + 1; seq <= run.Through(); seq++ {
			record := run.Record(seq)
			id := record.ID()
			if !yield(shardline.Message{ID: id, Channel: channel, Seq: seq, Time: id.Time(), Sender: record.Sender(),
				User: string(record.User()), Key: string(record.Key()), Payload: record.Payload()}) {
				return
			}
		}
	}
}

func (s *Subscription) placed(f *follower) {
	if _, known := s.starts[f.channel]; !known {
		s.starts[f.channel] = f.publicCursor()
		s.signal()
	}
}

func (s *Subscription) deliver(channel string, run chain.Run) {
	s.queue = append(s.queue, queued{channel: channel, run: run})
	s.signal()
}

func (s *Subscription) announce(event shardline.Event) {
	s.queue = append(s.queue, queued{event: &event})
	s.signal()
}

func (s *Subscription) fail(err error) {
	s.failure = err
	s.signal()
}

func (s *Subscription) signal() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}
