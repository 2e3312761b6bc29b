package shardline

import "github.com/shardline/shardline/internal/peer/reading"

// EventKind says which fields of an [Event] are set.
type EventKind string

// The kinds of event. All but progress and status have a Channel. All but those have a Cursor to store for it.
const (
	// EventMessage has the channel's next Message.
	EventMessage EventKind = "message"
	// EventCaughtUp says that the channel has reached the head that it had when it was added, or
	// when the subscription last fell behind.
	EventCaughtUp EventKind = "caught_up"
	// EventProgress has the Progress of a catch-up.
	EventProgress EventKind = "progress"
	// EventReset says that the channel's shard was forced or rolled back, and that the messages
	// after Cursor are no longer part of it. Their numbers will be used again.
	EventReset EventKind = "reset"
	// EventExpired says that retention removed the messages up to Cursor before they were read.
	EventExpired EventKind = "expired"
	// EventGap says that [Position.Newest] has left out the Skipped messages up to Cursor. To fill the gap, ask
	// History for that many, Descending, from Before the channel's next message.
	EventGap EventKind = "gap"
	// EventStatus has the peer's new State.
	EventStatus EventKind = "status"
	// EventDenied says that the channel has been removed, because no grant covers it.
	EventDenied EventKind = "denied"
	// EventStalled says that the channel's shard did not answer when it was added. The subscription
	// keeps asking, and loses nothing meanwhile. [Now] and [Last] count from what the shard was last known to have saved.
	EventStalled EventKind = "stalled"
	// EventResumed says that a stalled channel has found its place.
	EventResumed EventKind = "resumed"
)

// Progress counts the messages of a catch-up, over all channels.
type Progress struct {
	Done  uint64 `json:"done"`
	Total uint64 `json:"total"`
}

// Event is one step of a subscription.
type Event struct {
	Kind     EventKind
	Channel  string
	Message  Message
	Cursor   Cursor
	State    State
	Progress Progress
	Skipped  uint64
	// Err is a [*DeniedError] with EventDenied, and the cause with EventStalled.
	Err error
}

var eventKinds = [...]EventKind{
	reading.Messages: EventMessage, reading.CaughtUp: EventCaughtUp, reading.Progressed: EventProgress,
	reading.Reset: EventReset, reading.Expired: EventExpired, reading.Gap: EventGap, reading.Status: EventStatus,
	reading.Denied: EventDenied, reading.Stalled: EventStalled, reading.Resumed: EventResumed,
}

// eventOf converts an event of the core that has at most one record.
func eventOf(e *reading.Event) Event {
	event := Event{
		Kind: eventKinds[e.Kind], Channel: e.Channel, Cursor: Cursor(e.Cursor), State: e.State,
		Progress: Progress(e.Progress), Skipped: e.Skipped, Err: publicError(e.Err),
	}
	if e.Kind == reading.Messages {
		event.Message = messageOf(e.Channel, e.Run.Record(e.Cursor.Seq), e.Cursor.Ends)
	}
	return event
}
