package shardline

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
