package mobile

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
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
	stream  stream
	options shardline.WatchOptions
	handler WatchHandler

	mu       sync.Mutex
	channels map[string]*watched
	// running is nil between sessions.
	running *shardline.Watch
}

// watched has the places that the next session must be told of, to find out whether the shard has lost them meanwhile.
type watched struct{ marked, last *shardline.Head }

// Watch starts a watch of no channels yet, without waiting.
func (c *Client) Watch(options *WatchOptions, handler WatchHandler) (*Watch, error) {
	if handler == nil {
		return nil, failure(invalidf("a watch needs a handler"))
	}
	options = cmp.Or(options, new(WatchOptions))
	w := &Watch{options: shardline.WatchOptions{Preview: options.Preview, Online: options.Online}, handler: handler, channels: map[string]*watched{}}
	if err := c.startStream(&w.stream, w.run, func(why *Failure) { _ = handler.OnWatch(&WatchEvent{Kind: EventEnded, Failure: why}) }); err != nil {
		return nil, err
	}
	return w, nil
}

// Add watches one more channel. A client can watch 2,000.
func (w *Watch) Add(channel string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch err := chain.CheckChannel(channel); {
	case err != nil:
		return failure(invalidf("%v", err))
	case w.stream.ctx.Err() != nil:
		return failure(shardline.ErrClosed)
	case w.channels[channel] != nil:
		return nil
	case len(w.channels) >= shardline.MaxChannels:
		return failure(invalidf("a client can watch %d channels", shardline.MaxChannels))
	}
	if w.running != nil {
		if err := w.running.Add(channel); err != nil && !isInterruption(err) {
			return failure(err)
		}
	}
	w.channels[channel] = new(watched)
	return nil
}

// Remove stops watching a channel.
func (w *Watch) Remove(channel string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if delete(w.channels, channel); w.running != nil {
		w.running.Remove(channel)
	}
}

// Mark takes the stored Marker of the head up to which the user has read, so that EventReset comes if the shard has lost it.
func (w *Watch) Mark(marker string) error {
	var head shardline.Head
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := json.Unmarshal([]byte(marker), &head); err != nil || w.channels[head.Channel] == nil || head.Seq != head.ID.Seq() || head.Posts > head.Seq {
		return failure(invalidf("%.80q is not the marker of a channel that this watch has", marker))
	}
	if w.running != nil {
		if err := w.running.Mark(head); err != nil {
			return failure(err)
		}
	}
	w.channels[head.Channel].marked = &head
	return nil
}

// Close ends the watch.
func (w *Watch) Close() { w.stream.stop() }

func (w *Watch) run(ctx context.Context, peer *shardline.Peer) error {
	watch, err := w.begin(peer)
	if err != nil {
		return err
	}
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.running = nil
		watch.Close()
	}()
	for event, err := range watch.Events(ctx) {
		if err == nil && event.Kind != shardline.EventStatus {
			w.note(event)
			err = handled(w.handler.OnWatch(watchEventOf(event)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Watch) begin(peer *shardline.Peer) (_ *shardline.Watch, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.running, err = peer.Watch(slices.Collect(maps.Keys(w.channels)), w.options); err != nil {
		return nil, err
	}
	for _, places := range w.channels {
		for _, head := range [...]*shardline.Head{places.marked, places.last} {
			if head != nil {
				_ = w.running.Mark(*head) // It has been checked.
			}
		}
	}
	return w.running, nil
}

func (w *Watch) note(event shardline.WatchEvent) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch places := w.channels[event.Channel]; {
	case places == nil:
	case event.Kind == shardline.EventDenied:
		delete(w.channels, event.Channel)
	case event.Kind == shardline.EventHead:
		places.last = &event.Head
	case event.Kind == shardline.EventReset:
		*places = watched{last: &event.Head}
	}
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
