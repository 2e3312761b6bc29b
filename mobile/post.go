package mobile

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
)

// The states of a Post.
const (
	// PostWaiting is in the outbox, and is tried until it is saved.
	PostWaiting = "waiting"
	// PostSaved is on two bridges.
	PostSaved = "saved"
	// PostFailed has been turned down or cancelled.
	PostFailed = "failed"
)

// Post is a message that this device has sent, at one moment.
type Post struct {
	Channel string
	// Key is the send key, which the saved message also carries.
	Key string
	// Payload is null if it is empty.
	Payload []byte
	State   string
	// ID and Seq are set once it is saved, and Failure once it has failed.
	ID      string
	Seq     int64
	Failure *Failure
}

// Text returns the payload as text.
func (p *Post) Text() string { return string(p.Payload) }

func postOf(post *shardline.Post) *Post {
	p := &Post{Channel: post.Channel(), Key: post.Key(), Payload: post.Payload(), State: PostWaiting}
	select {
	case <-post.Done():
	default:
		return p
	}
	if ack, err := post.Wait(context.Background()); err == nil {
		p.State, p.ID, p.Seq = PostSaved, ack.ID.String(), int64(ack.Seq)
	} else if !errors.Is(err, shardline.ErrClosed) {
		p.State, p.Failure = PostFailed, FailureOf(err)
	}
	return p
}

// Posts is a list.
type Posts struct{ posts []*Post }

// Size returns its length.
func (l *Posts) Size() int32 { return int32(len(l.posts)) }

// Get returns one of them, or null if there is none at that index.
func (l *Posts) Get(index int32) *Post { return at(l.posts, index) }

func at[T any](list []*T, index int32) *T {
	if index < 0 || int(index) >= len(list) {
		return nil
	}
	return list[index]
}

// PostHandler hears of each post that has been saved or has failed.
type PostHandler interface {
	OnPost(post *Post) error
}

type postReporter struct {
	handler atomic.Pointer[PostHandler]
	telling sync.Mutex
}

// OnPost sets the handler. To miss no outcome of an earlier run's posts, call Outbox after this.
func (c *Client) OnPost(handler PostHandler) { c.posts.handler.Store(&handler) }

// Send returns once the post is on this device's disk, also offline. From then on it is tried, across restarts, until it
// is saved or turned down. A channel's posts are saved once each, in the order of the calls.
func (c *Client) Send(channel string, payload []byte) (*Post, error) { return c.send(channel, payload) }

// SendText is Send for text.
func (c *Client) SendText(channel, text string) (*Post, error) { return c.send(channel, []byte(text)) }

// SendWithKey is Send under a send key of the app's. Sends under one key are one message. It also tries a failed post again.
func (c *Client) SendWithKey(channel string, payload []byte, key string) (*Post, error) {
	return c.send(channel, payload, shardline.WithKey(key))
}

func (c *Client) send(channel string, payload []byte, options ...shardline.SendOption) (sent *Post, err error) {
	err = c.call(func(context.Context) error {
		post, err := c.outbox.Send(channel, payload, options...)
		if err == nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.await(post)
			sent = postOf(post)
		}
		return err
	})
	return sent, err
}

// await needs mu.
func (c *Client) await(post *shardline.Post) {
	if c.unsettled[post] {
		return
	}
	c.unsettled[post] = true
	go func() {
		<-post.Done()
		if outcome := postOf(post); outcome.State != PostWaiting {
			c.posts.tell(outcome)
		}
		c.change(func() {
			delete(c.unsettled, post)
			c.lingerUntil = time.Now().Add(lingerTime)
		})
	}()
}

func (r *postReporter) tell(post *Post) {
	r.telling.Lock()
	defer r.telling.Unlock()
	if handler := r.handler.Load(); handler != nil && *handler != nil {
		_ = (*handler).OnPost(post) // There is nothing to end.
	}
}

// Outbox returns the posts that are waiting or have failed, oldest first. A failed one stays until it is cancelled or sent again.
func (c *Client) Outbox() (*Posts, error) {
	list := new(Posts)
	if c.lifetime.Err() != nil {
		return list, failure(shardline.ErrClosed)
	}
	for _, post := range c.outbox.Posts() {
		list.posts = append(list.posts, postOf(post))
	}
	return list, nil
}

// Cancel takes a post out of the outbox, also offline. It reports whether the post is, or may yet be, in its channel all the same.
func (c *Client) Cancel(channel, key string) (maybeSaved bool, err error) {
	if c.lifetime.Err() != nil {
		return true, failure(shardline.ErrClosed)
	}
	for _, post := range c.outbox.Posts() {
		if post.Channel() == channel && post.Key() == key {
			maybeSaved, err = post.Cancel()
			return maybeSaved, failure(err)
		}
	}
	return true, nil
}

// Delete deletes one of the user's messages or, as a moderator, anyone's. It waits until that is saved, and can be repeated.
func (c *Client) Delete(channel, id string) error {
	parsed, err := shardline.ParseID(id)
	if err != nil {
		return failure(err)
	}
	return c.call(func(ctx context.Context) error {
		_, err := c.peer.Delete(ctx, channel, parsed)
		return err
	})
}
