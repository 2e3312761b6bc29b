package mobile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
)

// signalTime is how long a signal is worth waiting for.
const signalTime = 3 * time.Second

// signalLine keeps a signal that has waited for a bridge from replacing a later one. It has each channel's latest open call.
type signalLine struct{ latest sync.Map }

// Signal tells a channel's listeners something that is not worth saving, such as that the user is typing. An empty payload
// withdraws the last. A lifetime of 0 means 10 s. It waits up to 3 s for a bridge to take it.
func (c *Client) Signal(channel string, payload []byte, lifetimeMs int32) error {
	return c.call(func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, signalTime)
		defer cancel()
		c.signals.latest.Store(channel, ctx)
		defer c.signals.latest.CompareAndDelete(channel, ctx)
		if c.peer.Status().State == shardline.StateConnecting {
			_ = c.node.Connected(ctx) // Without a bridge, the signal fails by itself.
			if latest, _ := c.signals.latest.Load(channel); latest != ctx {
				return fmt.Errorf("%w: a later signal has replaced it while the client had no bridge", shardline.ErrUnavailable)
			}
		}
		err := c.peer.Signal(ctx, channel, payload, time.Duration(lifetimeMs)*time.Millisecond)
		if errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("%w: no bridge has taken the signal in time", shardline.ErrUnavailable)
		}
		return err
	})
}

// SignalEvent is one step of a listener. Its Kind is one of these:
//
//   - EventSignal: the User's Payload, to be shown for LifetimeMs in place of that user's last. A null one withdraws that.
//   - EventSignalCount: Count users have a signal.
//   - EventStalled: the channel has had no answer.
//   - EventEnded.
type SignalEvent struct {
	Kind       string
	Channel    string
	User       string
	Payload    []byte
	LifetimeMs int64
	Count      int32
	Failure    *Failure
}

// Text returns the payload as text.
func (e *SignalEvent) Text() string { return string(e.Payload) }

// SignalHandler takes a listener's events. If it throws, the listener ends.
type SignalHandler interface {
	OnSignal(event *SignalEvent) error
}

// Listener hears a channel's signals.
type Listener struct {
	stream  stream
	channel string
	handler SignalHandler
	// inner stays open in the background, where nobody reads it. So it knows which signals the handler has had.
	inner *shardline.Listener
}

// Close ends the listener.
func (l *Listener) Close() { l.stream.stop() }

// Listen starts a listener, without waiting. It begins with the signals that still last. After an absence it brings those that are new.
func (c *Client) Listen(channel string, handler SignalHandler) (*Listener, error) {
	if err := chain.CheckChannel(channel); err != nil {
		return nil, failure(invalidf("%v", err))
	} else if handler == nil {
		return nil, failure(invalidf("a listener needs a handler"))
	}
	l := &Listener{channel: channel, handler: handler}
	run := func(ctx context.Context) error { return l.run(ctx, c.peer) }
	if err := c.startStream(&l.stream, run, func(why *Failure) {
		_ = handler.OnSignal(&SignalEvent{Kind: EventEnded, Channel: channel, Failure: why})
	}); err != nil {
		return nil, err
	}
	return l, nil
}

func (l *Listener) run(ctx context.Context, peer *shardline.Peer) (err error) {
	if l.inner == nil {
		if l.inner, err = peer.Listen(l.channel); err != nil {
			return err
		}
		context.AfterFunc(l.stream.ctx, l.inner.Close)
	}
	for e, err := range l.inner.Events(ctx) {
		if e.Kind == shardline.EventDenied {
			err = e.Err
		} else if err = cmp.Or(err, l.stream.ctx.Err()); err == nil {
			err = handled(l.handler.OnSignal(&SignalEvent{
				Kind: string(e.Kind), Channel: l.channel, User: e.User, Payload: e.Payload, LifetimeMs: e.Lifetime.Milliseconds(),
				Count: int32(e.Count), Failure: FailureOf(e.Err),
			}))
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
