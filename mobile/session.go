package mobile

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/shardline/shardline"
)

// retryTime is the wait before a stream that could not begin tries again.
const retryTime = time.Second

// session is one run of the peer. To rest, or to leave a network behind, the client closes it. So no timer or socket
// of the peer can be left over, and a return takes the same path as a start. See journal/mobile.md.
type session struct {
	peer   *shardline.Peer
	outbox *shardline.Outbox
	ctx    context.Context
	end    context.CancelFunc
	// unsettled has the posts whose outcomes are awaited. The client's mu guards it.
	unsettled map[*shardline.Post]bool
}

// openSession needs mu.
func (c *Client) openSession() (_ *session, err error) {
	s, options, ready := &session{unsettled: map[*shardline.Post]bool{}}, c.options, make(chan struct{})
	s.ctx, s.end = context.WithCancel(c.lifetime)
	grant := c.grants.forSession()
	options.Logger = slog.New(warnings{&c.statuses})
	options.Grant = func(ctx context.Context, identity string) (string, error) {
		// No post can be saved before the client awaits its outcome.
		<-ready
		return grant(ctx, identity)
	}
	defer close(ready)
	if s.peer, err = shardline.Open(s.ctx, options); err != nil {
		s.end()
		return nil, err
	}
	if s.outbox, err = s.peer.OpenOutbox(c.user); err != nil {
		s.close()
		return nil, err
	}
	for _, post := range s.outbox.Posts() {
		if post.Err() == nil {
			c.await(s, post)
		}
	}
	go c.statuses.follow(s)
	return s, nil
}

func (s *session) close() {
	s.end()
	_ = s.peer.Close() // It only unlocks the folder.
}

func (s *session) isSending() bool { return s != nil && len(s.unsettled) > 0 }

// stream is what a subscription, a watch, a follower and a listener have in common: it runs whenever the client is in the foreground.
type stream struct {
	ctx  context.Context
	stop context.CancelFunc
}

// startStream calls run for each session in the foreground, until it is stopped. A failure that no retry can mend goes to ended.
func (c *Client) startStream(s *stream, run func(context.Context, *shardline.Peer) error, ended func(*Failure)) error {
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
func (c *Client) runShown(ctx context.Context, run func(context.Context, *shardline.Peer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mu.Lock()
	s, shown, changed := c.session, c.shown, c.changed
	c.mu.Unlock()
	if s == nil || shown == nil {
		select {
		case <-changed:
		case <-ctx.Done():
		}
		return nil
	}
	defer context.AfterFunc(shown, cancel)()
	defer context.AfterFunc(s.ctx, cancel)()
	err, wait := run(ctx, s.peer), retryTime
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

// handled marks what a handler has thrown, so that it never passes for a fault of the network.
func handled(err error) error {
	if err == nil {
		return nil
	}
	return &Failure{Code: CodeHandler, Detail: err.Error()}
}
