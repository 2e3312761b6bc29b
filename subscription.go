package shardline

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/peer/reading"
)

// Subscription yields each message of its channels once and in order, from history or live as
// need be. It holds only a cursor for each, so a reader that stops costs nothing and loses nothing.
type Subscription struct{ driver }

// Subscribe starts a subscription, as [Subscription.Add] on an empty one. ctx bounds only that.
func (p *Peer) Subscribe(ctx context.Context, from map[string]Position) (*Subscription, error) {
	s := new(Subscription)
	s.start(context.WithoutCancel(ctx), p)
	if err := s.Add(ctx, from); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Add joins channels. Once it returns, no message acknowledged later is missed. It fails, and joins
// none, only if none can be placed. Otherwise each that could not gets [EventDenied] or [EventStalled].
func (s *Subscription) Add(ctx context.Context, from map[string]Position) error {
	channels, positions := slices.Sorted(maps.Keys(from)), map[string]reading.Position{}
	if err := checkChannels(channels); err != nil {
		return err
	}
	for channel, position := range from {
		positions[channel] = position.at
	}
	adding, err := s.join(channels, positions)
	if err != nil {
		return err
	}
	return s.place(ctx, adding)
}

// Remove leaves channels. It skips those that the subscription does not have.
func (s *Subscription) Remove(channels ...string) {
	s.withLive(func(live reading.Live) {
		for _, channel := range channels {
			s.core.Remove(live, channel)
		}
	})
}

// Close leaves every channel, and ends a loop over Events with [ErrClosed]. Positions and Cursors still have the places.
func (s *Subscription) Close() {
	s.cancel()
	s.withLive(s.core.Close)
	s.peer.node.Locked(func(live *peer.Live) { live.UnwatchState(watcher{&s.driver}) })
}

// Events yields the subscription's events until ctx ends or it is closed, which it yields as an
// error. Only one loop may run at a time; a later one goes on where the last stopped.
func (s *Subscription) Events(ctx context.Context) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		defer context.AfterFunc(ctx, s.signal)()
		for {
			event, err := s.next(ctx)
			if !yield(event, err) || err != nil {
				return
			}
		}
	}
}

// Buffered reports whether another event is sure to come at once, so that a loop over Events can
// put off a flush. Only that loop may call it.
func (s *Subscription) Buffered() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.core.Buffered()
}

// Positions returns each channel's place, just after the last event that was yielded, also for the channels that
// are stalled or have been denied. None moves with time, so a subscription from them goes on exactly, on any peer.
func (s *Subscription) Positions() map[string]Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	positions := map[string]Position{}
	for channel, at := range s.core.Positions() {
		positions[channel] = Position{at}
	}
	return positions
}

// Cursors returns each channel's place, just after the last event that was yielded. A stalled
// channel has one only if it was given one; see [Subscription.Positions].
func (s *Subscription) Cursors() map[string]Cursor {
	s.mu.Lock()
	defer s.mu.Unlock()
	cursors := map[string]Cursor{}
	for channel, cursor := range s.core.Cursors() {
		cursors[channel] = Cursor(cursor)
	}
	return cursors
}

// Ends returns what [Position.WithEnds] takes for a channel. It is empty unless the channel's shard has been forced,
// and the reader has nothing that the shard has lost.
func (s *Subscription) Ends(channel string) (ends string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.core.Ends(channel)
}

// Starts returns the earliest time that stands for "now" in a channel that Add could not place, as in
// [Position.AsOf]. [Subscription.Positions] has each channel's own.
func (s *Subscription) Starts() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.core.Starts
}
