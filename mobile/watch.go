package mobile

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"

	"github.com/shardline/shardline"
)

// WatchOptions say what a watch brings besides heads. They may be null.
type WatchOptions struct {
	// Preview brings the start of each channel's newest post.
	Preview bool
	// Online brings each channel's count of the users who watch it with this option.
	Online bool
}

// WatchEvent is one step of a watch. Its Kind is one of these:
//
//   - EventHead: the channel's newest Seq and ID, and its count of Posts, at first and whenever they change.
//   - EventOnline: how many users are Online.
//   - EventReset: the shard has lost what followed Seq. Put this event in the place of a read marker with a higher Seq.
//   - EventStalled and EventResumed: the channel's head may be old, and then no longer.
//   - EventEnded: for the Channel, or for the whole watch if that is empty.
type WatchEvent struct {
	Kind    string
	Channel string
	Seq     int64
	ID      string
	// Posts, less those of the last head that the user has read, is the unread count.
	Posts int64
	// Marker is the head in a form to store, for Mark.
	Marker string
	// Preview has the ID, the user and the start of the payload of the newest post. It is null if there is none.
	Preview *Message
	Online  int32
	Failure *Failure
}

// WatchHandler takes a watch's events. If it throws, the watch ends.
type WatchHandler interface {
	OnWatch(event *WatchEvent) error
}

// Watch follows channels' heads without their messages, as a sidebar needs. Changes merge while its handler runs.
type Watch struct {
	stream stream
	// inner stays open in the background, where nobody reads it. So it knows what the handler has been told.
	inner   *shardline.Watch
	handler WatchHandler

	mu       sync.Mutex
	channels map[string]bool
}

// Watch starts a watch of no channels yet, without waiting.
func (c *Client) Watch(options *WatchOptions, handler WatchHandler) (*Watch, error) {
	if handler == nil {
		return nil, failure(invalidf("a watch needs a handler"))
	}
	options = cmp.Or(options, new(WatchOptions))
	inner, err := c.peer.Watch(nil, shardline.WatchOptions{Preview: options.Preview, Online: options.Online})
	if err != nil {
		return nil, failure(err)
	}
	w := &Watch{inner: inner, handler: handler, channels: map[string]bool{}}
	if err := c.startStream(&w.stream, w.run, w.end); err != nil {
		return nil, err
	}
	return w, nil
}

// Add watches one more channel. A client can watch 2,000.
func (w *Watch) Add(channel string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := w.inner.Add(channel)
	if err == nil {
		w.channels[channel] = true
	}
	return failure(err)
}

// Remove stops watching a channel.
func (w *Watch) Remove(channel string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.channels, channel)
	w.inner.Remove(channel)
}

// Mark takes the stored Marker of the head up to which the user has read, so that EventReset comes if the shard has lost it.
func (w *Watch) Mark(marker string) error {
	var head shardline.Head
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := json.Unmarshal([]byte(marker), &head); err != nil || !w.channels[head.Channel] {
		return failure(invalidf("%.80q is not the marker of a channel that this watch has", marker))
	}
	return failure(w.inner.Mark(head))
}

// Close ends the watch.
func (w *Watch) Close() {
	w.stream.stop()
	w.inner.Close()
}

func (w *Watch) end(why *Failure) {
	w.inner.Close()
	_ = w.handler.OnWatch(&WatchEvent{Kind: EventEnded, Failure: why})
}

func (w *Watch) run(ctx context.Context) error {
	for event, err := range w.inner.Events(ctx) {
		if event.Kind == shardline.EventDenied {
			w.mu.Lock()
			delete(w.channels, event.Channel)
			w.mu.Unlock()
		}
		if err == nil && event.Kind != shardline.EventStatus {
			err = handled(w.handler.OnWatch(watchEventOf(event)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func watchEventOf(e shardline.WatchEvent) *WatchEvent {
	head := e.Head
	event := &WatchEvent{
		Kind: string(e.Kind), Channel: e.Channel, Seq: int64(head.Seq), ID: idText(head.ID), Posts: int64(head.Posts),
		Online: int32(e.Online), Failure: FailureOf(e.Err),
	}
	if e.Kind == shardline.EventDenied {
		event.Kind = EventEnded
	} else if head.Channel != "" {
		marker, _ := json.Marshal(head) // It cannot fail.
		event.Marker = string(marker)
	}
	if p := e.Preview; p != nil {
		event.Preview = &Message{ID: p.ID.String(), Channel: e.Channel, Seq: int64(p.ID.Seq()), TimeMs: p.ID.Time().UnixMilli(), User: p.User, Payload: slices.Clone(p.Payload)}
	}
	return event
}
