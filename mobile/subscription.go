package mobile

import (
	"cmp"
	"context"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
)

// storeGap is the least time between two writes of a busy channel's cursor.
const storeGap = time.Second

// The kinds of event. Each kind of stream says which it has.
const (
	EventMessage     = "message"
	EventCaughtUp    = "caught_up"
	EventProgress    = "progress"
	EventReset       = "reset"
	EventExpired     = "expired"
	EventGap         = "gap"
	EventStalled     = "stalled"
	EventResumed     = "resumed"
	EventHead        = "head"
	EventOnline      = "online"
	EventSignal      = "signal"
	EventSignalCount = "signal_count"
	EventChanges     = "changes"
	// EventEnded is the last of a stream, or of a watched channel. Its Failure says why.
	EventEnded = "ended"
)

// The places, besides a cursor, from which a subscription can start.
const (
	// FromStored goes on from the stored cursor. Without one it is FromNow.
	FromStored = ""
	// FromNow starts with the Last messages that the channel has now. So that it misses none that is being saved just then,
	// it counts them from 15 s ago.
	FromNow = "now"
	// FromStart starts with the channel's first message.
	FromStart = "start"
)

// SubscribeOptions say where a subscription starts. They may be null.
type SubscribeOptions struct {
	// From is FromStored, FromNow, FromStart or an event's Cursor.
	From string
	Last int32
	// Newest, unless it is 0, has each catch-up bring only so many messages, after an EventGap for the rest.
	Newest int32
}

// Event is one step of a subscription. Its Kind is one of these:
//
//   - EventMessage: the channel's next Message.
//   - EventCaughtUp: the channel has reached its head, at the start and after each absence.
//   - EventProgress: a catch-up has brought Done of Total messages.
//   - EventReset: the shard has lost the messages after Seq. Drop your copies of them.
//   - EventExpired: retention has removed the messages up to Seq.
//   - EventGap: Newest has left out Skipped messages, up to Seq.
//   - EventStalled and EventResumed: the channel's shard does not answer, and then does again.
//   - EventEnded.
type Event struct {
	Kind    string
	Channel string
	Message *Message
	// Cursor is the place just after the event.
	Cursor      string
	Seq         int64
	Skipped     int64
	Done, Total int64
	Failure     *Failure
}

// EventHandler takes a subscription's events. If it throws, the subscription ends before that event.
type EventHandler interface {
	OnEvent(event *Event) error
}

// Subscription gives a handler each message of a channel once, and in order.
type Subscription struct {
	client  *Client
	stream  stream
	channel string
	handler EventHandler
	file    *cursorFile
	// from is where it goes on after a pause.
	from   shardline.Position
	newest int
	// untimed is set while from rests on the phone's own clock.
	untimed *call
	// stalled is whether the handler has last been told so.
	stalled bool
}

// Subscribe starts a subscription, without waiting. The client stores its cursor within a second of the handler's return.
func (c *Client) Subscribe(channel string, options *SubscribeOptions, handler EventHandler) (*Subscription, error) {
	options = cmp.Or(options, new(SubscribeOptions))
	if err := chain.CheckChannel(channel); err != nil {
		return nil, failure(invalidf("%v", err))
	} else if handler == nil || options.Last < 0 || options.Newest < 0 {
		return nil, failure(invalidf("a subscription needs a handler, and counts that are not negative"))
	} else if c.lifetime.Err() != nil {
		return nil, failure(shardline.ErrClosed)
	}
	file, err := c.cursors.lend(channel)
	if err != nil {
		return nil, failure(err)
	}
	s := &Subscription{client: c, channel: channel, handler: handler, file: file, newest: int(options.Newest)}
	if err = s.start(options); err == nil {
		go func() { _ = file.store() }() // Also in the background. If it fails, so does the next.
		err = c.startStream(&s.stream, s.run, s.end)
	}
	if err != nil {
		return nil, failure(cmp.Or(err, file.close()))
	}
	return s, nil
}

// Forget removes a channel's stored cursor, as when the user has left it. Close its subscription first.
func (c *Client) Forget(channel string) error { return failure(c.cursors.forget(channel)) }

// Close stores the cursor and ends the subscription. An event whose handler is still running comes again next time.
func (s *Subscription) Close() error {
	s.stream.stop()
	return failure(s.file.close())
}

func (s *Subscription) end(why *Failure) {
	_ = s.file.close() // The handler is about to hear of a failure anyway.
	_ = s.handler.OnEvent(&Event{Kind: EventEnded, Channel: s.channel, Failure: why})
}

func (s *Subscription) run(ctx context.Context) error {
	subscription, err := s.place(ctx)
	if err != nil {
		return err
	}
	defer subscription.Close()
	s.moveTo(subscription.Positions()[s.channel])
	if err := s.tellStall(nil); err != nil {
		return err
	}
	for {
		if err := s.file.store(); err != nil {
			return err
		}
		if err := s.handleSome(ctx, subscription); err != nil {
			return cmp.Or(s.file.store(), err)
		}
	}
}

// handleSome waits for an event, and then goes on for storeGap.
func (s *Subscription) handleSome(ctx context.Context, subscription *shardline.Subscription) error {
	some, stop := context.WithCancel(ctx)
	defer stop()
	var timer *time.Timer
	for event, err := range subscription.Events(some) {
		if err != nil && some.Err() != nil {
			return ctx.Err()
		} else if err == nil {
			err = s.handle(event, subscription.Positions()[s.channel])
		}
		if err != nil {
			return err
		}
		if timer == nil {
			timer = time.AfterFunc(storeGap, stop)
		}
	}
	return nil
}

func (s *Subscription) handle(e shardline.Event, after shardline.Position) error {
	event := &Event{
		Kind: string(e.Kind), Channel: s.channel, Cursor: formatCursor(s.channel, after), Seq: int64(e.Cursor.Seq),
		Skipped: int64(e.Skipped), Done: int64(e.Progress.Done), Total: int64(e.Progress.Total), Failure: FailureOf(e.Err),
	}
	switch e.Kind {
	case shardline.EventStatus:
		return nil
	case shardline.EventDenied:
		return e.Err
	case shardline.EventMessage:
		event.Message = messageOf(e.Message)
	}
	if err := s.handler.OnEvent(event); err != nil {
		return handled(err)
	}
	s.moveTo(after)
	return nil
}

func (s *Subscription) moveTo(place shardline.Position) {
	s.from = place
	s.file.move(formatCursor(s.channel, place), s.untimed)
}
