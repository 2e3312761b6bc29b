package mobile

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline"
)

// retryTime is the wait before a stream that could not begin tries again.
const retryTime = time.Second

// stream is what a subscription, a watch, a follower and a listener have in common: it runs whenever the client is in the foreground.
type stream struct {
	ctx  context.Context
	stop context.CancelFunc
}

// startStream calls run for each time in the foreground, until it is stopped. A failure that no retry can mend goes to ended.
func (c *Client) startStream(s *stream, run func(context.Context) error, ended func(*Failure)) error {
	if s.ctx, s.stop = context.WithCancel(c.lifetime); s.ctx.Err() != nil {
		return failure(shardline.ErrClosed)
	}
	go func() {
		defer s.stop()
		for s.ctx.Err() == nil {
			if err := c.runShown(s.ctx, run); err != nil {
				ended(FailureOf(err))
				return
			}
		}
	}()
	return nil
}

// runShown returns nil if it should be called again.
func (c *Client) runShown(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mu.Lock()
	shown, returned := c.shown, c.returned
	hidden := !c.isShown()
	c.mu.Unlock()
	if hidden {
		select {
		case <-returned:
		case <-ctx.Done():
		}
		return nil
	}
	defer context.AfterFunc(shown, cancel)()
	err, wait := run(ctx), retryTime
	if refused, ok := errors.AsType[*shardline.RefusedError](err); ok {
		wait = refused.RetryAfter
	} else if !isInterruption(err) {
		return err
	}
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return nil
}

func isInterruption(err error) bool {
	return errors.Is(err, shardline.ErrClosed) || errors.Is(err, context.Canceled) || errors.Is(err, shardline.ErrUnavailable)
}

// handled marks what a handler has thrown, so that it never passes for a fault of the network.
func handled(err error) error {
	if err == nil {
		return nil
	}
	return &Failure{Code: CodeHandler, Detail: err.Error()}
}
