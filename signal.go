package shardline

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/peer/listening"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Limits of a signal.
const (
	MaxSignalBytes        = wire.MaxSignalBytes
	MaxSignalLifetime     = wire.MaxSignalLifetime
	DefaultSignalLifetime = 10 * time.Second
)

// The kinds of events that only a [Listener] yields.
const (
	EventSignal      EventKind = "signal"
	EventSignalCount EventKind = "signal_count"
)

// Signal tells a channel's listeners something that is not worth saving, such as that the user is typing. It replaces
// the user's last signal there, and an empty payload withdraws that. A lifetime of 0 means [DefaultSignalLifetime].
//
// It needs the right to post, and takes [As]. It returns once a bridge has the signal. It is never repeated, and
// after an [ErrUnavailable] it may or may not be heard.
func (p *Peer) Signal(ctx context.Context, channel string, payload []byte, lifetime time.Duration, options ...SendOption) error {
	post, err := newPending(channel, options).content(nil)
	switch lifetime = cmp.Or(lifetime, DefaultSignalLifetime); {
	case err != nil:
		return err
	case len(payload) > MaxSignalBytes:
		return signalTooLargeError{}
	case lifetime < time.Millisecond || lifetime > MaxSignalLifetime:
		return invalid(fmt.Errorf("a signal's lifetime is from 1ms to %v, not %v", MaxSignalLifetime, lifetime))
	}
	err = p.node.Signal(ctx, &wire.Signal{Channel: channel, User: post.ActsFor(), Payload: bytes.Clone(payload), LifetimeMs: uint32(lifetime.Milliseconds())})
	return signalError(err)
}

type signalTooLargeError struct{}

func (signalTooLargeError) Error() string { return "a signal's payload is over the limit of 256 bytes" }
func (signalTooLargeError) Unwrap() error { return ErrTooLarge }

func signalError(err error) error {
	if problem, ok := err.(*wire.Problem); ok && problem.Code == wire.Code_CODE_UNAVAILABLE { //nolint:errorlint // It is never wrapped.
		return fmt.Errorf("%w: %s", ErrUnavailable, problem.Detail)
	}
	return publicError(err)
}

// SignalEvent is one step of a listener. Its Kind is one of these:
//
//   - [EventSignal]: the User's Payload, to be shown for Lifetime in place of that user's last. An empty one withdraws that.
//   - [EventSignalCount]: Count users have a signal. Each channel gets one after its first signals, and after a stall.
//   - [EventStalled]: the Channel has had no answer, because of Err.
//   - [EventDenied]: the Channel has been removed, because no grant covers it. Err is a [*DeniedError].
type SignalEvent struct {
	Kind     EventKind
	Channel  string
	User     string
	Payload  []byte
	Lifetime time.Duration
	Count    int
	Err      error
}

// Listener hears the signals of some channels. A reader that is slow gets only each user's latest.
type Listener struct {
	peer *Peer
	wake chan struct{}
	// The peer's lock guards the rest.
	core   *listening.Listener
	closed bool
}

// Listen starts a listener, as [Listener.Add] on an empty one. It does not wait for the network.
func (p *Peer) Listen(channels ...string) (*Listener, error) {
	l := &Listener{peer: p, wake: make(chan struct{}, 1)}
	p.node.Locked(func(live *peer.Live) { l.core = live.Listenings().Open(false, l.rouse) })
	if err := l.Add(channels...); err != nil {
		return nil, err
	}
	return l, nil
}

// Add listens to more channels, and skips those that the listener has. Each begins with the signals that still last.
func (l *Listener) Add(channels ...string) (err error) {
	if err := checkChannels(channels); err != nil {
		return err
	}
	select {
	case <-l.peer.node.Done():
		return ErrClosed
	default:
	}
	l.peer.node.Locked(func(live *peer.Live) {
		live.NoteRequest()
		if l.closed {
			err = ErrClosed
		} else if err = l.core.Add(live.Now(), channels); err != nil {
			err = invalid(err)
		}
	})
	return err
}

// Remove skips the channels that the listener does not have.
func (l *Listener) Remove(channels ...string) {
	l.peer.node.Locked(func(*peer.Live) { l.core.Remove(channels) })
}

// Close removes every channel, and ends a loop over Events with [ErrClosed].
func (l *Listener) Close() {
	l.peer.node.Locked(func(*peer.Live) {
		l.closed = true
		l.core.Close()
	})
	l.rouse()
}

// Events yields the listener's events until ctx ends or it is closed, which it yields as an error.
// Only one loop may run at a time; a later one goes on where the last stopped.
func (l *Listener) Events(ctx context.Context) iter.Seq2[SignalEvent, error] {
	return func(yield func(SignalEvent, error) bool) {
		for {
			event, err := l.next(ctx)
			if !yield(event, err) || err != nil {
				return
			}
		}
	}
}

func (l *Listener) next(ctx context.Context) (SignalEvent, error) {
	for {
		var event listening.Event
		var ready, closed bool
		l.peer.node.Locked(func(live *peer.Live) {
			closed = l.closed
			event, ready = l.core.Next(live.Now())
		})
		if closed {
			return SignalEvent{}, ErrClosed
		} else if ready {
			return signalEventOf(event), nil
		}
		select {
		case <-l.wake:
		case <-ctx.Done():
			return SignalEvent{}, ctx.Err()
		case <-l.peer.node.Done():
			return SignalEvent{}, ErrClosed
		}
	}
}

func signalEventOf(e listening.Event) SignalEvent {
	event := SignalEvent{Channel: e.Channel, User: e.User, Payload: e.Payload, Lifetime: e.Left, Count: e.Count}
	switch e.Kind {
	case listening.Signal:
		event.Kind = EventSignal
	case listening.Counted:
		event.Kind = EventSignalCount
	case listening.Stalled:
		event.Kind, event.Err = EventStalled, signalError(e.Problem)
	case listening.Ended:
		event.Kind, event.Err = EventDenied, signalError(e.Problem)
	}
	return event
}

func (l *Listener) rouse() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}
